package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.memory.MemoryPool;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultBudgetTest {
  private static final int MEBIBYTE = 1 << 20;

  @Cell("document")
  record Document(CellContext context) {
    record Size(int mebibytes) {}

    record Text(String text) {}

    @Command
    public void addParts(Size size) {
      for (int index = 0; index < size.mebibytes(); index++) {
        openParts().put((long) openParts().size(), "x".repeat(MEBIBYTE));
      }
    }

    @Command
    public Text addPartAndCreateText(Size size) {
      addParts(new Size(1));
      return createText(size);
    }

    @Command
    public Text createTextInCommand(Size size) {
      return createText(size);
    }

    @Query
    public Text createText(Size size) {
      return new Text("x".repeat(size.mebibytes() * MEBIBYTE));
    }

    @Query
    public Size scanParts() {
      return new Size(openParts().scanFirst(100).size());
    }

    @Query
    public Size suppressRefusal() {
      try {
        return scanParts();
      } catch (Throwable _) {
        return new Size(0);
      }
    }

    @Query
    public Size scanSlowly() throws InterruptedException {
      for (long key = 0; openParts().get(key).isPresent(); key++) {
        Thread.sleep(100);
      }
      return new Size(0);
    }

    @Query
    public Size scanAndExhaustHeap() {
      Size size = scanParts();
      if (size.mebibytes() > 0) {
        throw new OutOfMemoryError("injected");
      }
      return size;
    }

    private StoredMap<Long, String> openParts() {
      return context.openMap("parts", Long.class, String.class);
    }
  }

  private static final Application APPLICATION = Application.fromClasses(List.of(Document.class));

  @AutoClose private TestHost host;
  private ResultBudget budget;

  @BeforeEach
  void startHost() {
    startHost(Duration.ofMinutes(1));
  }

  private void startHost(Duration queueTimeout) {
    ExecutionLimits limits = ExecutionLimits.DEFAULT;
    host =
        new TestHost(
            APPLICATION,
            new ExecutionLimits(
                limits.runTimeout(),
                queueTimeout,
                limits.quarantineDuration(),
                limits.maxAllocatedBytes(),
                limits.maxPendingCount()));
    budget = host.budget;
  }

  @Test
  void largeReservationsLeaveRoomForSmallerOnes() {
    assertThat(fillBudget()).hasSize(9);
    assertThat(budget.tryReserve(5L * MEBIBYTE)).isNotNull();
  }

  @Test
  void admitsOneResultAboveTheLimitAtATime() {
    MemoryPool.Reservation first = budget.tryReserve(500L * MEBIBYTE);
    assertThat(budget.tryReserve(500L * MEBIBYTE)).isNull();

    first.close();
    assertThat(budget.tryReserve(500L * MEBIBYTE)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "createText, mebibytes=6",
    "addParts, {'mebibytes':6}",
    "addPartAndCreateText, {'mebibytes':6}",
    "scanParts, ''",
    "suppressRefusal, ''"
  })
  void refusesLargeCallAfterTimeoutWithoutEffectOrQuarantine(String method, String argument) {
    host.close();
    startHost(Duration.ofMillis(700));
    assertThat(host.callMethod("document/1/addParts", "{'mebibytes':6}")).isEqualTo("{}");
    List<MemoryPool.Reservation> reservations = fillBudget();

    assertThat(host.callMethod("document/1/" + method, argument)).startsWith("OVERLOADED");
    assertThat(host.callMethod("document/1/createText", "mebibytes=1")).startsWith("{'text'");

    reservations.forEach(MemoryPool.Reservation::close);
    assertThat(host.callMethod("document/1/scanParts", "")).isEqualTo("{'mebibytes':6}");
    await().until(() -> budget.getReservedBytes() == 0);
  }

  @Test
  void resultOfCommandCountsWithItsCopies() {
    host.close();
    startHost(Duration.ofMillis(700));
    var _ = fillBudget();

    assertThat(host.callMethod("document/1/createText", "mebibytes=2")).startsWith("{'text'");
    assertThat(host.callMethod("document/1/addPartAndCreateText", "{'mebibytes':2}"))
        .startsWith("OVERLOADED");
  }

  @Test
  void largeResultEndsItsBatch() {
    assertThat(
            host.callBatch(
                List.of(
                    host.createRequest("document/1/createTextInCommand", "{'mebibytes':1}"),
                    host.createRequest("document/1/addParts", "{'mebibytes':0}"))))
        .hasSize(1);
  }

  @Test
  void laterCommandOfBatchWritesUpToOneMebibyteOnSmallHeap() {
    var smallBudget = new ResultBudget(32 << 20);
    MemoryMeter meter = MemoryMeter.createForLaterCommand(MemoryState.EMPTY, smallBudget);

    meter.setWrittenBytes(1 << 20);

    assertThatThrownBy(() -> meter.setWrittenBytes(2 << 20))
        .isInstanceOf(InvocationAbortedError.class);
    assertThat(smallBudget.getReservedBytes()).isZero();
  }

  @Test
  void servesConcurrentResultsThatTogetherExceedTheBudget() {
    assertThat(host.callMethod("document/1/addParts", "{'mebibytes':12}")).isEqualTo("{}");
    List<MemoryPool.Reservation> reservations = fillBudget();
    List<CompletableFuture<ExecutionResult>> scans =
        Stream.generate(() -> host.submitRequest("document/1/scanParts", "")).limit(8).toList();
    CompletableFuture<ExecutionResult> command =
        host.submitRequest("document/2/addParts", "{'mebibytes':6}");

    assertThat(host.callMethod("document/1/createText", "mebibytes=1")).startsWith("{'text'");
    assertThat(scans).noneMatch(CompletableFuture::isDone);
    reservations.forEach(MemoryPool.Reservation::close);

    assertThat(scans.stream().map(scan -> TestHost.formatResult(scan.join())))
        .containsOnly("{'mebibytes':12}");
    assertThat(TestHost.formatResult(command.join())).isEqualTo("{}");
    assertThat(host.callMethod("document/2/scanParts", "")).isEqualTo("{'mebibytes':6}");
    await().until(() -> budget.getReservedBytes() == 0);
  }

  @ParameterizedTest
  @CsvSource({"scanSlowly, cell_timeout", "scanAndExhaustHeap, cell_memory_exceeded"})
  void quarantinesScanOnlyIfItFailsWithoutContention(String method, String expectedCode) {
    assertThat(host.callMethod("document/1/addParts", "{'mebibytes':50}")).isEqualTo("{}");
    MemoryPool.Reservation otherScan = budget.forceReserve(MEBIBYTE);

    assertThat(host.callMethod("document/1/" + method, "")).startsWith("OVERLOADED");

    otherScan.close();
    assertThat(host.callMethod("document/1/" + method, "")).contains(expectedCode);
  }

  @Test
  void retainsResultsUntilTheyAreAnsweredOrTheIncarnationEnds() {
    ExecutionResult result = host.submitRequest("document/1/createText", "mebibytes=30").join();
    var response = new CompletableFuture<Void>();
    host.runOnEventLoop(() -> {
      host.executor.retainResult(result, response);
      assertThat(host.executor.tryRetainReplay(30 * MEBIBYTE, new CompletableFuture<>())).isTrue();
      assertThat(host.executor.tryRetainReplay(30 * MEBIBYTE, new CompletableFuture<>())).isFalse();
      response.complete(null);
    });
    await().until(() -> budget.getReservedBytes() == 30L * MEBIBYTE);

    host.runOnEventLoop(host.executor::releaseResults);
    assertThat(budget.getReservedBytes()).isZero();
  }

  private List<MemoryPool.Reservation> fillBudget() {
    // A call releases its reservation just after it has completed.
    await().until(() -> budget.getReservedBytes() == 0);
    return Stream.generate(() -> budget.tryReserve(10L * MEBIBYTE))
        .takeWhile(Objects::nonNull)
        .toList();
  }
}
