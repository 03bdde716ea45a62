package io.cellfleet.simulator.messaging;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Alarms;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cell type that runs a {@link Script}, through the same classes of the core as the server.
 *
 * <p>Each execution stores its id, and this class remembers which id it found. One reply or stored
 * state therefore identifies every execution that the cell has committed, in order.
 */
public final class ScriptCell {
  public static final String TYPE = "script";

  /** This key sorts below the range that a deletion removes, so the order spans deletions. */
  private static final ByteString EXECUTION_KEY = ByteString.EMPTY;

  private static final ByteString BALANCE_KEY = ByteString.copyFromUtf8("balance");
  private static final ByteString MARKER_PREFIX = ByteString.copyFromUtf8("key");
  private static final String METHOD = "run";

  /** What a query saw, or what the bucket holds. */
  record Observation(int executionId, CellContent content) {}

  private final InstantSource trueClock;
  private final Consumer<Supplier<String>> traceOutput;
  private final Map<Integer, Script> scriptsById = new HashMap<>();
  private final Map<Integer, Instant> issueTimesByScriptId = new HashMap<>();
  private final Multiset<Integer> startedScriptIds = HashMultiset.create();
  private final List<Execution> executions = new ArrayList<>();
  private final List<Observation> observations = new ArrayList<>();

  public ScriptCell(InstantSource trueClock, Consumer<Supplier<String>> traceOutput) {
    this.trueClock = trueClock;
    this.traceOutput = traceOutput;
  }

  public static CellRequest createQuery(String cell) {
    return CellRequest.newBuilder().setType(TYPE).setId(cell).setMethod(METHOD).build();
  }

  public CellRequest createCommand(String cell, Script script) {
    return createQuery(cell).toBuilder()
        .setCommand(true)
        .setArgument(encodeArgument(script, 0, 0))
        .build();
  }

  /** Returns whether any node has run the handler of {@code request} without a failure. */
  public boolean isHandled(CellRequest request) {
    Script script = findScript(request.getArgument());
    return startedScriptIds.count(script.id()) > script.failureCount();
  }

  public ExecutionResult execute(CellRequest request, StateSnapshot state) {
    Observation observed = observeState(state);
    if (!request.getCommand()) {
      observations.add(observed);
      return new ExecutionResult.Returned(encodeNumber(observations.size() - 1), Map.of());
    }
    Script script = findScript(request.getArgument());
    if (script.readsTime() && request.getDateUnconfirmed()) {
      return new ExecutionResult.Failed(
          CellError.newBuilder()
              .setKind(ErrorKind.UNAVAILABLE)
              .setCode(CellErrors.TIME_UNAVAILABLE_CODE)
              .build());
    }
    startedScriptIds.add(script.id());
    if (!isHandled(request)) {
      return new ExecutionResult.Failed(
          CellError.newBuilder().setKind(ErrorKind.CELL_FAILED).build());
    }
    if (script.rejects()) {
      return new ExecutionResult.Rejected(ByteString.EMPTY);
    }
    var execution =
        new Execution(
            executions.size() + 1,
            observed.executionId(),
            parseField(request.getArgument(), 1),
            script,
            request,
            parseField(request.getArgument(), 2),
            observed.content(),
            Objects.requireNonNull(issueTimesByScriptId.get(script.id())),
            trueClock.instant().getEpochSecond());
    executions.add(execution);
    traceOutput.accept(execution::toString);
    return runEffects(execution, new Transaction(state));
  }

  public static long readBalance(StateSnapshot state) {
    return parseField(state.get(BALANCE_KEY), 0);
  }

  Execution getExecution(int id) {
    return executions.get(id - 1);
  }

  int getExecutionCount() {
    return executions.size();
  }

  Observation getObservation(int index) {
    return observations.get(index);
  }

