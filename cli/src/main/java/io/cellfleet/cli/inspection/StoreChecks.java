package io.cellfleet.cli.inspection;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import io.cellfleet.cli.inspection.CheckResult.Status;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.BucketProbe;
import io.cellfleet.core.storage.bucket.Frames;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Checks that the store grants and does what a fleet relies on.
 *
 * <p>Invariant: it writes only under {@code probes/}, and deletes what it wrote if it is permitted
 * to. Confined to the calling thread.
 */
final class StoreChecks {
  private static final ByteString BODY = ByteString.copyFromUtf8("0123456789".repeat(100));
  private static final int ROUND_COUNT = 10;
  private static final long MAX_CLOCK_OFFSET_SECONDS = 5;

  /** A page may have fewer keys than requested, or none. */
  private static final int MAX_PAGE_COUNT = 100;

  /** A node's greatest backlog, which its recovery writes as one object. */
  private static final int LARGE_OBJECT_MEBIBYTES = 96;

  private static final int MAX_LARGE_OBJECT_ATTEMPTS = 5;

  /** A gateway may buffer the whole body before it forwards any. */
  private static final Duration LARGE_OBJECT_TIMEOUT = Duration.ofSeconds(30);

  /** A node's first attempt to renew its lease times out after twice this. */
  private static final long MAX_MEDIAN_LATENCY_MILLIS = 500;

  private final BucketConnection connection;
  private final Consumer<CheckResult> resultHandler;
  private final String probeId = "doctor-" + UUID.randomUUID();
  private final String raceKey = "probes/" + probeId;
  private final String key = raceKey + "-data";
  private final String largeKey = raceKey + "-large";
  private final String absentKey = raceKey + "-absent";
  private final List<Long> putMillis = new ArrayList<>();
  private final List<Long> getMillis = new ArrayList<>();

  StoreChecks(BucketConnection connection, Consumer<CheckResult> resultHandler) {
    this.connection = connection;
    this.resultHandler = resultHandler;
  }

  /** Returns whether the permissions suffice to read stored data. */
  boolean runChecks() {
    StoreResponse listing = connection.sendRequest(new StoreRequest.ListKeys(key, ""));
    Stopwatch sinceListing = Stopwatch.createStarted();
    if (listing.result() instanceof StoreResult.Refused(String reason)
        && !reason.contains("AccessDenied")) {
      throw new CommandException(
          "cannot access %s; check --bucket, --endpoint, AWS_REGION and the AWS credentials: %s"
              .formatted(connection.getLocation(), reason));
    }
    boolean canList = checkPermission("s3:ListBucket", listing.result());
    boolean canPut =
        checkPermission("s3:PutObject", sendRequest(new StoreRequest.Create(key, BODY)));
    boolean canGet = checkPermission("s3:GetObject", sendRequest(new StoreRequest.Get(key)));
    if (canList && canPut && canGet) {
      checkConditionalWrites();
      checkRangedGet();
      checkListing();
      checkReadAfterWrite();
      checkLargeObject();
      checkReplacementOfAbsentKey();
    } else {
      reportResult("semantics", Status.SKIPPED, "a permission is missing");
    }
    if (checkPermission(
            "s3:DeleteObject",
            sendRequest(new StoreRequest.Delete(List.of(key, raceKey, largeKey, absentKey))))
        && canList
        && canGet) {
      StoreResult result = sendRequest(new StoreRequest.Get(key));
      checkExpectation(
          "read after delete",
          result instanceof StoreResult.NotFound,
          "a GET of a deleted key returns 404 NoSuchKey");
    }
    checkDate(listing.dateSeconds(), sinceListing);
    return canList && canGet;
  }

  private boolean checkPermission(String action, StoreResult result) {
    if (result instanceof StoreResult.Refused(String reason)) {
      reportResult(action, Status.FAILED, reason);
      return false;
    }
    reportResult(action, Status.OK, "granted");
    return true;
  }

  private void checkConditionalWrites() {
    try {
      connection.runProbe(probeId);
      reportResult(
          "conditional writes",
          Status.OK,
          "concurrent PUTs with If-None-Match or If-Match have one winner");
    } catch (BucketProbe.UnusableBucketException failure) {
      reportResult("conditional writes", Status.FAILED, ErrorReporter.describeFailure(failure));
    }
  }

  /**
   * MinIO does not reveal its release to an S3 client. A release that creates the key also ignores
   * conditions without read quorum, which no client can provoke. That needs several drives, so a
   * MinIO with one drive is usable, and the result is a warning.
   */
  private void checkReplacementOfAbsentKey() {
    sendRequest(new StoreRequest.Replace(absentKey, BODY, "\"%s\"".formatted("0".repeat(32))));
    if (sendRequest(new StoreRequest.Get(absentKey)) instanceof StoreResult.Found) {
      reportResult(
          "store release",
          Status.WARNING,
          "a PUT with If-Match created an absent key, as MinIO does before RELEASE.2025-09-07. With several drives, such a MinIO can lose writes; see docs/deployment.md#minio for the minimum release");
    }
  }

  private void checkRangedGet() {
    checkExpectation(
        "ranged GET",
        hasBody(sendRequest(new StoreRequest.GetRange(key, 13, 25)), BODY.substring(13, 38)),
        "a ranged GET returns the requested bytes");
  }

