package io.cellfleet.server.peer;

import static io.cellfleet.server.testing.RawHttpClient.ANY_PORT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.eventloop.PauseDetector;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.TestConfigs;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Prints the figures of {@code journal/peer-encryption.md}. One event loop runs both ends of every
 * connection, so each figure is the sum for a caller and a target.
 */
final class PeerTransportBenchmark {
  private static final int LISTENER_COUNT = 50;

  private final NodeEventLoop loop = new NodeEventLoop();
  private final PauseDetector detector = TestConfigs.createPauseDetector(loop);
  private final FakeNode node = new FakeNode();
  private final List<PeerAddress> targets = new ArrayList<>();
  private final List<Function<ByteString, CompletableFuture<PeerResult>>> connections =
      new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    new PeerTransportBenchmark().runPhases();
  }

  private void runPhases() throws Exception {
    ByteString small = ByteString.copyFrom(new byte[200]);
    ByteString large = ByteString.copyFrom(new byte[8 << 20]);
    node.peerAddress = new PeerAddress("i1", "127.0.0.1", 0, small.substring(0, 32));
    long startNanos = System.nanoTime();
    for (int index = 0; index < LISTENER_COUNT; index++) {
      int port =
          PeerServer.listen(
                  loop,
                  detector,
                  TestConfigs.createAdmissionQueue(loop),
                  ANY_PORT,
                  completedFuture(node),
                  new ResultBudget(ProcessMemory.createDefaultPlan()))
              .getPort();
      targets.add(new PeerAddress("i1", "127.0.0.1", port, node.peerAddress.secret()));
    }
    System.out.printf("listen: wallMillis=%d%n", (System.nanoTime() - startNanos) / 1_000_000);
    measurePhase("first 600 connections", () -> openConnections(600, small));
    long heapBytes = measureHeapBytes();
    long residentBytes = readResidentBytes();
    measurePhase("next 1400 connections", () -> openConnections(1400, small));
    System.out.printf(
        "per connection: heapBytes=%d residentBytes=%d%n",
        (measureHeapBytes() - heapBytes) / 1400, (readResidentBytes() - residentBytes) / 1400);
    measurePhase(
        "idle for 2 s", () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2)));
    for (int round = 0; round < 3; round++) {
      measurePhase("20000 calls of 200 bytes", () -> callInSequence(20_000, 600, small));
    }
    for (int round = 0; round < 2; round++) {
      measurePhase("256 MiB", () -> callInSequence(16, 1, large));
    }
  }

  private void openConnections(int count, ByteString request) {
    for (int index = 0; index < count / LISTENER_COUNT; index++) {
      var transport =
          new TcpPeerTransport(loop, detector, new ResultBudget(ProcessMemory.createDefaultPlan()));
      List<CompletableFuture<PeerResult>> results = new ArrayList<>();
      for (PeerAddress target : targets) {
        Function<ByteString, CompletableFuture<PeerResult>> connection =
            bytes ->
                transport.call(
                    target, PeerTransport.Channel.INTERACTIVE, bytes, Duration.ofMinutes(1));
        connections.add(connection);
        results.add(loop.submit(() -> connection.apply(request)));
      }
      results.forEach(result -> checkResult(result.join(), request));
    }
  }

  private void callInSequence(int callCount, int connectionCount, ByteString request) {
    var start = new CompletableFuture<Void>();
    CompletableFuture<Void> last = start;
    for (int index = 0; index < callCount; index++) {
      var connection = connections.get(index % connectionCount);
      last =
          last.thenCompose(_ -> connection.apply(request))
              .thenAccept(result -> checkResult(result, request));
    }
    loop.execute(() -> start.complete(null));
    last.join();
  }

  private void checkResult(PeerResult result, ByteString request) {
    node.peerRequests.clear();
    if (!(result instanceof PeerResult.Answered(ByteString response))
        || !response.asReadOnlyByteBuffer().equals(request.asReadOnlyByteBuffer())) {
      throw new IllegalStateException("Expected an echo, got " + result);
    }
  }

  private void measurePhase(String name, Runnable phase) {
    long loopNanos = readLoopCpuNanos();
    Duration processCpu = readProcessCpu();
    long startNanos = System.nanoTime();
    phase.run();
    System.out.printf(
        "%s: wallMillis=%d loopCpuMillis=%d processCpuMillis=%d%n",
        name,
        (System.nanoTime() - startNanos) / 1_000_000,
        (readLoopCpuNanos() - loopNanos) / 1_000_000,
        readProcessCpu().minus(processCpu).toMillis());
  }

  private long readLoopCpuNanos() {
    return CompletableFuture.supplyAsync(
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop)
        .join();
  }

  private static Duration readProcessCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long readResidentBytes() throws IOException {
    return 4096 * Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]);
  }
}
