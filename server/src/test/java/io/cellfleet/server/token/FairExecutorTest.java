package io.cellfleet.server.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FairExecutorTest {
  private final List<Runnable> delegatedTasks = new ArrayList<>();
  private final FairExecutor executor = new FairExecutor(delegatedTasks::add, /* capacity= */ 8);
  private final List<String> completedAddresses = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"192.0.2.1, 192.0.2.1, 192.0.2.2", "2001:db8::1, 2001:db8::2, 2001:db8:0:1::1"})
  void runsTaskOfOtherAddressNextWhileOneHostExceedsItsShare(
      String busyAddress, String sameHostAddress, String otherAddress) {
    for (int index = 0; index < 4; index++) {
      submitTask(busyAddress);
    }
    assertThatThrownBy(() -> submitTask(sameHostAddress))
        .isInstanceOf(RejectedExecutionException.class);

    submitTask(otherAddress);
    delegatedTasks.forEach(Runnable::run);

    assertThat(completedAddresses)
        .containsExactly(busyAddress, otherAddress, busyAddress, busyAddress, busyAddress);
    submitTask(busyAddress);
    assertThat(delegatedTasks).hasSize(6);
  }

  @Test
  void runsTaskOfOtherForwardedClientNextWhileOneExceedsItsShare() {
    for (int index = 0; index < 3; index++) {
      submitForwardedTask("198.51.100.1");
    }
    assertThatThrownBy(() -> submitForwardedTask("198.51.100.1"))
        .isInstanceOf(RejectedExecutionException.class);

    submitForwardedTask("198.51.100.2");
    delegatedTasks.forEach(Runnable::run);

    assertThat(completedAddresses).hasSize(4).element(1).isEqualTo("198.51.100.2");
  }

  @Test
  void givesNoFurtherShareToAddressThatInventsClients() {
    for (int index = 0; index < 4; index++) {
      submitForwardedTask("198.51.100." + index);
    }
    assertThatThrownBy(() -> submitForwardedTask("198.51.100.9"))
        .isInstanceOf(RejectedExecutionException.class);

    submitTask("192.0.2.2");
    delegatedTasks.forEach(Runnable::run);

    assertThat(completedAddresses).hasSize(5).element(1).isEqualTo("192.0.2.2");
  }

  private void submitForwardedTask(String client) {
    executor.submitTask(
        InetAddress.ofLiteral("192.0.2.1"),
        InetAddress.ofLiteral(client),
        () -> completedAddresses.add(client));
  }

  private void submitTask(String address) {
    executor.submitTask(
        InetAddress.ofLiteral(address), null, () -> completedAddresses.add(address));
  }
}