  private void checkListing() {
    checkExpectation(
        "list after write",
        listKeys("").equals(List.of(raceKey, key)) && listKeys(raceKey).equals(List.of(key)),
        "LIST returns new keys at once, in order, and honors start-after");
  }

  private List<String> listKeys(String startAfter) {
    List<String> keys = new ArrayList<>();
    var request = new StoreRequest.ListKeys(raceKey, startAfter);
    for (int pageCount = 0;
        pageCount < MAX_PAGE_COUNT && sendRequest(request) instanceof StoreResult.Listed page;
        pageCount++) {
      keys.addAll(page.keys());
      if (!page.isTruncated()) {
        return keys;
      }
      request = request.continueAfter(page);
    }
    return List.of();
  }

  /** Nodes retry a refused upload for ever, so a gateway's body limit would block a recovery. */
  private void checkLargeObject() {
    var request =
        new StoreRequest.Create(
            largeKey,
            ByteString.copyFrom(
                Collections.nCopies(
                    LARGE_OBJECT_MEBIBYTES, ByteString.copyFrom(new byte[1 << 20]))));
    String expectation = "a PUT of %d MiB is accepted".formatted(LARGE_OBJECT_MEBIBYTES);
    for (int attempt = 1; ; attempt++) {
      String problem =
          switch (connection.attemptRequest(request, LARGE_OBJECT_TIMEOUT).result()) {
            case StoreResult.Indeterminate(String reason) -> reason;
            case StoreResult.Refused(String reason) -> reason;
            case StoreResult.Throttled _ -> "the store throttles it";
            default -> "";
          };
      if (problem.isEmpty() || attempt == MAX_LARGE_OBJECT_ATTEMPTS) {
        checkExpectation(
            "large object",
            problem.isEmpty(),
            problem.isEmpty()
                ? expectation
                : "%s; remove any gateway's limit on request bodies: %s"
                    .formatted(expectation, problem));
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200).multipliedBy(attempt));
    }
  }

  /** Overwrites and reads one object, and reports the latency of those requests. */
  private void checkReadAfterWrite() {
    StoreResult read = sendRequest(new StoreRequest.Get(key));
    boolean consistent = hasBody(read, BODY);
    boolean acknowledged = false;
    for (int round = 0; consistent && round < ROUND_COUNT; round++) {
      ByteString body =
          Frames.encode(key, BytesValue.of(BODY.concat(ByteString.copyFromUtf8("round " + round))));
      StoreResult write =
          timeRequest(
              new StoreRequest.Replace(key, body, ((StoreResult.Found) read).etag()), putMillis);
      acknowledged |= write instanceof StoreResult.Stored;
      read = timeRequest(new StoreRequest.Get(key), getMillis);
      consistent = hasBody(read, body);
    }
    checkExpectation(
        "read after write",
        consistent && acknowledged,
        "a PUT returns its body's CRC32 or MD5, and each GET returns the preceding PUT");
    if (consistent) {
      Collections.sort(putMillis);
      Collections.sort(getMillis);
      long putMedian = putMillis.get(ROUND_COUNT / 2);
      long getMedian = getMillis.get(ROUND_COUNT / 2);
      boolean slow = Math.max(putMedian, getMedian) > MAX_MEDIAN_LATENCY_MILLIS;
      reportResult(
          "latency",
          slow ? Status.WARNING : Status.OK,
          "median / maximum of %d requests: PUT %d / %d ms, GET %d / %d ms%s"
              .formatted(
                  ROUND_COUNT,
                  putMedian,
                  putMillis.getLast(),
                  getMedian,
                  getMillis.getLast(),
                  slow ? "; leases may lapse" : ""));
    }
  }

  /** Leases expire only when the date advances, and alarms fire by its value. */
  private void checkDate(long firstDateSeconds, Stopwatch sinceFirstDate) {
    // The header has a resolution of one second, and servers cache it for as long.
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2).minus(sinceFirstDate.elapsed()));
    long dateSeconds = connection.sendRequest(new StoreRequest.ListKeys(key, "")).dateSeconds();
    long offsetSeconds = dateSeconds - Instant.now().getEpochSecond();
    if (dateSeconds <= firstDateSeconds) {
      reportResult(
          "Date header",
          Status.FAILED,
          "it is missing or does not advance, so no lease would expire");
    } else {
      reportResult(
          "Date header",
          Math.abs(offsetSeconds) > MAX_CLOCK_OFFSET_SECONDS ? Status.WARNING : Status.OK,
          "the store's clock, by which alarms fire, differs from this machine's by %+d s"
              .formatted(offsetSeconds));
    }
  }

  private StoreResult timeRequest(StoreRequest request, List<Long> durationsMillis) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    StoreResult result = sendRequest(request);
    durationsMillis.add(stopwatch.elapsed().toMillis());
    return result;
  }

  private StoreResult sendRequest(StoreRequest request) {
    return connection.sendRequest(request).result();
  }

  private static boolean hasBody(StoreResult result, ByteString expected) {
    return result instanceof StoreResult.Found found && found.body().equals(expected);
  }

  private void checkExpectation(String name, boolean satisfied, String expectation) {
    reportResult(
        name,
        satisfied ? Status.OK : Status.FAILED,
        satisfied ? expectation : "expected that " + expectation);
  }

  private void reportResult(String name, Status status, String detail) {
    resultHandler.accept(new CheckResult(name, status, detail));
  }
}
