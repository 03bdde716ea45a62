package io.cellfleet.core.shard.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls cells of 10 MiB on a node that has no memory for one of them, in virtual time. */
class PagedCellTest {
  private static final long MEMORY_LIMIT_BYTES = 8 << 20;
  private static final int ENTRY_COUNT = 1_280;
  private static final int VALUE_BYTES = 8 << 10;
  private static final int PAGE_BYTES = 64 << 10;
  private static final String CELL = "large";

  private final TestFleet fleet = new TestFleet();
  private TestNode node;
  private long readBytes;

  @BeforeEach
  void storeLargeCell() {
    fleet.cellMethod = PagedCellTest::runMethod;
    node = fleet.startNode("a");
    fleet.runSeconds(15);
    assertThat(call("fill", 0)).isEqualTo("0");
    fleet.runSeconds(5);
    restartNode();
    fleet.environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.GetRange read && read.key().startsWith("layers/")) {
            readBytes += read.length();
          }
          return fleet.environment.store.applyRequest(request);
        };
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void smallWriteReadsOnlyTheFirstPageAndItsOwn() {
    assertThat(call("increment", 700)).isEqualTo("1");

    assertThat(readBytes).isBetween(1L, 5L * PAGE_BYTES / 2);
  }

  @Test
  void scanSeesEveryEntryAndEarlierWrites() {
    assertThat(call("remove", 700)).isEqualTo("0");

    assertThat(call("count", 0)).isEqualTo(Integer.toString(ENTRY_COUNT - 1));
  }

  @Test
  void sizeLimitCountsPagesThatAreNotResident() {
    node.stop();
    node = fleet.startNode("a");
    assertThat(call("fill", ENTRY_COUNT)).isEqualTo("0");
    assertThat(call("fill", 2 * ENTRY_COUNT)).isEqualTo("0");
    fleet.runSeconds(5);
    restartNode();
    readBytes = 0;

    assertThat(call("fill", 3 * ENTRY_COUNT)).isEqualTo("cell_too_large");
    assertThat(readBytes).isLessThan(10L * PAGE_BYTES);
  }

  @Test
  void queryThatLoadsAPageDoesNotRevealAnUncommittedDeletion() {
    assertThat(call("read", 0)).isEqualTo("0");
    node.delayStoreRequests(
        Duration.ofMillis(1_500),
        request ->
            request instanceof StoreRequest.Create || request instanceof StoreRequest.Replace);
    CompletableFuture<String> deletion = startCall("delete", 0);
    fleet.environment.loop.runFor(Duration.ofMillis(10));

    CellResponse response = node.sendRequest(buildRequest("read", 700));

    assertThat(response.getReply().getVersion()).isEqualTo(1);
    assertThat(response.getReply().getBody().toStringUtf8()).isEqualTo("0");
    assertThat(fleet.environment.loop.awaitResult(deletion)).isEqualTo("0");
    assertThat(call("read", 700)).isEqualTo("absent");
  }

  @Test
  void concurrentCallsSeeEveryAcknowledgedWriteThroughEvictionsAndAHandoff() {
    var random = new SplittableRandom(1);
    int[] acknowledged = new int[ENTRY_COUNT];
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int step = 0; step < 700; step++) {
      int index = random.nextInt(ENTRY_COUNT / 8) * 8;
      int minimum = acknowledged[index];
      calls.add(
          random.nextBoolean()
              ? startCall("increment", index)
                  .thenAccept(value -> assertThat(value).isEqualTo("" + ++acknowledged[index]))
              : startCall("read", index)
                  .thenAccept(value ->
                      assertThat(Integer.parseInt(value)).isGreaterThanOrEqualTo(minimum)));
      fleet.environment.loop.runFor(Duration.ofMillis(random.nextInt(200)));
    }
    fleet.environment.loop.awaitResult(Futures.runAll(calls, call -> call));
    assertThat(node.getCounter("cells_evicted")).isPositive();

    TestNode successor = fleet.createNode("b", MEMORY_LIMIT_BYTES).start();
    node.stop();
    node = successor;

    for (int index = 0; index < ENTRY_COUNT; index += 8) {
      assertThat(call("read", index)).isEqualTo(Integer.toString(acknowledged[index]));
    }
  }

  @Test
  void handoffCarriesTheResidentPages() {
    assertThat(call("increment", 700)).isEqualTo("1");
    TestNode successor = fleet.createNode("b", MEMORY_LIMIT_BYTES).start();
    node.stop();
    node = successor;

    assertThat(call("increment", 700)).isEqualTo("2");
    assertThat(node.getCounter("pages_loaded")).isZero();
    assertThat(call("count", 0)).isEqualTo(Integer.toString(ENTRY_COUNT));
  }

  @Test
  void targetSeesWriteToAPageThatTheSourceLoadedAfterItSentTheCell() {
    assertThat(call("increment", 700)).isEqualTo("1");
    TestNode source = node;
    List<CompletableFuture<String>> writes = new ArrayList<>();
    source.transport =
        (target, request) -> {
          if (request.getHandoffChunk().getCellsCount() == 0 || !writes.isEmpty()) {
            return fleet.deliverCall(target, request);
          }
          writes.add(startCall("increment", 300));
          return writes.getFirst().thenCompose(_ -> fleet.deliverCall(target, request));
        };
    TestNode successor = fleet.createNode("b", MEMORY_LIMIT_BYTES).start();
    source.stop();
    node = successor;

    assertThat(writes).singleElement().extracting(CompletableFuture::resultNow).isEqualTo("1");
    assertThat(call("increment", 300)).isEqualTo("2");
    assertThat(call("increment", 700)).isEqualTo("2");
  }

  /** The owner loses the store after its date check, and its read of a page then finds no layer. */
  @Test
  void reportsNoMissingLayerWithoutOwnershipCheckAfterItsRead() {
    assertThat(call("read", 0)).isEqualTo("0");
    fleet.cellMethod =
        (request, state) -> {
          if (request.getDateUnconfirmed()) {
            return new ExecutionResult.Failed(
                CellError.newBuilder()
                    .setKind(ErrorKind.UNAVAILABLE)
                    .setCode(CellErrors.TIME_UNAVAILABLE_CODE)
                    .build());
          }
          fleet.environment.store.objects.subMap("layers/", "layers0").clear();
          node.delayStoreRequests(
              Duration.ofHours(1),
              sent ->
                  !(sent instanceof StoreRequest.GetRange read
                      && read.key().startsWith("layers/")));
          return runMethod(request, state);
        };

    assertThat(call("read", 700)).endsWith("_unavailable");
  }

  private void restartNode() {
    node.stop();
    node = fleet.createNode("a", MEMORY_LIMIT_BYTES).start();
    fleet.runSeconds(10);
  }

  private String call(String method, int index) {
    return fleet.environment.loop.awaitResult(startCall(method, index));
  }

  /** Returns the result, or the error's code. */
  private CompletableFuture<String> startCall(String method, int index) {
    return node.node
        .handleClientRequest(buildRequest(method, index).build())
        .thenApply(response ->
            response.hasReply()
                ? response.getReply().getBody().toStringUtf8()
                : response.getError().getCode());
  }

  private static CellRequest.Builder buildRequest(String method, int index) {
    return TestFleet.buildQuery(CELL)
        .setMethod(method)
        .setCommand(!List.of("read", "count").contains(method))
        .setArgument(ByteString.copyFromUtf8(Integer.toString(index)));
  }

  private static ExecutionResult runMethod(CellRequest request, StateSnapshot state) {
    int index = Integer.parseInt(request.getArgument().toStringUtf8());
    var transaction = new Transaction(state);
    transaction.allowWrites();
    String result = "0";
    switch (request.getMethod()) {
      case "fill" ->
          IntStream.range(index, index + ENTRY_COUNT)
              .forEach(next -> transaction.writeKey(encodeKey(next), encodeValue(0)));
      case "increment" -> {
        int value = Integer.parseInt(readValue(transaction, index)) + 1;
        transaction.writeKey(encodeKey(index), encodeValue(value));
        result = Integer.toString(value);
      }
      case "remove" -> transaction.deleteKey(encodeKey(index));
      case "delete" -> transaction.deleteCell();
      case "count" -> result = Integer.toString(Iterators.size(transaction.scanFrom(encodeKey(0))));
      default -> result = readValue(transaction, index);
    }
    return new ExecutionResult.Returned(
        ByteString.copyFromUtf8(result), transaction.takeMutations());
  }

  private static String readValue(Transaction transaction, int index) {
    ByteString value = transaction.readKey(encodeKey(index));
    return value == null ? "absent" : value.toStringUtf8().strip();
  }

  private static ByteString encodeKey(int index) {
    return ByteString.copyFromUtf8("key%05d".formatted(index));
  }

  private static ByteString encodeValue(int value) {
    return ByteString.copyFromUtf8(value + " ".repeat(VALUE_BYTES));
  }
}
