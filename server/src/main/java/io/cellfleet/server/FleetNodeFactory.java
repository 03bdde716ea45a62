package io.cellfleet.server;

import io.cellfleet.core.FleetNode;
import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.spi.Clock;
import io.cellfleet.core.spi.Heap;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.PeerTransport;
import io.cellfleet.core.spi.memory.MemoryPlan;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.ApplicationExecutor;
import io.cellfleet.executor.ProcessMemory;
import io.cellfleet.executor.ResultBudget;
import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.s3.S3ObjectStore;
import io.cellfleet.server.trace.ProcessMonitor;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the core to an S3 bucket and an application.
 *
 * @param storeFactory creates the bucket's client, and may block
 * @param configForPorts returns the node's settings, given the bound ports
 * @param tokens the fleet ids that the bucket must have
 * @param isWarmedUp whether the node may become ready; called on the event loop
 */
public record FleetNodeFactory(
    Application application,
    MemoryPlan memoryPlan,
    Function<EventLoop, S3ObjectStore> storeFactory,
    Function<BoundPorts, NodeConfig> configForPorts,
    FleetTokens tokens,
    BooleanSupplier isWarmedUp)
    implements NodeServer.NodeFactory {
  private static final Logger LOG = LoggerFactory.getLogger(FleetNodeFactory.class);

  /** The process must exit in time even if the event loop is stuck. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(200);

  /** Creates the factory of a node that does not wait for a warm-up. */
  public FleetNodeFactory(
      Application application,
      MemoryPlan memoryPlan,
      Function<EventLoop, S3ObjectStore> storeFactory,
      Function<BoundPorts, NodeConfig> configForPorts,
      FleetTokens tokens) {
    this(
        application,
        memoryPlan,
        storeFactory,
        configForPorts,
        tokens,
        /* isWarmedUp= */ () -> true);
  }

  /** Creates the factory of a node with the default memory plan, whose tokens have no fleet id. */
  public FleetNodeFactory(
      Application application,
      Function<EventLoop, S3ObjectStore> storeFactory,
      Function<BoundPorts, NodeConfig> configForPorts) {
    this(
        application,
        ProcessMemory.createDefaultPlan(),
        storeFactory,
        configForPorts,
        FleetTokens.NONE);
  }

  public FleetNodeFactory withApplication(Application newApplication) {
    return new FleetNodeFactory(
        newApplication, memoryPlan, storeFactory, configForPorts, tokens, isWarmedUp);
  }

  public FleetNodeFactory withWarmUpCondition(BooleanSupplier condition) {
    return new FleetNodeFactory(
        application, memoryPlan, storeFactory, configForPorts, tokens, condition);
  }

  @Override
  public NodeServer.HostedNode createNode(
      NodeEventLoop loop,
      Clock clock,
      PeerTransport transport,
      ResultBudget resultBudget,
      BoundPorts ports) {
    S3ObjectStore store = storeFactory.apply(loop.getStoreLoop());
    var executor = new ApplicationExecutor(application, loop.getNettyLoop(), resultBudget);
    var environment =
        new NodeEnvironment(
            clock,
            loop,
            new SecureRandom(),
            bindToEventLoop(store, loop),
            transport,
            executor,
            violation -> {
              FatalErrors.escalateIfFatal(violation);
              LOG.error("Invariant violation; the node will rejoin", violation);
            },
            ProcessMonitor.getInstance(),
            new Heap() {
              @Override
              public CompletableFuture<Void> prepareForState(
                  long stateBytes, Future<?> cancellation) {
                return HeapPreallocator.prepareForState(stateBytes, cancellation)
                    .thenRunAsync(() -> {}, loop);
              }

              @Override
              public MemoryPlan getPlan() {
                return memoryPlan;
              }
            });
    var node =
        new FleetNode(
            configForPorts.apply(ports), environment, store.getLocation().toString(), tokens);
    node.setWarmUpCondition(isWarmedUp);
    return new NodeServer.HostedNode(
        node,
        application,
        () -> {
          // First, because the core would take the failures of closed services for its own errors.
          CompletableFuture.runAsync(
                  node::close, task -> NodeEventLoop.runOnLoop(loop.getNettyLoop(), task))
              .completeOnTimeout(null, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
          executor.close();
          store.close();
        });
  }

  /** Returns a view for the event loop of {@code store}, which the store loop owns. */
  private static ObjectStore bindToEventLoop(ObjectStore store, NodeEventLoop loop) {
    if (loop.getStoreLoop().equals(loop.getNettyLoop())) {
      return store;
    }
    return (request, pool, timeout) ->
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(_ -> store.send(request, pool, timeout), loop.getStoreLoop())
            .whenCompleteAsync((_, _) -> {}, loop);
  }
}
