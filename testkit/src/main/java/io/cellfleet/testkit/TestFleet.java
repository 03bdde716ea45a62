package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.cellfleet.api.TaskReference;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.cell.subscription.SubscriptionErrors;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.Delivery;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.StoredClass;
import io.cellfleet.core.spi.AcceptedSchema;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.ClassRecorder;
import io.cellfleet.core.storage.schema.ClassHistory;
import io.cellfleet.core.storage.schema.SchemaHistory;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingWork;
import io.cellfleet.core.storage.state.Table;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ApplicationConfig;
import io.cellfleet.executor.CellMethod;
import io.cellfleet.executor.MethodKind;
import io.cellfleet.executor.Names;
import io.cellfleet.executor.Principals;
import io.cellfleet.executor.SchemaGuard;
import io.cellfleet.executor.TaskMethod;
import io.cellfleet.executor.TransactionRunner;
import io.cellfleet.executor.codec.ValueCodec;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Cells in memory, run by the transaction, JSON, alarm and message code of a node.
 *
 * <p>Invariant: nothing happens in the background. Messages and calls wait for {@link
 * #deliverMessages}, tasks for {@link #runTasks} and alarms for {@link #advanceTime}, so a test is
 * deterministic and can examine the states in between. A node's limits on time and allocation do
 * not apply.
 *
 * <p>Not thread-safe. Cell code runs on the calling thread.
 */
public final class TestFleet {
  private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  /** Fails a test whose alarms or messages cause each other without end. */
  private static final int MAX_STEP_COUNT = 100_000;

  private final CellStates cells = new CellStates();
  private final RecordingLogSink logSink = new RecordingLogSink();
  private final TestTasks tasks = new TestTasks(cells, this::executeRequest);
  private final Map<Set<Class<?>>, String> versionNames = new HashMap<>();
  private ApplicationConfig config = ApplicationConfig.EMPTY;
  private long generatedKeyCount;
  private Application application;
  private SchemaGuard schemaGuard;
  private RecordedSchema recordedSchema;
  private String appVersion;
  private Instant currentTime = START_TIME;

  /**
   * Validates {@code cellClasses} as a node does at start-up. The clock starts at
   * 2030-01-01T00:00:00Z.
   */
  public TestFleet(Class<?>... cellClasses) {
    recordedSchema = RecordedSchema.getDefaultInstance();
    deployVersion(cellClasses);
  }

  /**
   * Replaces the cell classes and keeps all state, alarms and messages, as an upgrade or a rollback
   * does.
   *
   * @throws IllegalArgumentException if a node would refuse to start with these classes, for
   *     example after an undeclared rename. The previous version stays deployed.
   */
  public void deployVersion(Class<?>... cellClasses) {
    Application version = Application.fromClasses(List.of(cellClasses));
    // Classes of two class loaders are two versions even if their names are equal, like two JARs.
    String versionName =
        versionNames.computeIfAbsent(
            Set.copyOf(List.of(cellClasses)), _ -> "v" + (versionNames.size() + 1));
    ApplicationSchema declared = describeSchema(version, versionName);
    recordedSchema = SchemaHistory.addVersion(recordedSchema, declared);
    appVersion = versionName;
    application = version.withConfig(config).withLogSink(logSink);
    schemaGuard = new SchemaGuard();
    schemaGuard.enforceSchema(
        new AcceptedSchema(declared, recordedSchema),
        opened -> CompletableFuture.completedFuture(opened).thenApply(this::recordClasses));
  }

  private ApplicationSchema describeSchema(Application version, String versionName) {
    ApplicationSchema scanned = version.describeSchema();
    return scanned.toBuilder()
        .setAppVersion(versionName)
        .addAllClasses(
            version.describeClasses(ClassHistory.listUnscannedClasses(recordedSchema, scanned)))
        .build();
  }

  private ClassRecorder.Result recordClasses(List<StoredClass> opened) {
    ClassRecorder.Result result =
        ClassHistory.addOpenedClasses(
            recordedSchema, describeSchema(application, appVersion), opened);
    recordedSchema = result.schema().recorded();
    return result;
  }

  /** Returns a handle to a cell, which need not have been written. */
  public <C> TestCell<C> getCell(Class<C> cellClass, String cellId) {
    String type = application.getTypeName(cellClass);
    Names.checkId("cell id", cellId);
    return new TestCell<>(this, CellStates.getCellId(type, cellId), CallOptions.NONE);
  }

  /** Sets a value of {@code CellContext.getConfig}. The test kit ignores the environment. */
  public void setConfig(String name, String value) {
    config = config.withValue(name, value);
    application = application.withConfig(config);
  }

  /** Returns all that the cells have logged so far, at every level, oldest first. */
  public List<LogEvent> listLogEvents() {
    return logSink.listEvents();
  }

  /** Returns the clock's time. Cells see it rounded up to a whole second. */
  public Instant getCurrentTime() {
    return currentTime;
  }

  /**
   * Delivers all messages and calls and runs the handlers of their outcomes, including what those
   * send.
   *
   * @throws IllegalStateException if a handler failed, after delivering the messages of all other
   *     pairs of cells. The next call retries it.
   */
  public void deliverMessages() {
    List<IllegalStateException> failures = new ArrayList<>();
    for (int stepCount = 0;
        deliverNextMessages(failures) || runReadyContinuations(failures);
        stepCount++) {
      checkStepCount(stepCount);
      failures.clear();
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /**
   * Runs one attempt of each due task and then its handler, and delivers messages, until nothing is
   * due. An attempt that throws is repeated by {@link #advanceTime}, after its backoff.
   *
   * @throws IllegalStateException if a handler failed
   */
  public void runTasks() {
    int stepCount = 0;
    do {
      checkStepCount(stepCount++);
      deliverMessages();
    } while (tasks.runDueTasks(application, currentTime.getEpochSecond()));
  }

  /** Makes each further attempt of {@code task} run {@code implementation} instead. */
  public <A extends Record, R> void stubTask(
      TaskReference<A, R> task, TaskReference<A, R> implementation) {
    List<TaskMethod> methods = application.resolveTasks(task);
    checkArgument(!methods.isEmpty(), "task is not a @Task of a deployed cell class");
    methods.forEach(method -> tasks.addStub(method, implementation));
  }

  /**
   * Moves the clock forwards. Each alarm and task runs at its own time, and messages are delivered
   * before and after it.
   *
   * @throws IllegalStateException if a handler failed. The clock stops there, and the next call
   *     retries it.
   */
  public void advanceTime(Duration duration) {
    checkArgument(!duration.isNegative(), "duration=%s is negative", duration);
    Instant endTime = currentTime.plus(duration);
    int stepCount = 0;
    do {
      checkStepCount(stepCount++);
      runTasks();
    } while (advanceToNextStep(endTime));
    currentTime = endTime;
  }

  /**
   * Fires the next alarm, or else moves to the date of the next task. Returns false at {@code
   * endTime}.
   */
  private boolean advanceToNextStep(Instant endTime) {
    long taskSeconds = tasks.findNextDateSeconds(currentTime.getEpochSecond());
    if (taskSeconds > endTime.getEpochSecond()) {
      return fireNextAlarm(endTime);
    }
    if (!fireNextAlarm(Instant.ofEpochSecond(taskSeconds))) {
      currentTime = Instant.ofEpochSecond(taskSeconds);
    }
    return true;
  }

  long getVersion(CellId cell) {
    return cells.getState(cell).version();
  }

  Object callMethod(String cellId, CallOptions options, Serializable reference, Record argument) {
    CellMethod method = application.resolveReference(reference);
    CellRequest.Builder request = buildRequest(cellId, options, method, argument);
    ByteString result = executeClientRequest(method, request);
    if (result.isEmpty()) {
      runTasks();
      result = executeRequest(request);
    }
    if (result.isEmpty()) {
      throw new ReplyPendingException(
          "%s has been applied, and its reply is still pending. The latest error of a task: %s"
              .formatted(method, tasks.getLastError()));
    }
    return decodeResult(method, result);
  }

  void startCommand(String cellId, CallOptions options, Serializable reference, Record argument) {
    CellMethod method = application.resolveReference(reference);
    executeClientRequest(method, buildRequest(cellId, options, method, argument));
  }

  /**
   * A deferred reply is stored under its command's key, so such a command gets one, as from a node.
   */
  private ByteString executeClientRequest(CellMethod method, CellRequest.Builder request) {
    if (method.canDeferReply() && request.getIdempotencyKey().isEmpty()) {
      request.setIdempotencyKey("\0" + ++generatedKeyCount);
    }
    return executeRequest(request);
  }

  /** Returns whether any handler has succeeded. */
  private boolean runReadyContinuations(List<IllegalStateException> failures) {
    boolean succeeded = false;
    for (CellId cell : cells.listCells()) {
      for (Continuation ready : Continuations.streamReady(cells.getState(cell).data()).toList()) {
        try {
          runHandler(SystemCommands.buildContinuationRun(cell, ready));
          succeeded = true;
        } catch (IllegalStateException e) {
          failures.add(e);
        }
      }
    }
    return succeeded;
  }

  @SuppressWarnings("unchecked") // R is the return type of the query.
  <R> TestSubscription<R> subscribeToQuery(
      CellId cell, CallOptions options, Serializable reference, Record argument) {
    CellMethod method = application.resolveReference(reference);
    checkArgument(method.getKind() == MethodKind.QUERY, "%s is not a @Query", method);
    CellRequest.Builder request =
        buildRequest(cell.id(), options, method, argument).setSubscribed(true);
    var subscription =
        new TestSubscription<R>(
            () -> {
              ByteString body = executeRequest(request);
              SubscriptionErrors.findSizeViolation(body)
                  .ifPresent(error -> {
                    throw new IllegalStateException(error.getDetail());
                  });
              return body;
            },
            body -> (R) decodeResult(method, body));
    cells.addWriteListener(cell, subscription::evaluateQuery);
    return subscription;
  }

  private static Object decodeResult(CellMethod method, ByteString result) {
    return new ValueCodec<>(method.getResultType()).decodeValue(result, "result");
  }

  private static CellRequest.Builder buildRequest(
      String cellId, CallOptions options, CellMethod method, Record argument) {
    checkArgument(
        method.getKind() != MethodKind.HANDLER,
        "%s is a @Handler, which only an alarm or message can call",
        method);
    CellRequest.Builder request = method.createRequest(cellId, argument);
    request.setIdempotencyKey(request.getCommand() ? options.idempotencyKey() : "");
    Precondition precondition = options.precondition();
    if (precondition != null) {
      checkArgument(
          request.getCommand() || !precondition.hasIfNoneMatch(),
          "%s is a query, which cannot expect its cell's absence",
          method);
      request.setPrecondition(precondition);
    }
    RequestSizes.checkRequest(request);
    if (options.principal() != null) {
      Principals.addPrincipal(request, options.principal());
    }
    return request;
  }

  /** Delivers the first message of each pair of cells, and returns whether any succeeded. */
  private boolean deliverNextMessages(List<IllegalStateException> failures) {
    boolean delivered = false;
    for (CellId sender : cells.listCells()) {
      Table data = cells.getState(sender).data();
      for (long hash = Outbox.findReceiverHash(data, 0);
          hash < Long.MAX_VALUE;
          hash = Outbox.findReceiverHash(data, hash + 1)) {
        OutboxEntry message = Outbox.streamQueue(data, hash).findFirst().orElseThrow();
        try {
          deliverMessage(sender, message);
          delivered = true;
        } catch (IllegalStateException e) {
          failures.add(e);
        }
      }
    }
    return delivered;
  }

  private void deliverMessage(CellId sender, OutboxEntry message) {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setSenderOutboxBytes(PendingWork.countBytes(cells.getState(sender).data()));
    ByteString reply = runHandler(SystemCommands.buildDelivery(sender, message, delivery));
    Acknowledgement.Builder acknowledgement =
        SystemCommands.buildAcknowledgement(message, reply).addReleasedKeys(Outbox.getKey(message));
    executeRequest(
        SystemCommands.buildCommand(message.getType(), message.getId())
            .setIdempotencyKey(Inbox.getMessageKey(sender, message))
            .setReleaseReceipt(true));
    executeRequest(
        SystemCommands.buildCommand(sender.type(), sender.id())
            .setAcknowledgement(acknowledgement));
  }

  private boolean fireNextAlarm(Instant endTime) {
    Optional<Map.Entry<CellId, Alarm>> next =
        cells.listCells().stream()
            .flatMap(cell ->
                Alarms.listDueAlarms(cells.getState(cell).data(), endTime.getEpochSecond(), 1)
                    .stream()
                    .map(alarm -> Map.entry(cell, alarm)))
            .min(Comparator.comparingLong(entry -> entry.getValue().getDateSeconds()));
    if (next.isEmpty()) {
      return false;
    }
    CellId cell = next.get().getKey();
    Alarm alarm = next.get().getValue();
    if (alarm.getDateSeconds() > currentTime.getEpochSecond()) {
      currentTime = Instant.ofEpochSecond(alarm.getDateSeconds());
    }
    runHandler(
        SystemCommands.buildCommand(cell.type(), cell.id())
            .setAlarmName(alarm.getName())
            .setMethod(alarm.getMethod())
            .setArgument(alarm.getArgument()));
    return true;
  }

  private ByteString runHandler(CellRequest.Builder command) {
    try {
      return executeRequest(command);
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "%s.%s failed on cell '%s', and a fleet would retry it: %s"
              .formatted(command.getType(), command.getMethod(), command.getId(), e.getMessage()),
          e);
    }
  }

  private ByteString executeRequest(CellRequest.Builder builder) {
    CellRequest request =
        builder
            .setEarliestDateSeconds(currentTime.getEpochSecond())
            .setDateSeconds(Alarms.roundUpToSeconds(currentTime))
            .build();
    return cells.executeRequest(request, this::createExecutor);
  }

  private CellExecutor createExecutor(Consumer<Throwable> exceptionListener) {
    var runner =
        new TransactionRunner(
            application, schemaGuard, (_, exception) -> exceptionListener.accept(exception));
    return (call, data) ->
        schemaGuard.runCall(
            () -> CompletableFuture.completedFuture(runner.runTransaction(call, data)));
  }

  private static void checkStepCount(int stepCount) {
    checkState(
        stepCount < MAX_STEP_COUNT,
        "Alarms or messages are still due after %s steps; check the handlers for a cycle",
        MAX_STEP_COUNT);
  }
}
