package io.cellfleet.cli.inspection;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.cli.CommandException;
import io.cellfleet.core.base.async.Counters;
import io.cellfleet.core.base.async.Futures;
import io.cellfleet.core.base.async.Pacer;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.base.time.StoreClock;
import io.cellfleet.core.operations.backup.Backup;
import io.cellfleet.core.operations.backup.BackupRequestStore;
import io.cellfleet.core.operations.backup.CopyIdentity;
import io.cellfleet.core.proto.RecordedSchema;
import io.cellfleet.core.proto.RestoreRecord;
import io.cellfleet.core.spi.NodeEnvironment;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Bucket;
import io.cellfleet.core.storage.bucket.BucketProbe;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.bucket.RequestSender;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.lease.LeaseVersion;
import io.cellfleet.core.storage.reader.BucketReader;
import io.cellfleet.core.storage.restore.RestoreRecordStore;
import io.cellfleet.core.storage.schema.SchemaStore;
import io.cellfleet.server.eventloop.NodeEventLoop;
import io.cellfleet.server.s3.AwsSettings;
import io.cellfleet.server.s3.BucketLocation;
import io.cellfleet.server.s3.S3ObjectStore;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets blocking code call the core's asynchronous bucket classes, on an event loop of its own.
 *
 * <p>Invariant: no call waits for ever. The core would retry for ever, so once {@link
 * RetryLimitingStore} fails a request, every pending and later call throws that failure.
 * Thread-safe.
 */
public final class BucketConnection implements AutoCloseable {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Per second. The fleet shares the store's request limits with a backup. */
  private static final int MAX_BACKUP_REQUEST_RATE = 1_000;

  private final BucketLocation location;
  private final NodeEventLoop loop = new NodeEventLoop();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final List<S3ObjectStore> clients = new CopyOnWriteArrayList<>();
  private final ObjectStore store;
  private final TaskScope scope;
  private final BucketReader reader;

  BucketConnection(BucketLocation location, @Nullable URI endpoint, SslContextBuilder tls) {
    this.location = location;
    store = openStore(location, endpoint, AwsSettings.DEFAULT, tls);
    var environment =
        new NodeEnvironment(
            System::nanoTime,
            loop,
            new SecureRandom(),
            store,
            (_, _, _, _) ->
                CompletableFuture.failedFuture(
                    new UnsupportedOperationException("No peer transport")),
            (_, _) ->
                CompletableFuture.failedFuture(
                    new UnsupportedOperationException("No cell executor")),
            failure::completeExceptionally);
    scope = new TaskScope(environment, failure::completeExceptionally);
    reader =
        callOnLoop(
            () -> CompletableFuture.completedFuture(new BucketReader(scope, createBucket())));
  }

  public BucketLocation getLocation() {
    return location;
  }

  /** Opens a client on this connection's event loop, which {@link #close} closes. */
  public ObjectStore openStore(
      BucketLocation bucket, @Nullable URI endpoint, AwsSettings settings, SslContextBuilder tls) {
    var client = new S3ObjectStore(loop.getNettyLoop(), bucket, endpoint, settings, tls);
    clients.add(client);
    return new RetryLimitingStore(client, bucket, Ticker.systemTicker());
  }

  /** Copies this bucket's fleet to {@code target}, which is a result of {@link #openStore}. */
  public Backup.Progress copyFleet(
      ObjectStore target,
      BucketLocation targetLocation,
      long maxBytesPerSecond,
      boolean isIncremental,
      Optional<Instant> time,
      Consumer<Backup.Progress> progressListener) {
    return callOnLoop(() -> {
      var pacer = new Pacer(scope, MAX_BACKUP_REQUEST_RATE);
      var backup =
          new Backup(
              scope,
              createBucket(paceRequests(store, pacer), location),
              createBucket(paceRequests(target, pacer), targetLocation),
              maxBytesPerSecond,
              progressListener);
      return isIncremental ? backup.updateCopy(location.toString(), time) : backup.copyFleet(time);
    });
  }

  private static ObjectStore paceRequests(ObjectStore store, Pacer pacer) {
    return (request, pool, timeout) ->
        pacer.acquireUnits(1).thenCompose(_ -> store.send(request, pool, timeout));
  }

