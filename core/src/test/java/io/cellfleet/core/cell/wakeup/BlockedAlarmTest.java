package io.cellfleet.core.cell.wakeup;

import static com.google.common.base.Preconditions.checkState;
import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static io.cellfleet.core.testing.TestFleet.buildWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alarms whose first attempts fail for a reason that a plain retry would meet again. */
class BlockedAlarmTest {
  private static final int MIB = 1 << 20;

  private final List<String> firedNames = new ArrayList<>();
  private final TestFleet fleet = new TestFleet();
  private final TestEnvironment environment = fleet.environment;

  @AfterEach
  void checkInvariants() {
    assertThat(environment.invariantViolations).isEmpty();
  }

  @Test
  void firesAlarmsThatTogetherWorkPastDeadlineBeforeTheyReadTime() {
    FleetNode node =
        environment.startNode(
            1L << 30,
            (request, state) ->
                environment
                    .scope
                    .sleep(Duration.ofMillis(300))
                    .thenApply(_ ->
                        request.hasAlarmName() && request.getDateUnconfirmed()
                            ? TestEnvironment.TIME_UNAVAILABLE
                            : runMethod(request, state)));

    environment.loop.awaitResult(node.handleClientRequest(buildAlarms("id", 50, 1).build()));
    fleet.runSeconds(40);

    assertThat(new HashSet<>(firedNames)).hasSize(50);
  }

  @Test
  void firesAlarmBehindOneThatQuarantinesItsMethod() {
    var quarantineEndNanos = new AtomicLong();
    fleet.cellMethod =
        (request, state) -> {
          if (request.hasAlarmName() && environment.loop.readNanos() < quarantineEndNanos.get()) {
            return buildFailure("cell_quarantined");
          } else if (request.getAlarmName().equals("alarm0")) {
            quarantineEndNanos.set(environment.loop.readNanos() + Duration.ofSeconds(30).toNanos());
            return buildFailure("cell_stack_overflow");
          }
          return runMethod(request, state);
        };

    fleet.startNode("node").sendRequest(buildAlarms("id", 2, 1));
    fleet.runSeconds(45);

    assertThat(firedNames).containsExactly("alarm1");
  }

  @Test
  void firesAlarmOfCellWhoseLoadOutlastsDeadlineWhileCacheIsFull() {
    fleet.cellMethod =
        (request, state) -> {
          // The read needs the page with the large value.
          var _ = state.get(buildWrite("slow", 0).getMethodBytes());
          return runMethod(request, state);
        };
    TestNode node = fleet.createNode("node", 24 * MIB).start();
    node.sendRequest(buildWrite("slow", 8 * MIB));
    node.sendRequest(buildAlarms("slow", 1, 60));
    fleet.runSeconds(5);
    for (int index = 0; index < 40; index++) {
      node.sendRequest(buildWrite("cell" + index, MIB));
      environment.loop.runFor(Duration.ofMillis(500));
    }
    var slowLoadCount = new AtomicInteger();
    node.delayStoreRequests(
        Duration.ofSeconds(9),
        request ->
            request instanceof StoreRequest.GetRange read
                && read.length() > 7 * MIB
                && slowLoadCount.incrementAndGet() > 0);

    fleet.runSeconds(90);

    assertThat(slowLoadCount).hasPositiveValue();
    assertThat(firedNames).containsExactly("alarm0");
  }

  @Test
  void firesAlarmOnceItsLayerIsRestored() {
    fleet.cellMethod = this::runMethod;
    TestNode first = fleet.startNode("first");
    fleet.runSeconds(15);
    first.sendRequest(buildAlarms("id", 1, 60));
    fleet.runSeconds(45);
    first.stop();
    Map<String, ByteString> layers = environment.store.objects.subMap("layers/", "layers0");
    Map<String, ByteString> intactLayers = Map.copyOf(layers);
    layers.clear();
    fleet.startNode("second");
    fleet.runSeconds(30);
    assertThat(firedNames).isEmpty();

    layers.putAll(intactLayers);
    fleet.runSeconds(14);

    assertThat(firedNames).containsExactly("alarm0");
  }

  @Test
  void firesAlarmAndDeliversMessageBesideMessagesForUnreachableOwner() {
    fleet.cellMethod = this::runMethod;
    TestNode sender = fleet.startNode("sender");
    TestNode receiver = fleet.startNode("receiver");
    fleet.startNode("other");
    fleet.runSeconds(90);
    Map<String, List<String>> idsByOwner =
        IntStream.range(0, 1_500)
            .mapToObj(index -> "cell" + index)
            .collect(
                Collectors.groupingBy(
                    id -> sender.sendRequest(buildQuery(id)).getReply().getOwnerNodeId()));
    List<String> senderIds = idsByOwner.get("sender");
    String receiverIncarnation = receiver.getIncarnation();
    sender.transport =
        (address, request) ->
            address.incarnation().equals(receiverIncarnation)
                    || request.getRelay().getTarget().equals(receiverIncarnation)
                ? new CompletableFuture<>()
                : fleet.deliverCall(address, request);
    for (int index = 0; index < 300; index++) {
      var _ =
          sender.node.handleClientRequest(
              buildMessages(senderIds.get(index), 20, idsByOwner.get("receiver").get(index))
                  .build());
    }
    fleet.runSeconds(20);

    sender.sendRequest(buildAlarms(senderIds.get(300), 1, 0));
    sender.sendRequest(buildMessages(senderIds.get(301), 1, idsByOwner.get("other").getFirst()));
    fleet.runSeconds(3);

    assertThat(firedNames).containsExactlyInAnyOrder("alarm0", "message");
  }

