package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cell code that blocks uninterruptibly keeps its worker, and must not get all of them. */
class StuckWorkersTest {
  private static final int MAX_PENDING_COUNT = 2000;

  private static volatile CompletableFuture<Void> unblocked;

  public abstract static class Blocker {
    record Count(int count) {}

    @Query
    public Count block0() {
      unblocked.join();
      return new Count(0);
    }

    @Command
    public void block1() {
      unblocked.join();
    }

    @Command
    public void block2() {
      unblocked.join();
    }

    @Command
    public void block3() {
      unblocked.join();
    }

    @Command
    public void block4() {
      unblocked.join();
    }

    @Command
    public void returnAtOnce() {}
  }

  @Cell("first")
  public static final class First extends Blocker {
    First(CellContext context) {}
  }

  @Cell("second")
  public static final class Second extends Blocker {
    Second(CellContext context) {}
  }

  private final TestHost host =
      new TestHost(
          Application.fromClasses(List.of(First.class, Second.class)),
          new ExecutionLimits(
              Duration.ofSeconds(1),
              Duration.ofSeconds(2),
              Duration.ofMinutes(5),
              256 << 20,
              MAX_PENDING_COUNT));

  @BeforeEach
  void blockCalls() {
    unblocked = new CompletableFuture<>();
  }

  @AfterEach
  void stopHost() {
    unblocked.complete(null);
    host.close();
  }

  @Test
  void refusesOnlyTheBlockedMethodUntilItsWorkersReturn() {
    callConcurrently(MAX_PENDING_COUNT, index -> "first/" + index / 20 + "/block0");

    waitUntilBlocked("first/new/block0");
    assertThat(host.callMethod("first/new/returnAtOnce", "")).isEqualTo("{}");
    host.runOnEventLoop(() -> assertThat(host.executor.isExhausted()).isFalse());

    unblocked.complete(null);
    await().until(() -> host.callMethod("first/new/block0", "").equals("{'count':0}"));
  }

  @Test
  void isExhaustedOnlyWhileNoTypeCanRun() {
    blockType("first");
    assertThat(host.callMethod("second/new/returnAtOnce", "")).isEqualTo("{}");
    host.runOnEventLoop(() -> assertThat(host.executor.isExhausted()).isFalse());

    blockType("second");
    host.runOnEventLoop(() -> assertThat(host.executor.isExhausted()).isTrue());

    unblocked.complete(null);
    await().until(() -> host.callMethod("first/new/returnAtOnce", "").equals("{}"));
    host.runOnEventLoop(() -> assertThat(host.executor.isExhausted()).isFalse());
  }

  private void blockType(String type) {
    callConcurrently(600, index -> type + "/" + index + "/block" + index % 5);
    waitUntilBlocked(type + "/new/returnAtOnce");
  }

  private void callConcurrently(int callCount, IntFunction<String> pathForIndex) {
    IntStream.range(0, callCount)
        .mapToObj(index -> host.submitRequest(pathForIndex.apply(index), ""))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void waitUntilBlocked(String path) {
    await().until(() -> host.callMethod(path, "").startsWith("UNAVAILABLE method_blocked"));
  }
}
