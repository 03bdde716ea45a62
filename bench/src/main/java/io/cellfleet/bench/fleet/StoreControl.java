package io.cellfleet.bench.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cellfleet.bench.history.Json;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the counters of the local store and injects its faults. Thread-safe. */
public final class StoreControl {
  private static final String ACCESS_KEY_ID = "bench";
  private static final int FRAME_HEADER_BYTES = 8;
  private static final int LEASE_STATE_FIELD = 3;

  enum LeaseStatus {
    MISSING,
    LIVE,
    ENDED
  }

  private final URI url;
  private final ControlClient client;
  private final @Nullable String bucketPath;
  private final AtomicLong fenceCount = new AtomicLong();

  /** {@code bucketPath} is the fleet's bucket and prefix, or null when leases cannot be read. */
  StoreControl(URI url, @Nullable String bucketPath) {
    // The local store takes the access key from this header and verifies no signature.
    client =
        new ControlClient(
            url,
            "AWS4-HMAC-SHA256 Credential=" + ACCESS_KEY_ID + "/19700101/us-east-1/s3/aws4_request");
    this.bucketPath = bucketPath;
    this.url = url;
  }

  /** Sets the given members of {@code PUT /_control/faults}. */
  public void setFaults(Map<String, Object> faults) throws IOException, InterruptedException {
    client.fetchBody("PUT", "/_control/faults", Json.MAPPER.writeValueAsString(faults));
  }

  /** Runs {@code cellfleet backup} from {@code sourcePath} to a new prefix below it. */
  public void runBackup(String sourcePath, Path logFile) throws IOException, InterruptedException {
    runCommand(
        "backup",
        sourcePath,
        List.of("--to=s3://" + sourcePath + "/backups/" + UUID.randomUUID()),
        logFile);
  }

  /** Runs {@code cellfleet history set-retention} on the bucket of a local fleet. */
  public void enableHistory(Path logFile) throws IOException, InterruptedException {
    checkState(bucketPath != null, "History cannot be turned on with --upstream");
    runCommand("history", bucketPath, List.of("set-retention", "6h"), logFile);
  }

  /** Runs {@code cellfleet seed} on the bucket of a local fleet. */
  public void runSeeder(List<String> arguments, Path logFile)
      throws IOException, InterruptedException {
    checkState(bucketPath != null, "Dormant cells cannot be seeded with --upstream");
    runCommand("seed", bucketPath, arguments, logFile);
  }

  /**
   * Returns the counters of the keys under {@code layers/}, or none if the store does not answer.
   */
  public JsonNode fetchLayerCounters() throws InterruptedException {
    return fetchCounters().orElseGet(Json::createObject).path("prefixes").path("layers");
  }

  private void runCommand(String name, String path, List<String> arguments, Path logFile)
      throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            List.of(
                FleetOptions.findOwnLauncher().toString(),
                name,
                "--endpoint=" + url,
                "--bucket=s3://" + path));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putIfAbsent("AWS_ACCESS_KEY_ID", name);
    builder.environment().putIfAbsent("AWS_SECRET_ACCESS_KEY", "unused");
    builder.environment().putIfAbsent("AWS_REGION", "us-east-1");
    Process process = builder.start();
    try {
      int exitCode = process.waitFor();
      checkState(exitCode == 0, "%s exited with code=%s; see %s", name, exitCode, logFile);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Restores the start-up settings. */
  public void resetFaults() throws IOException, InterruptedException {
    client.fetchBody("DELETE", "/_control/faults", "");
    // Latency in a lease lookup would give a node that reported ready too early time to write it.
    setFaults(Map.of("accessKeyId", ACCESS_KEY_ID, "minLatencyMs", 0, "maxLatencyMs", 0));
  }

  /** Returns empty when the store does not answer, which costs a step only its store figures. */
  Optional<JsonNode> fetchCounters() throws InterruptedException {
    try {
      return Optional.of(Json.MAPPER.readTree(client.fetchBody("GET", "/_control/stats", "")));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Notes that some node has fenced a peer, after which each lease should be read again. */
  void recordFence() {
    fenceCount.incrementAndGet();
  }

  long getFenceCount() {
    return fenceCount.get();
  }

  /** Returns empty when the store does not say. */
  Optional<LeaseStatus> findLease(String incarnation) throws InterruptedException {
    if (bucketPath == null) {
      return Optional.empty();
    }
    try {
      ControlClient.Response response =
          client.fetchBinary("/" + bucketPath + "/leases/" + incarnation);
      return switch (response.statusCode()) {
        case 200 -> Optional.of(parseLease(response.body().getBytes(ISO_8859_1)));
        case 404 -> Optional.of(LeaseStatus.MISSING);
        default -> Optional.empty();
      };
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** The state {@code LIVE} is 0, and so is not encoded. See {@code docs/storage-format.md}. */
  private static LeaseStatus parseLease(byte[] frame) throws IOException {
    ByteString payload =
        ByteString.copyFrom(frame).substring(Math.min(FRAME_HEADER_BYTES, frame.length));
    return UnknownFieldSet.parseFrom(payload).hasField(LEASE_STATE_FIELD)
        ? LeaseStatus.ENDED
        : LeaseStatus.LIVE;
  }
}
