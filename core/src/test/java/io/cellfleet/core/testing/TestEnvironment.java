package io.cellfleet.core.testing;

import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.cell.execution.CellErrors;
import io.cellfleet.core.proto.ApplicationSchema;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.CellExecutor;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.PeerResult;
import io.cellfleet.core.storage.bucket.Bucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One node's host services, without peers. One seed gives one execution. */
public final class TestEnvironment {
  /** The result of a method that reads an unconfirmed time. */
  public static final ExecutionResult TIME_UNAVAILABLE =
      new ExecutionResult.Failed(
          CellError.newBuilder()
              .setKind(ErrorKind.UNAVAILABLE)
              .setCode(CellErrors.TIME_UNAVAILABLE_CODE)
              .build());

  public final ManualEventLoop loop = new ManualEventLoop();
  public final StoreClock storeClock;
  public final List<Throwable> invariantViolations = new ArrayList<>();
  public final RandomGenerator random;
  public final InMemoryStore store;
  public final NodeEnvironment services;
  public final TaskScope scope;
  public CellRequest lastExecutedRequest;

  /** Whether the nodes that are created from now on keep a new bucket in format 1. */
  public boolean postponesFinalization;

  /** The thresholds of the nodes that are created from now on. */
  public Tuning tuning = Tuning.DEFAULT;

  public Function<CellRequest, ExecutionResult> cellMethod = TestEnvironment::storeArgument;

  public TestEnvironment(long seed) {
    random = new SplittableRandom(seed);
    store = new InMemoryStore(loop, random);
    services =
        createServices(
            new Clock() {
              @Override
              public long readNanos() {
                return loop.readNanos();
              }

              // Agrees with the Date of the store, as a node requires.
              @Override
              public long readWallMillis() {
                return loop.readWallMillis() + InMemoryStore.INITIAL_DATE_SECONDS * 1_000;
              }
            });
    scope = new TaskScope(createServices(loop), invariantViolations::add);
    storeClock = new StoreClock(scope);
  }

  private NodeEnvironment createServices(Clock clock) {
    return new NodeEnvironment(
        clock,
        loop,
        random,
        store,
        (_, _, _, _) -> loop.compute(PeerResult.Gone::new),
        (request, _) -> {
          lastExecutedRequest = request;
          return loop.compute(() -> cellMethod.apply(request));
        },
        invariantViolations::add);
  }

  /** Starts a node that runs its cells on {@code executor}, and runs the loop until it serves. */
  public FleetNode startNode(long memoryLimitBytes, CellExecutor executor) {
    var node =
        new FleetNode(
            createConfig("node", memoryLimitBytes, "v1", postponesFinalization, tuning),
            new NodeEnvironment(
                services.clock(),
                services.scheduler(),
                services.random(),
                services.store(),
                services.transport(),
                executor,
                services.invariantViolationHandler()));
    scope.spawn(node.start());
    loop.runFor(Duration.ofSeconds(5));
    return node;
  }

  public static NodeConfig createConfig(String... cellTypes) {
    return createConfig("node", 1L << 30, cellTypes);
  }

  public static NodeConfig createConfig(String nodeId, long memoryLimitBytes, String... cellTypes) {
    return createConfig(
        nodeId,
        memoryLimitBytes,
        "v1",
        /* postponesFinalization= */ false,
        Tuning.DEFAULT,
        cellTypes);
  }

  static NodeConfig createConfig(
      String nodeId,
      long memoryLimitBytes,
      String appVersion,
      boolean postponesFinalization,
      Tuning tuning,
      String... cellTypes) {
    ApplicationSchema.Builder schema = ApplicationSchema.newBuilder();
    List.of(cellTypes).forEach(name -> schema.addMembersBuilder().setPath(name));
    return new NodeConfig(
        nodeId,
        "localhost",
        1,
        "",
        appVersion,
        schema.build(),
        "",
        memoryLimitBytes,
        Duration.ofMillis(2),
        tuning,
        postponesFinalization);
  }

  /** The default cell method: it stores its argument and returns it. */
  public static ExecutionResult.Returned storeArgument(CellRequest request) {
    return new ExecutionResult.Returned(
        request.getArgument(),
        Map.of(request.getMethodBytes(), Optional.of(request.getArgument())));
  }

  /** Returns a client of the store with its own request scheduler, as each node has. */
  public Bucket createBucket() {
    return new Bucket(scope, store, storeClock, new Counters());
  }
}
