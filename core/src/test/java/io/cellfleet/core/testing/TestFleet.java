package io.cellfleet.core.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.CommandSequence;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.Heap;
import io.cellfleet.core.spi.JvmMonitor;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.PeerAddress;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.spi.Scheduler;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.TaskExecutor;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.state.PageMisses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Nodes that share the event loop and the bucket of a {@link TestEnvironment}, in virtual time. */
public final class TestFleet {
  /** A node with replaceable connections. */
  public final class TestNode {
    public final FleetNode node;

    /** The error of the {@code Date} that this node's store endpoint sends. */
    public long dateOffsetSeconds;

    /** The error of this node's wall clock. */
    public long wallOffsetSeconds;

    /** The speed of this node's monotonic clock and timers. Set it before {@link #start}. */
    public double clockRate = 1;

    public ObjectStore store = environment.store;
    public Heap heap = Heap.NONE;

    /** Sends a call of this node. A test replaces it to delay or lose calls. */
    public BiFunction<PeerAddress, PeerRequest, CompletableFuture<PeerResult>> transport =
        TestFleet.this::deliverCall;

    private final TaskScope process =
        new TaskScope(environment.services, environment.invariantViolations::add);

    private TestNode(String nodeId, long memoryLimitBytes) {
      var clock =
          new Clock() {
            @Override
            public long readNanos() {
              return (long) (environment.loop.readNanos() * clockRate);
            }

            @Override
            public long readWallMillis() {
              return environment.loop.readWallMillis()
                  + (InMemoryStore.INITIAL_DATE_SECONDS + wallOffsetSeconds) * 1_000;
            }
          };
      var scheduler =
          new Scheduler() {
            @Override
            public Timer schedule(Duration delay, Runnable task) {
              return process.schedule(
                  Duration.ofNanos((long) Math.ceil(delay.toNanos() / clockRate)), task);
            }

            @Override
            public <T> CompletableFuture<T> compute(Supplier<T> work) {
              return process.compute(work);
            }
          };
      node =
          new FleetNode(
              TestEnvironment.createConfig(
                  nodeId,
                  memoryLimitBytes,
                  appVersion,
                  environment.postponesFinalization,
                  environment.tuning),
              new NodeEnvironment(
                  clock,
                  scheduler,
                  environment.random,
                  (request, pool, timeout) ->
                      process
                          .bind(() -> store.send(request, pool, timeout))
                          .thenApply(response ->
                              new StoreResponse(
                                  response.result(), response.dateSeconds() + dateOffsetSeconds)),
                  (target, _, request, timeout) ->
                      process.bind(() ->
                          environment.scope.limitWait(
                              transport.apply(
                                  target,
                                  Frames.parsePayload("request", request, PeerRequest.parser())),
                              timeout,
                              new PeerResult.Indeterminate("timeout"))),
                  createExecutor(taskExecutor),
                  environment.invariantViolations::add,
                  JvmMonitor.NONE,
                  (stateBytes, cancellation) -> heap.prepareForState(stateBytes, cancellation)));
    }

    private CellExecutor createExecutor(TaskExecutor tasks) {
      return new CellExecutor() {
        @Override
        public CompletableFuture<ExecutionResult> execute(
            CellRequest request, StateSnapshot state) {
          return process.compute(
              () -> PageMisses.runChecked(state, view -> cellMethod.apply(request, view)));
        }

        @Override
        public CompletableFuture<ExecutionResult> executeCommands(CommandSequence sequence) {
          return batchesCommands
              ? process.compute(() -> runBatch(sequence))
              : CellExecutor.super.executeCommands(sequence);
        }

        @Override
        public TaskExecutor getTaskExecutor() {
          return tasks;
        }
      };
    }

    public TestNode start() {
      return startFor(Duration.ofSeconds(5));
    }

    /** Starts the node, and runs the fleet for {@code duration}. */
    public TestNode startFor(Duration duration) {
      nodes.add(this);
      environment.scope.spawn(node.start());
      environment.loop.runFor(duration);
      return this;
    }

    public void stop() {
      environment.loop.awaitResult(node.stop());
      kill();
    }

    public void kill() {
      process.close();
      nodes.remove(this);
    }

