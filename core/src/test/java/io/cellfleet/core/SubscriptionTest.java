package io.cellfleet.core;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.cell.routing.ClientRequest;
import io.cellfleet.core.cell.subscription.Subscriber;
import io.cellfleet.core.cell.subscription.Subscription;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.testing.TestEnvironment;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Subscriptions on a fleet in virtual time. A query returns the argument of the last command. */
final class SubscriptionTest {
  private final TestFleet fleet = new TestFleet();
  private TestNode entry;
  private TestNode owner;
  private TestNode other;
  private String cellId;
  private int evaluationCount;
  private String resultPrefix = "";

  /** Records each result as its text, and a failure as its code after "!". */
  private static final class Recorder implements Subscriber {
    final List<String> events = new ArrayList<>();
    Subscription subscription = Subscription.ENDED;
    ErrorKind failureKind = ErrorKind.UNRECOGNIZED;

    @Override
    public void acceptResult(CellReply result) {
      events.add((result.getRejected() ? "rejected " : "") + result.getBody().toStringUtf8());
    }

    @Override
    public void acceptFailure(CellError error) {
      events.add("!" + error.getCode());
      failureKind = error.getKind();
    }
  }

  @BeforeEach
  void startFleet() {
    fleet.cellMethod = this::runMethod;
    entry = fleet.startNode("entry");
    owner = fleet.startNode("owner");
    other = fleet.startNode("other");
    fleet.runSeconds(60);
    cellId = fleet.findCellOwnedBy("owner", entry);
    writeText("a");
  }

  @Test
  void sendsFirstResultAndChangesButNoUnchangedResult() {
    List<Recorder> recorders = List.of(subscribe(entry), subscribe(owner));

    for (String text : List.of("a", "b", "reject", "b")) {
      writeText(text);
      fleet.runSeconds(1);
    }
    fleet.runSeconds(60);

    assertThat(recorders)
        .allSatisfy(recorder ->
            assertThat(recorder.events).containsExactly("a", "b", "rejected reject", "b"));
  }

  @Test
  void evaluatesQueryOnceForAllEntryNodesAndNeverWithoutWrite() {
    List<Recorder> recorders = List.of(subscribe(entry), subscribe(entry), subscribe(other));
    evaluationCount = 0;

    writeText("b");
    fleet.runSeconds(30);

    assertThat(evaluationCount).isEqualTo(1);
    assertThat(recorders)
        .allSatisfy(recorder -> assertThat(recorder.events).containsExactly("a", "b"));
  }

  @Test
  void sendsNoResultBeforeItsWriteHasCommitted() {
    Recorder recorder = subscribe(entry);
    for (TestNode node : List.of(entry, owner, other)) {
      node.delayStoreRequests(Duration.ofMillis(500), _ -> true);
    }

    var response = entry.node.handleClientRequest(buildWrite("b").build());
    fleet.environment.loop.runFor(Duration.ofMillis(450));
    assertThat(recorder.events).containsExactly("a");

    fleet.environment.loop.awaitResult(response);
    fleet.runSeconds(1);
    assertThat(recorder.events).containsExactly("a", "b");
  }

  @Test
  void sendsWriteThatCommitsBetweenReadAndRegistration() {
    entry.transport =
        (target, request) ->
            request.getSubscription().hasChange()
                ? fleet
                    .environment
                    .scope
                    .sleep(Duration.ofSeconds(2))
                    .thenCompose(_ -> fleet.deliverCall(target, request))
                : fleet.deliverCall(target, request);
    Recorder recorder = subscribe(entry);

    writeText("b");
    fleet.runSeconds(30);

    assertThat(recorder.events).containsExactly("a", "b");
  }

  @Test
  void givesNewSubscriberLinearizableReadWhileItsGroupLags() {
    subscribe(entry);
    entry.transport =
        (target, request) ->
            request.hasSubscription()
                ? new CompletableFuture<>()
                : fleet.deliverCall(target, request);
    writeText("b");
    writeText("c");

    assertThat(subscribe(entry).events).containsExactly("c");
  }

  @Test
  void answersNewSubscriberInTimeAlthoughItWaitsForAnEarlierRead() {
    subscribe(entry);
    entry.transport =
        (target, request) ->
            request.hasForward()
                ? fleet
                    .environment
                    .scope
                    .sleep(Duration.ofSeconds(7))
                    .thenCompose(_ -> fleet.deliverCall(target, request))
                : fleet.deliverCall(target, request);
    subscribe(entry);

    Recorder recorder = subscribe(entry);
    fleet.runSeconds(9);

    assertThat(recorder.events).containsExactly("!owner_unavailable");
  }

  @Test
  void followsCellThroughHandoffAndCrash() {
    Recorder recorder = subscribe(entry);

    owner.stop();
    writeText("b");
    fleet.runSeconds(1);
    assertThat(recorder.events).containsExactly("a", "b");

    other.kill();
    writeText("c");
    fleet.runSeconds(30);
    assertThat(recorder.events).containsExactly("a", "b", "c");
  }

  @Test
  void recoversResultOfLostPollResponse() {
    entry.transport =
        (target, request) ->
            fleet
                .deliverCall(target, request)
                .thenApply(result ->
                    result instanceof PeerResult.Answered(ByteString bytes)
                            && request.hasSubscription()
                            && bytes.toStringUtf8().contains("lost")
                        ? new PeerResult.Indeterminate("The response is lost")
                        : result);
    Recorder recorder = subscribe(entry);

    writeText("lost");
    fleet.runSeconds(30);

    assertThat(recorder.events).containsExactly("a", "lost");
  }

