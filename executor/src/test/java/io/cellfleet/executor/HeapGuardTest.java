package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs one call on a small heap, without a watchdog. If the JVM itself has to refuse an allocation,
 * it could as well have refused one of the node's.
 */
class HeapGuardTest {
  private static final String GUARD_MESSAGE = "the node's heap is nearly full";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"retainSmallArrays", "retainLargeArrays", "catchHeapError", "wrapHeapError"})
  void stopsCallBeforeTheHeapIsFull(String method) throws Exception {
    assertThat(runMethod(method)).contains("cell_memory_exceeded", GUARD_MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"decodeLists", "decodeMaps"})
  void stopsDecodingBeforeTheHeapIsFull(String method) throws Exception {
    assertThat(runMethod(method)).contains("cell_memory_exceeded", GUARD_MESSAGE);
  }

  @Test
  void garbageFailsNoCall() throws Exception {
    assertThat(runMethod("discardArrays")).isEqualTo("{'count':10000}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"discardArraysAndReadState", "readStateAndAllocateArray"})
  void blamesNoCallForMemoryThatOthersRetain(String method) throws Exception {
    assertThat(runMethod(method)).startsWith("OVERLOADED");
  }

  @Test
  void discardsResultOfCallThatCaughtTheErrorOfTheJvm() throws Exception {
    assertThat(runMethod("catchRefusedAllocation")).startsWith("OVERLOADED");
  }

  @Test
  void discardsResultOfCallWhoseErrorTheJdkCaught() throws Exception {
    assertThat(runMethod("catchRefusedAllocationInFuture")).contains("cell_memory_exceeded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ignoreFailedFuture", "ignoreFailedTask", "ignoreFailedCallOfTheJdk"})
  void discardsResultOfCallWhoseErrorStaysInAFuture(String method) throws Exception {
    assertThat(runMethod(method)).startsWith("OVERLOADED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"returnFromFinally", "returnFromFinallyAfterCatch"})
  void discardsResultThatAFinallyBlockReturnsAfterTheError(String method) throws Exception {
    assertThat(runMethod(method)).contains("cell_memory_exceeded");
  }

  @Test
  void keepsFallbackForAnotherExceptionInAFuture() throws Exception {
    assertThat(runMethod("recoverFromExceptionInFuture")).isEqualTo("{'count':-1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"allocateHugeArray", "retainWithinJdk"})
  void blamesCallWhoseOwnAllocationTheJvmRefuses(String method) throws Exception {
    assertThat(runMethod(method)).contains("cell_memory_exceeded");
  }

  @Test
  void startsNoCallOnAFullHeapWhileLargeResultsAreInProgress() throws Exception {
    assertThat(runMethod("countNothing")).startsWith("OVERLOADED");
  }

  @Test
  void startsNoCallOnAFullHeapBesideOtherCallsOfItsMethod() throws Exception {
    assertThat(ChildJvm.runMain(HeapGuardTest.class, directory, "countNothing", "concurrent"))
        .startsWith("OVERLOADED");
  }

  @Test
  @ExpectedToFail(
      value = "KI-24: The JDK's code has no checks",
      withExceptions = AssertionError.class)
  void stopsLoopWithinTheJdkBeforeTheHeapIsFull() throws Exception {
    assertThat(runMethod("retainWithinJdk")).contains(GUARD_MESSAGE);
  }

  private String runMethod(String method) throws Exception {
    return ChildJvm.runMain(HeapGuardTest.class, directory, method);
  }

  static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Path jar = TestJars.createJar(directory, HeapFillingCell.class.getName());
    var runner = new TransactionRunner(Application.load(List.of(jar)), (_, _) -> {});
    CellRequest request = CellRequest.newBuilder().setType("heap").setMethod(arguments[1]).build();
    var budget = new ResultBudget(ProcessMemory.createDefaultPlan());
    boolean hasConcurrentCalls = arguments.length > 2;
    List<byte[]> residentState = new ArrayList<>();
    if (request.getMethod().equals("countNothing")) {
      var _ = budget.forceReserve(hasConcurrentCalls ? 0 : 1 << 20);
      fillHeap(residentState);
    }
    var state =
        new StateSnapshot() {
          @Override
          public ByteString get(ByteString key) {
            if (request.getMethod().startsWith("decode")) {
              return request.getMethod().equals("decodeLists")
                  ? createRows("lists", "[" + "'a',".repeat(12) + "'a']")
                  : createRows("maps", "{'a':'a','b':'a','c':'a','d':'a','e':'a','f':'a'}");
            }
            if (residentState.isEmpty()) {
              fillHeap(residentState);
            }
            return null;
          }

          @Override
          public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
            return Collections.emptyIterator();
          }

          @Override
          public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
            return Collections.emptyIterator();
          }
        };
    var meter = new MemoryMeter(state, budget);
    meter.setHasConcurrentCalls(hasConcurrentCalls);
    var call = new FutureTask<>(() -> runner.runMeteredTransaction(request, meter));
    new WorkerThread(call).start();
    ExecutionResult result = call.get();
    residentState.clear();
    ChildJvm.writeResult(directory, TestHost.formatResult(result));
  }

  /** Returns a rope of 400,000 rows that shares its parts, with 20 MB of JSON. */
  private static ByteString createRows(String member, String row) {
    ByteString part = ByteString.copyFromUtf8((row + ",").replace('\'', '"').repeat(1000));
    return ByteString.copyFromUtf8("{\"" + member + "\":[")
        .concat(ByteString.copyFrom(Collections.nCopies(400, part)))
        .concat(ByteString.copyFromUtf8(row.replace('\'', '"') + "]}"));
  }

  /** Retains seven eighths of the heap, which leaves less than the reserve. */
  private static void fillHeap(List<byte[]> arrays) {
    Stream.generate(() -> new byte[(4 << 20) - 64]).limit(56).forEach(arrays::add);
  }
}
