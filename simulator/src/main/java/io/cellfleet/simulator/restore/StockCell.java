package io.cellfleet.simulator.restore;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cell type that transfers stock along a route of cells. A client's command takes an amount
 * from the first cell, messages carry it through the others, and the last one adds it. Balances may
 * be negative, and sum to 0 with the amounts in transit.
 *
 * <p>An argument is the amount, which also identifies the transfer, and then the rest of the route.
 */
public final class StockCell {
  public static final String TYPE = "stock";

  private static final ByteString BALANCE_KEY = ByteString.copyFromUtf8("balance");

  /** The greatest keys. Each names a transfer that has started at this cell. */
  private static final ByteString TRANSFER_PREFIX = ByteString.copyFromUtf8("t");

  private StockCell() {}

  static CellRequest createQuery(String cell) {
    return CellRequest.newBuilder().setType(TYPE).setId(cell).setMethod("transfer").build();
  }

  static CellRequest createTransfer(long amount, List<String> route) {
    return createQuery(route.getFirst()).toBuilder()
        .setCommand(true)
        .setArgument(encodeArgument(amount, route.subList(1, route.size())))
        .build();
  }

  public static ExecutionResult execute(CellRequest request, StateSnapshot state) {
    if (!request.getCommand()) {
      return new ExecutionResult.Returned(ByteString.EMPTY, Map.of());
    }
    var transaction = new Transaction(state);
    transaction.allowWrites();
    long amount = parseAmount(request.getArgument());
    List<String> route = splitFields(request.getArgument()).skip(1).toList();
    if (!request.hasDelivery()) {
      transaction.writeKey(TRANSFER_PREFIX.concat(encodeNumber(amount)), ByteString.EMPTY);
      transaction.writeKey(BALANCE_KEY, encodeNumber(readBalance(state) - amount));
    }
    if (route.isEmpty()) {
      transaction.writeKey(BALANCE_KEY, encodeNumber(readBalance(state) + amount));
    } else {
      Outbox.addMessage(
          transaction,
          OutboxEntry.newBuilder()
              .setType(TYPE)
              .setId(route.getFirst())
              .setMethod(request.getMethod())
              .setArgument(encodeArgument(amount, route.subList(1, route.size()))));
    }
    return new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations());
  }

  static long readBalance(StateSnapshot state) {
    ByteString balance = state.get(BALANCE_KEY);
    return balance == null ? 0 : parseAmount(balance);
  }

  /** Returns the amounts of the transfers that have started at the cell. */
  static Stream<Long> streamTransfers(StateSnapshot state) {
    return Streams.stream(state.scanFrom(TRANSFER_PREFIX))
        .map(entry -> parseAmount(entry.getKey().substring(TRANSFER_PREFIX.size())));
  }

  static long parseAmount(ByteString argument) {
    return Long.parseLong(splitFields(argument).findFirst().orElseThrow());
  }

  private static Stream<String> splitFields(ByteString argument) {
    return Splitter.on(' ').omitEmptyStrings().splitToStream(argument.toStringUtf8());
  }

  private static ByteString encodeArgument(long amount, List<String> route) {
    return ByteString.copyFromUtf8(amount + " " + String.join(" ", route));
  }

  private static ByteString encodeNumber(long number) {
    return ByteString.copyFromUtf8(Long.toString(number));
  }
}