  @Test
  void endsSubscriptionWithinTenSecondsIfNoOwnerCanConfirm() {
    Recorder recorder = subscribe(entry);
    fleet.runSeconds(5);

    for (TestNode node : List.of(entry, owner, other)) {
      node.delayStoreRequests(Duration.ofHours(1), _ -> true);
    }
    fleet.runSeconds(10);

    assertThat(recorder.events).containsExactly("a", "!owner_unavailable");
  }

  @Test
  void countsQueueDelayTowardDeadlineOfFirstResult() {
    for (TestNode node : List.of(entry, owner, other)) {
      node.delayStoreRequests(Duration.ofHours(1), _ -> true);
    }

    Recorder recorder = subscribe(entry, Duration.ofSeconds(3));
    fleet.runSeconds(6);

    assertThat(recorder.events).singleElement().asString().startsWith("!");
  }

  @Test
  void endsSubscriptionAtPermanentErrorButNotAtRetryableOne() {
    Recorder recorder = subscribe(entry);

    for (String text : List.of("overload", "b", "throw", "c")) {
      writeText(text);
      fleet.runSeconds(2);
    }

    assertThat(recorder.events).containsExactly("a", "b", "!cell_exception");
  }

  @Test
  void endsSubscriptionWhoseResultGrowsTooLarge() {
    Recorder recorder = subscribe(entry);

    writeText("x".repeat((256 << 10) + 1));
    fleet.runSeconds(2);

    assertThat(recorder.events).containsExactly("a", "!result_too_large");
  }

  @Test
  void updatesEarlierSubscriberAtNextWriteAfterCodeHasChangedTheResult() {
    Recorder earlier = subscribe(entry);
    resultPrefix = "new ";
    Recorder later = subscribe(entry);

    writeText("a");
    fleet.runSeconds(1);

    assertThat(earlier.events).containsExactly("a", "new a");
    assertThat(later.events).startsWith("new a");
  }

  @Test
  void endsSubscriptionWhenNewOwnerHasAnotherResultWithoutWrite() {
    Recorder recorder = subscribe(entry);

    resultPrefix = "new ";
    owner.stop();
    fleet.runSeconds(10);

    assertThat(recorder.events).containsExactly("a", "!result_changed");
    assertThat(recorder.failureKind).isEqualTo(ErrorKind.UNAVAILABLE);
    assertThat(entry.node.getReport().gauges()).containsEntry("subscribed_queries", 0L);
    assertThat(subscribe(entry).events).containsExactly("new a");
  }

  @Test
  void treatsQuarantineAsRetryable() {
    Recorder recorder = subscribe(entry);

    for (String text : List.of("quarantine", "b", "quarantine")) {
      writeText(text);
      fleet.runSeconds(2);
    }
    Recorder newcomer = subscribe(entry);
    fleet.runSeconds(10);

    assertThat(recorder.events).containsExactly("a", "b", "!cell_quarantined");
    assertThat(List.of(recorder.failureKind, newcomer.failureKind))
        .containsOnly(ErrorKind.UNAVAILABLE);
  }

  @Test
  void forgetsRegistrationsAfterCancellationAndAfterCrashOfEntryNode() {
    Recorder cancelled = subscribe(entry);
    subscribe(other);
    assertThat(owner.node.getReport().gauges()).containsEntry("query_registrations", 2L);

    cancelled.subscription.cancel();
    writeText("b");
    other.kill();
    fleet.runSeconds(15);

    assertThat(cancelled.events).containsExactly("a");
    assertThat(entry.node.getReport().gauges()).containsEntry("subscribed_queries", 0L);
    assertThat(owner.node.getReport().gauges()).containsEntry("query_registrations", 0L);
  }

  private ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    if (request.getCommand()) {
      return new ExecutionResult.Returned(
          ByteString.EMPTY, TestEnvironment.storeArgument(request).mutations());
    }
    evaluationCount++;
    ByteString text = requireNonNullElse(state.get(request.getMethodBytes()), ByteString.EMPTY);
    return switch (text.toStringUtf8()) {
      case "reject" -> new ExecutionResult.Rejected(text);
      case "throw" -> buildFailure(ErrorKind.CELL_FAILED, "cell_exception");
      case "quarantine" -> buildFailure(ErrorKind.CELL_FAILED, CellErrors.QUARANTINED_CODE);
      case "overload" -> buildFailure(ErrorKind.OVERLOADED, "overloaded");
      default ->
          new ExecutionResult.Returned(
              ByteString.copyFromUtf8(resultPrefix).concat(text), Map.of());
    };
  }

  private static ExecutionResult buildFailure(ErrorKind kind, String code) {
    return new ExecutionResult.Failed(CellErrors.buildResponse(kind, code, "").getError());
  }

  private CellRequest.Builder buildWrite(String text) {
    return buildCommand(cellId).setArgument(ByteString.copyFromUtf8(text));
  }

  private void writeText(String text) {
    assertThat(entry.sendRequest(buildWrite(text)).hasReply()).isTrue();
  }

  /** Returns one second after the start of the subscription. */
  private Recorder subscribe(TestNode node) {
    return subscribe(node, Duration.ZERO);
  }

  private Recorder subscribe(TestNode node, Duration queueDelay) {
    var recorder = new Recorder();
    recorder.subscription =
        node.node.subscribe(
            ClientRequest.of(buildQuery(cellId).setSubscribed(true).build()),
            queueDelay.toNanos(),
            recorder);
    fleet.runSeconds(1);
    return recorder;
  }
}