    /** Makes each store request that {@code filter} accepts wait for {@code delay} first. */
    public void delayStoreRequests(Duration delay, Predicate<StoreRequest> filter) {
      store =
          (request, pool, timeout) ->
              filter.test(request)
                  ? environment
                      .scope
                      .sleep(delay)
                      .thenCompose(_ -> environment.store.send(request, pool, timeout))
                  : environment.store.send(request, pool, timeout);
    }

    public long getCounter(String name) {
      return node.getReport().counters().get(name);
    }

    public String getIncarnation() {
      return node.getPeerAddress().orElseThrow().incarnation();
    }

    public CellResponse sendRequest(CellRequest.Builder request) {
      return environment.loop.awaitResult(node.handleClientRequest(request.build()));
    }
  }

  public final TestEnvironment environment = new TestEnvironment(1);

  public BiFunction<CellRequest, StateSnapshot, ExecutionResult> cellMethod =
      (request, _) ->
          request.getCommand()
              ? TestEnvironment.storeArgument(request)
              : new ExecutionResult.Returned(ByteString.EMPTY, Map.of());

  /** Whether a cell's waiting commands run speculatively, as in the real executor. */
  public boolean batchesCommands;

  /** The application version of the nodes that are created next. */
  public String appVersion = "v1";

  /** Runs the tasks of the nodes that are created next. */
  public TaskExecutor taskExecutor = TaskExecutor.NONE;

  private final List<TestNode> nodes = new ArrayList<>();

  public static CellRequest.Builder buildCommand(String id) {
    return buildQuery(id).setCommand(true);
  }

  public static CellRequest.Builder buildQuery(String id) {
    return CellRequest.newBuilder().setType("type").setId(id).setMethod("method");
  }

  /** A cell method that overwrites one value with as many bytes as its argument says. */
  public static ExecutionResult writeZeros(CellRequest request, StateSnapshot state) {
    return new ExecutionResult.Returned(
        ByteString.EMPTY,
        request.getCommand()
            ? Map.of(
                request.getMethodBytes(),
                Optional.of(
                    ByteString.copyFrom(
                        new byte[Integer.parseInt(request.getArgument().toStringUtf8())])))
            : Map.of());
  }

  /** Returns a command for {@link #writeZeros}. */
  public static CellRequest.Builder buildWrite(String id, int byteCount) {
    return buildCommand(id).setArgument(ByteString.copyFromUtf8(Integer.toString(byteCount)));
  }

  public TestNode createNode(String nodeId, long memoryLimitBytes) {
    return new TestNode(nodeId, memoryLimitBytes);
  }

  public TestNode startNode(String nodeId) {
    return createNode(nodeId, 1L << 30).start();
  }

  public void runSeconds(long seconds) {
    environment.loop.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns the id of a cell that the node {@code nodeId} owns, as {@code entry} finds it. */
  public String findCellOwnedBy(String nodeId, TestNode entry) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "cell" + index)
        .filter(id -> entry.sendRequest(buildQuery(id)).getReply().getOwnerNodeId().equals(nodeId))
        .findFirst()
        .orElseThrow();
  }

  private ExecutionResult runBatch(CommandSequence sequence) {
    for (CellRequest command : sequence.getCommands()) {
      if (!sequence.trySkipCommand()
          && !sequence.finishCommand(
              PageMisses.runChecked(
                  sequence.getState(), view -> cellMethod.apply(command, view)))) {
        break;
      }
    }
    return CommandSequence.SKIPPED;
  }

  /** The default {@link TestNode#transport}. */
  public CompletableFuture<PeerResult> deliverCall(PeerAddress target, PeerRequest request) {
    return environment
        .scope
        .sleep(Duration.ofMillis(1))
        .thenCompose(_ ->
            nodes.stream()
                .filter(peer -> peer.node.getPeerAddress().equals(Optional.of(target)))
                .findFirst()
                .map(peer ->
                    peer.node
                        .handlePeerRequest(request.toByteString(), 0)
                        .thenCompose(response ->
                            environment.loop.<PeerResult>compute(
                                () -> new PeerResult.Answered(response))))
                .orElse(completedFuture(new PeerResult.Gone())));
  }
}
