package io.cellfleet.core;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The core's entries in docs/known-issues.md, and the assumptions of docs/guarantees.md. Each test
 * asserts the promise that its bug breaks, and nothing else: a failed precondition is an {@link
 * IllegalStateException}.
 */
class KnownIssuesTest {
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;
  private final NavigableMap<String, ByteString> objects = environment.store.objects;

  @Test
  @ExpectedToFail(
      value = "Assumption A-1: The bucket equals an earlier valid state",
      withExceptions = AssertionError.class)
  void detectsEarlierVersionOfOwnershipRecordWithoutItsMark() {
    TestNode owner = startNodeWithShards();
    Map<String, ByteString> earlierRecords = Map.copyOf(objects.subMap("shards/", "shards0"));
    checkState(owner.sendRequest(buildCommand("id")).hasReply());
    owner.stop();
    objects.putAll(earlierRecords);
    objects.subMap("versions/", "versions0").clear();

    assertVersionOrDamage(1);
  }

  @Test
  @ExpectedToFail(
      value = "Assumption A-2: The later version has no mark",
      withExceptions = AssertionError.class)
  void detectsEarlierVersionIfWriterEndedWhileItsMarkWasUnreadable() {
    TestNode owner = startNodeWithShards();
    Map<String, ByteString> earlierRecords = Map.copyOf(objects.subMap("shards/", "shards0"));
    owner.delayStoreRequests(
        Duration.ofDays(1),
        request -> request instanceof StoreRequest.Get(String key) && key.startsWith("versions/"));
    checkState(owner.sendRequest(buildCommand("id")).hasReply());
    owner.stop();
    objects.putAll(earlierRecords);

    assertVersionOrDamage(1);
  }

  @Test
  @ExpectedToFail(
      value = "KI-7: A claim retries the read of the mark without a timeout",
      withExceptions = AssertionError.class)
  void claimsShardWhoseVersionMarkIsUnreadable() {
    TestNode owner = startNodeWithShards();
    checkState(owner.sendRequest(buildCommand("id")).hasReply());
    owner.stop();
    environment.store.handler =
        request ->
            request instanceof StoreRequest.Get(String key)
                    && key.startsWith("versions/shards/")
                    && objects.containsKey(key)
                ? new StoreResult.Throttled()
                : environment.store.applyRequest(request);

    TestNode reader = fleet.startNode("reader");
    fleet.runSeconds(60);

    assertThat(reader.sendRequest(buildQuery("id")).hasReply()).isTrue();
  }

  @Test
  void firesNoAlarmEarlyIfStoreDateOfSingleNodeStaysAhead() {
    TestNode node = startNodeWithShards();
    long dueSeconds = environment.store.getDateSeconds() + 3_600;
    fleet.cellMethod =
        (request, state) -> {
          var transaction = new Transaction(state);
          transaction.allowWrites();
          if (!request.hasAlarmName()) {
            Alarms.setAlarm(
                transaction,
                Alarm.newBuilder().setName("alarm").setDateSeconds(dueSeconds).build());
          }
          return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
        };
    checkState(node.sendRequest(buildCommand("id")).hasReply());
    environment.store.dateOffsetSeconds += 7_200;
    fleet.runSeconds(120);

    assertThat(node.getCounter("alarms_fired")).isZero();
  }

  private TestNode startNodeWithShards() {
    TestNode node = fleet.startNode("node");
    fleet.runSeconds(15);
    return node;
  }

  private void assertVersionOrDamage(long version) {
    TestNode reader = fleet.startNode("reader");
    fleet.runSeconds(15);
    CellResponse response = reader.sendRequest(buildQuery("id"));
    if (response.getError().getKind() != ErrorKind.DATA_CORRUPT) {
      checkState(response.hasReply(), response);
      assertThat(response.getReply().getVersion()).isEqualTo(version);
    }
  }
}