  @Test
  void firesAlarmAndDeliversMessageBesideMessagesForSlowReceiver() {
    FleetNode node = startNodeWithSlowReceiver();
    for (int index = 0; index < 40; index++) {
      var _ = node.handleClientRequest(buildMessages("cell" + index, 5, "slow").build());
    }
    fleet.runSeconds(5);

    var _ = node.handleClientRequest(buildAlarms("id", 1, 0).build());
    var _ = node.handleClientRequest(buildMessages("sender", 1, "fast").build());
    fleet.runSeconds(3);

    assertThat(firedNames).containsExactlyInAnyOrder("alarm0", "message");
  }

  @Test
  @ExpectedToFail(
      value = "KI-11: At most 256 senders wait for a slow receiver in the background",
      withExceptions = AssertionError.class)
  void deliversMessagesOfManySendersThatAlsoWaitForSlowReceiver() {
    assertDeliveryBesideSlowReceiver(400);
  }

  @Test
  void deliversMessagesOfFewSendersThatAlsoWaitForSlowReceiver() {
    assertDeliveryBesideSlowReceiver(100);
  }

  private void assertDeliveryBesideSlowReceiver(int senderCount) {
    FleetNode node = startNodeWithSlowReceiver();
    for (int index = 0; index < senderCount; index++) {
      var _ = node.handleClientRequest(buildMessages("cell" + index, 1, "slow").build());
    }
    fleet.runSeconds(2);

    List<CompletableFuture<CellResponse>> responses =
        IntStream.range(0, senderCount)
            .mapToObj(index ->
                node.handleClientRequest(buildMessages("cell" + index, 1, "fast" + index).build()))
            .toList();
    responses.forEach(response -> checkState(environment.loop.awaitResult(response).hasReply()));
    fleet.runSeconds(3);

    assertThat(firedNames).hasSize(senderCount);
  }

  private FleetNode startNodeWithSlowReceiver() {
    return environment.startNode(
        1L << 30,
        (request, state) ->
            request.getId().equals("slow")
                ? environment
                    .scope
                    .sleep(Duration.ofMillis(100))
                    .thenApply(_ -> new ExecutionResult.Returned(ByteString.EMPTY, Map.of()))
                : environment.loop.compute(() -> runMethod(request, state)));
  }

  private static CellRequest.Builder buildMessages(String id, int count, String receiverId) {
    return buildCommand(id)
        .setMethod("sendMessages")
        .setArgument(ByteString.copyFromUtf8(count + " " + receiverId));
  }

  private CellRequest.Builder buildAlarms(String id, int count, long delaySeconds) {
    return buildCommand(id)
        .setMethod("setAlarms")
        .setArgument(
            ByteString.copyFromUtf8(
                count + " " + (environment.store.getDateSeconds() + delaySeconds)));
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (request.hasAlarmName()) {
      firedNames.add(request.getAlarmName());
    } else if (request.hasDelivery()) {
      firedNames.add("message");
    } else if (request.getMethod().equals("sendMessages")) {
      List<String> words = Splitter.on(' ').splitToList(request.getArgument().toStringUtf8());
      for (int index = 0; index < Integer.parseInt(words.getFirst()); index++) {
        Outbox.addMessage(
            transaction,
            OutboxEntry.newBuilder()
                .setType("type")
                .setId(words.getLast())
                .setMethod("handle")
                .setArgument(
                    ByteString.copyFrom(new byte[words.getLast().equals("slow") ? 200_000 : 0])));
      }
    } else if (request.getMethod().equals("setAlarms")) {
      List<String> words = Splitter.on(' ').splitToList(request.getArgument().toStringUtf8());
      for (int index = 0; index < Integer.parseInt(words.getFirst()); index++) {
        Alarms.setAlarm(
            transaction,
            Alarm.newBuilder()
                .setName("alarm" + index)
                .setMethod("handle")
                .setDateSeconds(Long.parseLong(words.getLast()))
                .build());
      }
    } else {
      return TestFleet.writeZeros(request, state);
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  private static ExecutionResult buildFailure(String code) {
    return new ExecutionResult.Failed(
        CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).setCode(code).build());
  }
}
