package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.primitives.Primitives;
import com.google.protobuf.ByteString;
import io.cellfleet.api.CallReference;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.DurableFuture;
import io.cellfleet.api.HandlerReference;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Principal;
import io.cellfleet.api.ReplyReference;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import io.cellfleet.api.TaskReference;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.codec.AmbiguityCheck;
import io.cellfleet.executor.codec.NewerStateException;
import io.cellfleet.executor.codec.OutcomeCheck;
import io.cellfleet.executor.codec.RecordSources;
import io.cellfleet.executor.codec.ResultFormat;
import io.cellfleet.executor.codec.StateMembers;
import io.cellfleet.executor.codec.ValueCodec;
import io.cellfleet.executor.schema.StateDeclaration;
import java.io.Serializable;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cell API over one {@link Transaction}, owned by the same thread. */
final class TransactionContext implements CellContext {
  static final ExecutionResult.Failed TIME_UNAVAILABLE =
      Failure.TIME_UNAVAILABLE.createResult(
          "The method reads the time, and the store's date contradicts the clocks of the cell's owner");

  private final Application application;
  private final SchemaGuard guard;
  private final CellRequest request;
  private final Transaction transaction;
  private final StateAccessMeter accessMeter;
  private final RecordSources recordSources;
  private final WorkSeeds seeds;

  private ExecutionResult.@Nullable Failed refusal;
  private @Nullable CallLogger logger;
  private @Nullable DurableFutures futures;

  TransactionContext(
      Application application,
      SchemaGuard guard,
      CellRequest request,
      Transaction transaction,
      StateAccessMeter accessMeter) {
    this.accessMeter = accessMeter;
    this.application = application;
    this.guard = guard;
    this.request = request;
    this.transaction = transaction;
    seeds = new WorkSeeds(request);
    recordSources = request.getCommand() ? RecordSources.forCommand() : RecordSources.forQuery();
  }

  /**
   * Returns the call's result if reading the time or opening a state has aborted it, even if cell
   * code caught the error. Otherwise returns null.
   */
  ExecutionResult.@Nullable Failed getRefusal() {
    return refusal;
  }

  /** Notes the {@code result} with which the method answers another cell's call. */
  void recordCallResult(Object result) {
    recordSources.findAmbiguityCheck().ifPresent(check -> check.recordCallResult(result));
  }

  /**
   * Decides on the unknown members, after the method has returned.
   *
   * @throws NewerStateException if the command could lose or misplace a newer member
   */
  void finishMethod() {
    recordSources.findAmbiguityCheck().ifPresent(check -> check.finishCommand(this::restoreValue));
  }

  @SuppressWarnings("ReferenceEquality") // An equal value could follow a deletion.
  private void restoreValue(ByteString key, AmbiguityCheck.Encodings encodings) {
    if (transaction.readKey(key) == encodings.stored()) {
      transaction.writeKey(key, encodings.withAbandonedMembers());
    }
  }

  /** Writes the logged events, unless this run was aborted and the node will repeat it. */
  void flushLog(ExecutionResult result) {
    if (logger != null && !TransactionRunner.isRepeatedRun(result)) {
      logger.flushEvents(/* rolledBack= */ !(result instanceof ExecutionResult.Returned));
    }
  }

  @Override
  public String getCellId() {
    return request.getId();
  }

  @Override
  public Optional<Principal> getPrincipal() {
    checkNotSubscribed("the principal");
    return request.hasPrincipal()
        ? Optional.of(
            new Principal(
                request.getPrincipal().getSubject(), request.getPrincipal().getAttributesMap()))
        : Optional.empty();
  }

  /** Subscribers share a result, which is computed again only when the cell's state changes. */
  private void checkNotSubscribed(String input) {
    if (request.getSubscribed()) {
      String detail =
          "Cannot subscribe to %s, because it reads %s"
              .formatted(TransactionRunner.formatMethod(request), input);
      refusal = Failure.NOT_SUBSCRIBABLE.createResult(detail);
      throw new InvalidArgumentException(detail);
    }
  }

  @Override
  public System.Logger getLogger() {
    if (logger == null) {
      logger = new CallLogger(request, application.getLogSink());
    }
    return logger;
  }

  @Override
  public String getConfig(String name) {
    return application.getConfig().getValue(name);
  }

