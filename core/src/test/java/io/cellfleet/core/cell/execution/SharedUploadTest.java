package io.cellfleet.core.cell.execution;

import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cell gets 400 writes of 30 KB a second, in virtual time. */
class SharedUploadTest {
  private static final int WRITE_BYTES = 30_000;

  private final TestFleet fleet = new TestFleet();
  private final TestNode owner = fleet.startNode("owner");
  private final List<CompletableFuture<CellResponse>> responses = new ArrayList<>();

  @BeforeEach
  void finishStart() {
    fleet.cellMethod = TestFleet::writeZeros;
    fleet.batchesCommands = true;
    fleet.runSeconds(10);
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void servesEveryWriteWithFewUploadsAndKeepsItsBytesOutOfTheLog() {
    sendWrites(400);
    fleet.runSeconds(1);
    sendWrites(100);
    List<StoreRequest.Create> creates = new ArrayList<>();
    owner.delayStoreRequests(
        Duration.ZERO,
        request -> request instanceof StoreRequest.Create create && creates.add(create));

    sendWrites(800);
    fleet.runSeconds(1);

    assertThat(responses).allMatch(response -> response.resultNow().hasReply());
    assertThat(creates)
        .filteredOn(create -> create.key().startsWith("records/"))
        .hasSizeLessThan(50);
    assertThat(creates)
        .filteredOn(create -> create.key().startsWith("logs/"))
        .isNotEmpty()
        .allMatch(create -> create.body().size() < WRITE_BYTES);
  }

  @Test
  void servesEveryWriteOfCellWhoseCommandsRunOneByOne() {
    fleet.batchesCommands = false;

    sendWrites(800);
    fleet.runSeconds(2);

    assertThat(responses)
        .allMatch(response -> response.isDone() && response.resultNow().hasReply());
  }

  @Test
  void keepsObjectWhileCheckpointsCoverOnlySomeOfItsChanges() {
    sendWrites(200);
    fleet.environment.loop.runFor(Duration.ofMillis(400));
    // The last two share an object. Only the quiet cell gets no checkpoint before the crash.
    for (String id : List.of("warm", "hot", "quiet")) {
      sendWrite(id);
      fleet.environment.loop.runFor(Duration.ofMillis(10));
    }
    for (int index = 0; index < 200; index++) {
      sendWrite(index % 2 == 0 ? "warm" : "hot");
    }
    fleet.runSeconds(15);
    owner.kill();

    TestNode successor = fleet.startNode("successor");
    fleet.runSeconds(10);

    assertThat(successor.sendRequest(buildQuery("quiet")).getReply().getVersion()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 830})
  void recoversAcknowledgedWritesAfterCrash(int writeCount) {
    sendWrites(writeCount);
    owner.kill();
    long acknowledgedCount = responses.stream().filter(CompletableFuture::isDone).count();

    TestNode successor = fleet.startNode("successor");
    fleet.runSeconds(10);

    assertThat(acknowledgedCount).isGreaterThan(writeCount / 2);
    assertThat(successor.sendRequest(buildQuery("hot")).getReply().getVersion())
        .isBetween(acknowledgedCount, (long) writeCount);
  }

  @Test
  void deletesObjectsAlsoIfSomeOfTheirChangesAreNotLogged() {
    sendWrites(200);
    // The commands of this upload expire before it ends.
    owner.delayStoreRequests(
        Duration.ofSeconds(9),
        request ->
            request instanceof StoreRequest.Create create && create.key().startsWith("records/"));
    sendWrites(200);
    fleet.runSeconds(3);
    owner.store = fleet.environment.store;
    fleet.runSeconds(120);

    assertThat(responses).anyMatch(response -> response.resultNow().hasError());
    assertThat(fleet.environment.store.objects.keySet())
        .noneMatch(key -> key.startsWith("records/"));
  }

  /** All cells belong to one tenant. */
  private void sendWrite(String id) {
    responses.add(
        owner.node.handleClientRequest(buildWrite(id, WRITE_BYTES).setTenantHash(1).build()));
  }

  private void sendWrites(int count) {
    for (int index = 0; index < count; index++) {
      sendWrite("hot");
      fleet.environment.loop.runFor(Duration.ofNanos(2_500_000));
    }
  }
}