  Observation observeState(StateSnapshot state) {
    Map<String, String> markers = new TreeMap<>();
    state
        .scanFrom(MARKER_PREFIX)
        .forEachRemaining(
            entry -> markers.put(entry.getKey().toStringUtf8(), entry.getValue().toStringUtf8()));
    Map<String, CellContent.PendingAlarm> alarms = new TreeMap<>();
    for (Alarm alarm : Alarms.listDueAlarms(state, Long.MAX_VALUE, Integer.MAX_VALUE)) {
      Script handler = findScript(alarm.getArgument());
      if (!handler.rejects()) {
        alarms.put(
            alarm.getName(), new CellContent.PendingAlarm(handler.id(), alarm.getDateSeconds()));
      }
    }
    return new Observation(
        parseField(state.get(EXECUTION_KEY), 0),
        new CellContent(readBalance(state), markers, alarms));
  }

  /** Returns the content of a cell with the application {@code entries}, without alarms. */
  static CellContent decodeContent(NavigableMap<ByteString, ByteString> entries) {
    Map<String, String> markers = new TreeMap<>();
    entries
        .tailMap(MARKER_PREFIX)
        .forEach((key, value) -> markers.put(key.toStringUtf8(), value.toStringUtf8()));
    return new CellContent(parseField(entries.get(BALANCE_KEY), 0), markers, Map.of());
  }

  /** Returns one of the numbers that spaces separate in {@code text}, or 0 if it is null. */
  static int parseField(@Nullable ByteString text, int index) {
    return text == null
        ? 0
        : Integer.parseInt(Iterables.get(Splitter.on(' ').split(text.toStringUtf8()), index));
  }

  private ExecutionResult runEffects(Execution execution, Transaction transaction) {
    transaction.allowWrites();
    transaction.writeKey(EXECUTION_KEY, encodeNumber(execution.id()));
    addToBalance(transaction, execution.amount());
    long dateSeconds = execution.request().getDateSeconds();
    var reply = new StringBuilder().append(execution.id());
    for (Script.Effect effect : execution.script().effects()) {
      switch (effect) {
        case Script.WriteMarker(String key, String marker) -> {
          transaction.writeKey(ByteString.copyFromUtf8(key), ByteString.copyFromUtf8(marker));
          reply.append(' ').append(marker);
        }
        case Script.SetAlarm(String name, long delaySeconds, Script handler) ->
            Alarms.setAlarm(
                transaction,
                Alarm.newBuilder()
                    .setName(name)
                    .setDateSeconds(dateSeconds + delaySeconds)
                    .setMethod(METHOD)
                    .setArgument(encodeArgument(handler, 0, 0))
                    .build());
        case Script.RescheduleAlarm(String name, long delaySeconds) ->
            Alarms.findAlarm(transaction, name)
                .map(alarm -> alarm.toBuilder().setDateSeconds(dateSeconds + delaySeconds).build())
                .ifPresent(alarm -> Alarms.setAlarm(transaction, alarm));
        case Script.CancelAlarm(String name) -> Alarms.cancelAlarm(transaction, name);
        case Script.SendMessage(String receiver, long amount, Script handler) -> {
          addToBalance(transaction, -amount);
          Outbox.addMessage(
              transaction,
              OutboxEntry.newBuilder()
                  .setType(TYPE)
                  .setId(receiver)
                  .setMethod(METHOD)
                  .setArgument(encodeArgument(handler, execution.id(), amount)));
        }
        case Script.DeleteCell() -> transaction.deleteCell();
      }
    }
    return new ExecutionResult.Returned(
        ByteString.copyFromUtf8(reply.toString()), transaction.takeMutations());
  }

  private static void addToBalance(Transaction transaction, long amount) {
    transaction.writeKey(
        BALANCE_KEY, encodeNumber(parseField(transaction.readKey(BALANCE_KEY), 0) + amount));
  }

  private ByteString encodeArgument(Script script, int senderId, long amount) {
    scriptsById.put(script.id(), script);
    issueTimesByScriptId.putIfAbsent(script.id(), trueClock.instant());
    return ByteString.copyFromUtf8(script.id() + " " + senderId + " " + amount);
  }

  private Script findScript(ByteString argument) {
    return Objects.requireNonNull(scriptsById.get(parseField(argument, 0)));
  }

  private static ByteString encodeNumber(long number) {
    return ByteString.copyFromUtf8(Long.toString(number));
  }
}