  @Override
  public Optional<String> findConfig(String name) {
    return application.getConfig().findValue(name);
  }

  @Override
  public <T> StoredValue<T> openValue(String name, Class<T> type, T defaultValue) {
    checkNotNull(defaultValue, "The defaultValue of state '%s' is null", name);
    ByteString key = StateKeys.createValueKey(name);
    ValueCodec<T> codec = ValueCodec.forState(type);
    checkState(name, null, type);
    RecordSources.StateView sources = recordSources.createView(key, type, getMembers(name, null));
    return new StoredValue<>() {
      @Override
      public T get() {
        ByteString json = transaction.readKey(key);
        return json == null
            ? copyDefault(codec, defaultValue, name)
            : accessMeter.measureAccess(
                () -> accessMeter.decodeState(codec, key, json, name, sources));
      }

      @Override
      public void set(T value) {
        accessMeter.measureWrite(() ->
            transaction.writeKey(
                key,
                accessMeter.encodeState(
                    codec, key, value, transaction.readKey(key), name, sources)));
      }

      @Override
      public void clear() {
        transaction.deleteKey(key);
        sources.recordDeletion(key);
      }
    };
  }

  /**
   * Like a stored value, the default shares no modifiable array or collection with an earlier
   * result.
   */
  private <T> T copyDefault(ValueCodec<T> codec, T defaultValue, String stateName) {
    if (!codec.isModifiable(defaultValue)) {
      return defaultValue;
    }
    return accessMeter.measureAccess(() -> {
      ByteString json = codec.encodeResult(defaultValue, ResultFormat.DEFAULT, _ -> {});
      return accessMeter.measureDecoding(
          json.size(), /* countsProgress= */ false, () -> codec.decodeValue(json, stateName));
    });
  }

  @Override
  public <K, V> StoredMap<K, V> openMap(String name, Class<K> keyType, Class<V> valueType) {
    var map =
        new TransactionMap<>(
            transaction,
            name,
            Primitives.wrap(keyType),
            valueType,
            recordSources,
            getMembers(name, keyType),
            accessMeter);
    checkState(name, Primitives.wrap(keyType), valueType);
    return map;
  }

  private StateMembers getMembers(String name, @Nullable Class<?> keyType) {
    return guard.getStoredMembers().forState(request.getType(), name, keyType);
  }

  /** Returns the schema path of a state whose name and types are valid. */
  private String checkState(String name, @Nullable Class<?> keyType, Class<?> valueType) {
    return guard.checkState(
        application,
        request.getType(),
        new StateDeclaration(name, keyType, Primitives.wrap(valueType), /* conditional= */ false),
        result -> refusal = result);
  }

  @Override
  public Instant getCurrentTime() {
    checkNotSubscribed("the time");
    if (request.getDateUnconfirmed()) {
      refusal = TIME_UNAVAILABLE;
      throw new TimeUnavailableError();
    }
    return Instant.ofEpochSecond(request.getDateSeconds());
  }

  @Override
  public <C, A extends Record> void setAlarm(
      String name, Instant time, MethodReference<C, A> method, A argument) {
    storeAlarm(name, time, resolveTarget(method), argument);
  }

  @Override
  public <C> void setAlarm(String name, Instant time, MethodReference.WithoutArgument<C> method) {
    storeAlarm(name, time, resolveTarget(method), new Empty());
  }

  private void storeAlarm(String name, Instant time, CellMethod target, Record argument) {
    Names.checkId("alarm name", name);
    checkArgument(
        target.getTypeName().equals(request.getType()),
        "An alarm of a cell of type '%s' cannot call %s; send a message from a handler instead",
        request.getType(),
        target);
    Alarms.setAlarm(
        transaction,
        Alarm.newBuilder()
            .setName(name)
            .setDateSeconds(Alarms.roundUpToSeconds(time))
            .setSeed(seeds.deriveAlarmSeed(name, target.getStoredName()))
            .setMethod(target.getStoredName())
            .setArgument(encodeArgument(target, argument))
            .build());
  }

  @Override
  public Optional<Instant> getAlarmTime(String name) {
    return Alarms.findAlarm(transaction, name)
        .map(alarm -> Instant.ofEpochSecond(alarm.getDateSeconds()));
  }

  @Override
  public boolean cancelAlarm(String name) {
    return Alarms.cancelAlarm(transaction, name);
  }

