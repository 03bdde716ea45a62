package io.cellfleet.simulator.checkout;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.cellfleet.core.cell.execution.SystemCommands;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.ContinuationWithOutcomes;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.PendingReply;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.PendingReplies;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The cell type of carts and products. An order calls several products, may then run a task, and
 * defers its reply until the last handler. Each step appends a word to the order's log, so a step
 * that is applied twice, or with the wrong outcome, remains visible.
 */
public record CheckoutCell(RandomGenerator random) {
  public static final String TYPE = "checkout";

  static final String PLACED = "placed";
  static final String FINISHED = "finished";
  static final String REJECTED = "rejected";
  static final String FAILED = "failed";
  static final String ORDER_PREFIX = "order ";
  static final String RESERVATION_PREFIX = "reservation ";
  static final String TASK_KEY_PREFIX = "key-";

  private static final String COUNTER_KEY = "counter";

  /** The argument is the order's number and then the ids of its products. */
  static CellRequest createOrder(String cartId, long orderNumber, List<String> productIds) {
    return SystemCommands.buildCommand(TYPE, cartId)
        .setMethod("placeOrder")
        .setIdempotencyKey("order" + orderNumber)
        .setArgument(ByteString.copyFromUtf8(orderNumber + " " + String.join(" ", productIds)))
        .build();
  }

  public ExecutionResult execute(CellRequest request, StateSnapshot state) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    if (!request.getCommand()) {
      return new ExecutionResult.Returned(ByteString.EMPTY, Map.of());
    }
    List<String> words = splitWords(request.getArgument().toStringUtf8());
    long orderNumber = Long.parseLong(words.getFirst());
    if (request.hasDelivery()) {
      return reserveProduct(transaction, orderNumber, words.getLast());
    }
    String reply =
        request.hasContinuation()
            ? handleOutcomes(transaction, orderNumber, request.getContinuation().getInput())
            : placeOrder(transaction, request, orderNumber, words.subList(1, words.size()));
    return new ExecutionResult.Returned(
        ByteString.copyFromUtf8(reply), transaction.takeMutations());
  }

  private static String placeOrder(
      Transaction transaction, CellRequest request, long orderNumber, List<String> productIds) {
    appendWord(transaction, ORDER_PREFIX + orderNumber, PLACED);
    long sequence =
        addContinuation(
            transaction,
            "recordReservations",
            orderNumber,
            Optional.of(PendingReplies.describeCommand(request)),
            productIds.size());
    for (int index = 0; index < productIds.size(); index++) {
      Outbox.addMessage(
          transaction,
          OutboxEntry.newBuilder()
              .setType(TYPE)
              .setId(productIds.get(index))
              .setMethod("reserveProduct")
              .setArgument(ByteString.copyFromUtf8(orderNumber + " " + index))
              .setTarget(Continuations.createTarget(sequence, index)));
    }
    return "";
  }

  /** The outcome depends on the product's state, so a second execution would have another one. */
  private static ExecutionResult reserveProduct(
      Transaction transaction, long orderNumber, String index) {
    ByteString stored = transaction.readKey(ByteString.copyFromUtf8(COUNTER_KEY));
    long counter = stored == null ? 1 : Long.parseLong(stored.toStringUtf8()) + 1;
    if ((counter + orderNumber) % 5 == 0) {
      return new ExecutionResult.Rejected(ByteString.copyFromUtf8(REJECTED));
    }
    ByteString result = ByteString.copyFromUtf8(Long.toString(counter));
    transaction.writeKey(ByteString.copyFromUtf8(COUNTER_KEY), result);
    appendWord(transaction, RESERVATION_PREFIX + orderNumber + " " + index, Long.toString(counter));
    return new ExecutionResult.Returned(result, transaction.takeMutations());
  }

  private String handleOutcomes(
      Transaction transaction, long orderNumber, ContinuationWithOutcomes input) {
    String logKey = ORDER_PREFIX + orderNumber;
    input
        .getOutcomesList()
        .forEach(outcome -> appendWord(transaction, logKey, formatOutcome(outcome)));
    Continuation running = input.getContinuation();
    if (!running.getMethod().equals("recordReservations") || orderNumber % 2 == 0) {
      return appendWord(transaction, logKey, FINISHED);
    }
    String taskKey = TASK_KEY_PREFIX + orderNumber + "-" + Long.toHexString(random.nextLong());
    appendWord(transaction, logKey, taskKey);
    long sequence =
        addContinuation(
            transaction,
            "recordPayment",
            orderNumber,
            Optional.of(running.getReply()).filter(_ -> running.hasReply()),
            /* outcomeCount= */ 1);
    Tasks.addTask(
        transaction,
        StoredTask.newBuilder()
            .setMethod("chargeCard")
            .setIdempotencyKey(taskKey)
            .setMaxAttempts(random.nextInt(1, 6))
            .setTimeoutSeconds(random.nextInt(8) == 0 ? 60 : random.nextInt(1, 4))
            .setMaxBackoffSeconds(4)
            .setTarget(Continuations.createTarget(sequence, 0)));
    return "";
  }

  private static long addContinuation(
      Transaction transaction,
      String method,
      long orderNumber,
      Optional<PendingReply> reply,
      int outcomeCount) {
    Continuation.Builder continuation =
        Continuation.newBuilder()
            .setMethod(method)
            .setArgument(ByteString.copyFromUtf8(Long.toString(orderNumber)));
    reply.ifPresent(continuation::setReply);
    return Continuations.addContinuation(
        transaction,
        continuation,
        Collections.nCopies(outcomeCount, StoredOutcome.getDefaultInstance()));
  }

  private static String formatOutcome(StoredOutcome outcome) {
    return switch (outcome.getKindCase()) {
      case RESULT -> outcome.getResult().toStringUtf8();
      case PROBLEM, REJECTION -> REJECTED;
      case FAILURE -> FAILED;
      case KIND_NOT_SET -> "awaited";
    };
  }

  /** Returns the new value. */
  private static String appendWord(Transaction transaction, String key, String word) {
    ByteString previous = transaction.readKey(ByteString.copyFromUtf8(key));
    // A step that repeats for ever would otherwise be found only after the workload's timeout.
    checkState(
        previous == null || !previous.toStringUtf8().endsWith(FINISHED),
        "A step runs on the finished %s",
        key);
    String value = previous == null ? word : previous.toStringUtf8() + " " + word;
    transaction.writeKey(ByteString.copyFromUtf8(key), ByteString.copyFromUtf8(value));
    return value;
  }

  /**
   * Returns the values of all {@code cells} whose keys have {@code prefix}, by the rest of the key.
   */
  static Map<String, String> readValues(Map<CellId, CellState> cells, String prefix) {
    ByteString prefixBytes = ByteString.copyFromUtf8(prefix);
    Map<String, String> values = new TreeMap<>();
    for (CellState state : cells.values()) {
      Streams.stream(state.data().scanFrom(prefixBytes))
          .takeWhile(entry -> entry.getKey().startsWith(prefixBytes))
          .forEach(entry ->
              values.put(
                  entry.getKey().substring(prefixBytes.size()).toStringUtf8(),
                  entry.getValue().toStringUtf8()));
    }
    return values;
  }

  static List<String> splitWords(String text) {
    return Splitter.on(' ').omitEmptyStrings().splitToList(text);
  }
}