  /** Returns whether no node has ever started on this bucket, and it holds no backup. */
  boolean isUninitialized() {
    return callReader(BucketReader::listShards).isEmpty()
        && !callReader(BucketReader::containsAnyLease);
  }

  public void checkCopyComplete() {
    callOnLoop(() -> new BackupRequestStore(scope, createBucket()).checkCopyComplete());
  }

  CopyIdentity readCopyIdentity() {
    return callBucket(CopyIdentity::readIdentity);
  }

  public RestoreRecord readRestoreRecord() {
    return callBucket((_, bucket) -> new RestoreRecordStore(bucket).readRecord());
  }

  /** Returns whether the bucket has {@code version} of its lease, or a later one. */
  public boolean hasLeaseVersion(LeaseVersion version) {
    return callReader(BucketReader::listIncarnations).contains(version.incarnation())
        && callReader(leases -> leases.readLease(version.incarnation())).getRenewalCount()
            >= version.renewalCount();
  }

  public Optional<RecordedSchema> findSchema() {
    return callBucket((_, bucket) ->
            bucket.find(SchemaStore.KEY, RecordedSchema.parser(), Priority.OWNERSHIP))
        .map(Versioned::value);
  }

  public <T> T callBucket(BiFunction<TaskScope, Bucket, CompletableFuture<T>> operation) {
    return callOnLoop(() -> operation.apply(scope, createBucket()));
  }

  <T> T callReader(Function<BucketReader, CompletableFuture<T>> operation) {
    return callOnLoop(() -> operation.apply(reader));
  }

  /**
   * Runs the check that each node runs at start-up. It leaves the object {@code probes/probeId}.
   */
  void runProbe(String probeId) {
    callOnLoop(() -> new BucketProbe(createBucket(), probeId).checkBucket());
  }

  /** Makes one attempt, which fails after {@code timeout} without progress. */
  StoreResponse attemptRequest(StoreRequest request, Duration timeout) {
    return attemptRequest(store, request, timeout);
  }

  private StoreResponse attemptRequest(ObjectStore store, StoreRequest request, Duration timeout) {
    return callOnLoop(() -> store.send(request, ObjectStore.Pool.GENERAL, timeout));
  }

  /** Repeats {@code request} until its result is definite, which includes a refusal. */
  public StoreResponse sendRequest(StoreRequest request) {
    return sendRequest(store, request);
  }

  /** Like the other overload, for a result of {@link #openStore}. */
  public StoreResponse sendRequest(ObjectStore store, StoreRequest request) {
    while (true) {
      StoreResponse response = attemptRequest(store, request, ATTEMPT_TIMEOUT);
      // S3 denies a batch delete with status 200 and an error for each key.
      if (response.result() instanceof StoreResult.Indeterminate(String reason)
          && reason.contains("AccessDenied")) {
        return new StoreResponse(new StoreResult.Refused(reason), response.dateSeconds());
      }
      if (!RetryLimitingStore.isTransient(response.result())) {
        return response;
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  @Override
  public void close() {
    loop.execute(scope::close);
    clients.forEach(S3ObjectStore::close);
    loop.close();
  }

  private Bucket createBucket() {
    return createBucket(store, location);
  }

  private Bucket createBucket(ObjectStore store, BucketLocation location) {
    ObjectStore refusalIsFailure =
        (request, pool, timeout) ->
            store
                .send(request, pool, timeout)
                .thenApply(response -> {
                  if (response.result() instanceof StoreResult.Refused(String reason)) {
                    throw new CommandException(
                        "%s refused a request: %s (%s)"
                            .formatted(location, reason, RequestSender.describeRequest(request)));
                  }
                  return response;
                });
    return new Bucket(
        scope, refusalIsFailure, new StoreClock(scope), new Counters(), location.toString());
  }

  private <T> T callOnLoop(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = loop.submit(operation);
    try {
      CompletableFuture.anyOf(result, failure).join();
      return result.join();
    } catch (CompletionException wrapper) {
      Throwables.throwIfUnchecked(Futures.unwrapFailure(wrapper));
      throw wrapper;
    }
  }
}