  @Override
  public <C, A extends Record> void sendMessage(
      String cellId, MethodReference<C, A> method, A argument) {
    storeMessage(cellId, resolveTarget(method), argument);
  }

  @Override
  public <C> void sendMessage(String cellId, MethodReference.WithoutArgument<C> method) {
    storeMessage(cellId, resolveTarget(method), new Empty());
  }

  private void storeMessage(String cellId, CellMethod target, Record argument) {
    Outbox.addMessage(transaction, buildMessage(cellId, target, argument));
  }

  private OutboxEntry.Builder buildMessage(String cellId, CellMethod target, Record argument) {
    Names.checkId("id of the receiving " + target.getTypeName() + " cell", cellId);
    return OutboxEntry.newBuilder()
        .setType(target.getTypeName())
        .setId(cellId)
        .setSeed(seeds.deriveMessageSeed(target.getTypeName(), cellId, target.getStoredName()))
        .setTraceParent(request.getTraceParent())
        .setMethod(target.getStoredName())
        .setArgument(encodeArgument(target, argument));
  }

  @Override
  public <C, A extends Record, R> DurableFuture<Outcome<R>> callCell(
      String cellId, CallReference<C, A, R> method, A argument) {
    return storeCall(cellId, resolveTarget(method), argument);
  }

  @Override
  public <C, R> DurableFuture<Outcome<R>> callCell(
      String cellId, CallReference.WithoutArgument<C, R> method) {
    return storeCall(cellId, resolveTarget(method), new Empty());
  }

  private <O> DurableFuture<O> storeCall(String cellId, CellMethod target, Record argument) {
    checkArgument(
        !target.canDeferReply(),
        "%s returns a CommandReply, which only a client can await; send it a message instead",
        target);
    return getFutures().addCall(buildMessage(cellId, target, argument), target.getResultType());
  }

  @Override
  public <A extends Record, R> DurableFuture<Outcome<R>> scheduleTask(
      TaskReference<A, R> task, A argument) {
    TaskMethod method = application.resolveTask(request.getType(), task);
    return getFutures().addTask(method, encodeArgument(method.getArgument(), argument));
  }

  @Override
  public <R> DurableFuture<List<Outcome<R>>> gatherOutcomes(
      List<DurableFuture<Outcome<R>>> gathered) {
    return getFutures().gatherOutcomes(gathered);
  }

  @Override
  public <C, A extends Record, O> void setHandler(
      DurableFuture<O> future, HandlerReference<C, A, O> handler, A argument) {
    CellMethod target = resolveTarget(handler);
    getFutures().setHandler(future, target, encodeArgument(target, argument));
  }

  @Override
  public <C, A extends Record, O, R> CommandReply<R> deferReply(
      DurableFuture<O> future, ReplyReference<C, A, O, R> handler, A argument) {
    CellMethod target = resolveTarget(handler);
    return getFutures().deferReply(future, target, encodeArgument(target, argument));
  }

  OutcomeCheck getOutcomeCheck() {
    return guard.getOutcomeCheck();
  }

  /** See {@link DurableFutures#checkDeferred}. */
  boolean checkDeferred(@Nullable Object returned) {
    return futures != null && futures.checkDeferred(returned);
  }

  private DurableFutures getFutures() {
    transaction.checkWritable();
    if (futures == null) {
      futures = new DurableFutures(request, transaction, seeds);
    }
    return futures;
  }

  private ByteString encodeArgument(CellMethod target, Record argument) {
    return encodeArgument(target.getStoredArgument(), argument);
  }

  private ByteString encodeArgument(StoredArgument target, Record argument) {
    if (target.hasMembers()) {
      recordSources.findAmbiguityCheck().ifPresent(AmbiguityCheck::recordStoredArgument);
    }
    return target.encodeArgument(argument, guard.getStoredMembers());
  }

  private CellMethod resolveTarget(Serializable reference) {
    transaction.checkWritable();
    CellMethod target = application.resolveReference(reference);
    checkArgument(
        target.getKind() != MethodKind.QUERY,
        "%s is a @Query; an alarm, message or call must name a @Handler or @Command",
        target);
    return target;
  }

  @Override
  public void deleteCell() {
    transaction.deleteCell();
    recordSources.recordCellDeletion();
  }
}
