package io.cellfleet.core.cell.execution;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tenant exhausts each budget of an owner, in virtual time. */
class NoisyTenantTest {
  private static final Tenants TENANTS = new Tenants(":");

  private final TestFleet fleet = new TestFleet();
  private final TestFleet.TestNode node = fleet.createNode("a", 108 << 20).start();

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void leavesBacklogToSmallWriters(int noisyCellCount) {
    fleet.cellMethod = TestFleet::writeZeros;
    node.delayStoreRequests(
        Duration.ofMinutes(1),
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("layers/"));
    CellResponse noisyResponse;
    int writeCount = 0;
    do {
      noisyResponse =
          node.sendRequest(
              addTenant(buildWrite("noisy:" + writeCount % noisyCellCount, 30_000 + writeCount)));
    } while (noisyResponse.hasReply() && ++writeCount < 1_000);

    assertThat(noisyResponse.getError().getKind()).isEqualTo(ErrorKind.OVERLOADED);
    for (int index = 0; index < 200; index++) {
      assertThat(
              node.sendRequest(addTenant(buildWrite("quiet:" + index, 1_000)))
                  .getError()
                  .getDetail())
          .isEmpty();
    }
  }

  /** The budget is 27 MiB, which these writes fill faster than the interval of roll-ups. */
  @Test
  void refusesNoWriteWhileCheckpointsKeepUp() {
    fleet.cellMethod = TestFleet::writeZeros;
    fleet.runSeconds(10); // Until the shards have split.
    List<CompletableFuture<CellResponse>> responses = new ArrayList<>();

    for (int index = 0; index < 2_000; index++) {
      responses.add(
          node.node.handleClientRequest(buildWrite("cell" + index % 100, 20_000 + index).build()));
      fleet.environment.loop.runFor(Duration.ofMillis(3));
    }
    fleet.runSeconds(1);

    assertThat(responses)
        .extracting(response -> response.resultNow().getError().getDetail())
        .containsOnly("");
  }

  @Test
  void leavesRequestsInProgressToOtherTenants() {
    expectOnlyNoisyTenantRefused(
        21_000,
        index ->
            buildQuery("noisy:" + index % 100)
                .setArgument(ByteString.copyFromUtf8(Integer.toString(index))));
  }

  @Test
  void leavesRequestBytesToOtherTenants() {
    fleet.cellMethod = (request, state) -> TestFleet.writeZeros(buildWrite("", 1).build(), state);
    ByteString argument = ByteString.copyFrom(new byte[64 << 10]);
    expectOnlyNoisyTenantRefused(
        200, index -> buildWrite("noisy:" + index, 1).setArgument(argument));
  }

  private void expectOnlyNoisyTenantRefused(
      int requestCount, IntFunction<CellRequest.Builder> noisyRequests) {
    List<CompletableFuture<CellResponse>> noisyResponses =
        IntStream.range(0, requestCount)
            .mapToObj(index ->
                node.node.handleClientRequest(addTenant(noisyRequests.apply(index)).build()))
            .toList();

    assertThat(noisyResponses.getLast().resultNow().getError().getKind())
        .isEqualTo(ErrorKind.OVERLOADED);
    assertThat(node.sendRequest(addTenant(buildWrite("quiet:1", 1))).hasReply()).isTrue();
  }

  private static CellRequest.Builder addTenant(CellRequest.Builder request) {
    return request.setTenantHash(TENANTS.computeDeclaredHash(request.getId()));
  }
}
