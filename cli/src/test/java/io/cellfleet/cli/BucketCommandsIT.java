package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.bench.fleet.LocalBucket;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.Frames;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** Runs the commands that read a bucket on a crashed fleet, its backup, and copies of both. */
@Timeout(300)
class BucketCommandsIT {
  private static final int CELL_COUNT = 5;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static NotebookFleet fleet;
  private static LocalBucket bucket;
  private static int copyCount;

  @BeforeAll
  static void crashFleet() throws IOException {
    fleet = new NotebookFleet(directory, 1);
    bucket = fleet.getBucket();
    fleet.setBucketUrl("s3://cellfleet/live");
    fleet.startNodes();
    for (int index = 0; index < CELL_COUNT; index++) {
      assertThat(fleet.addNote("c" + index, "text")).isEqualTo(200);
    }
    assertThat(fleet.runCommand("backup", "--to=s3://cellfleet/backup").exitCode()).isZero();
    assertThat(fleet.addNote("c0", "later")).isEqualTo(200);
    fleet.killNodes();
  }

  @AfterAll
  static void closeFleet() throws IOException {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"schema", "backup-request"})
  void doctorNamesAlteredObjectThatNoCellNeeds(String key) throws Exception {
    String prefix = copyPrefix("live/");
    corruptObject(prefix + key);

    assertThat(findDamagedKeys(prefix)).containsExactly(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"schema", "members/"})
  void doctorNamesDeletedObjectThatNoCellNeeds(String keyPrefix) throws Exception {
    String prefix = copyPrefix("live/");
    List<String> keys = listKeys(prefix, keyPrefix);
    for (String key : keys) {
      bucket.deleteObject(prefix + key);
    }

    assertThat(findDamagedKeys(prefix)).isNotEmpty().isSubsetOf(keys);
  }

  @Test
  void doctorWarnsOfBackupWithoutSchema() throws Exception {
    String prefix = copyPrefix("backup/");
    bucket.deleteObject(prefix + "schema");

    CommandResult result = fleet.runCommand("doctor", "--bucket=s3://cellfleet/" + prefix);

    assertThat(result.stdout()).containsPattern("warning +schema");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void doctorNamesEveryDamagedSegmentOfMemberThatOwnsNoShard() throws Exception {
    String prefix = copyPrefix("backup/");
    for (String key : listKeys("live/", "")) {
      if (key.matches("(leases|logs|members|records)/.*")) {
        bucket.writeObject(prefix + key, bucket.readObject("live/" + key));
      }
    }
    String logPrefix = addSegments(prefix);
    List<String> segmentKeys = listKeys(prefix, logPrefix);
    for (String key : segmentKeys) {
      corruptObject(prefix + key);
    }

    assertThat(findDamagedKeys(prefix)).hasSizeGreaterThan(1).containsAll(segmentKeys);
  }

  @Test
  void exportReportsNoDamageWhileLayersAreReplacedRepeatedly() throws Exception {
    String prefix = copyPrefix("backup/");
    Map<String, AtomicInteger> readCounts = new ConcurrentHashMap<>();
    StoreProxy.Interceptor replaceLayers =
        exchange -> {
          String key = exchange.getRequestURI().getPath().replace("/cellfleet/" + prefix, "");
          if (key.startsWith("shards/")) {
            int readCount =
                readCounts.computeIfAbsent(key, _ -> new AtomicInteger()).incrementAndGet();
            OwnershipRecord.Builder record =
                Frames.decode(
                    key,
                    ByteString.copyFrom(bucket.readObject("backup/" + key)),
                    OwnershipRecord.parser())
                    .toBuilder();
            if (readCount <= 10) {
              record
                  .getLayersBuilderList()
                  .forEach(layer -> layer.setKey(layer.getKey() + readCount));
            }
            bucket.writeObject(prefix + key, Frames.encode(key, record.build()).toByteArray());
          }
          return exchange.getRequestURI().toString();
        };

    try (var proxy = new StoreProxy(bucket.getPort(), replaceLayers)) {
      CommandResult result =
          fleet.runCommand(
              "export",
              "--bucket=s3://cellfleet/" + prefix,
              "--endpoint=http://" + proxy.getAddress());

      assertThat(result.stderr()).isEmpty();
      assertThat(result.stdout()).hasLineCount(CELL_COUNT);
    }
  }

  @Test
  void doctorNamesEveryLayerThatIsMissingAlthoughItsRecordNamesIt() throws Exception {
    String prefix = copyPrefix("backup/");
    List<String> layerKeys = listKeys(prefix, "layers/");
    for (String key : layerKeys) {
      bucket.deleteObject(prefix + key);
    }

    assertThat(findDamagedKeys(prefix)).containsExactlyInAnyOrderElementsOf(layerKeys);
  }

  @Test
  @RestoreSystemProperties
  void backupSignsForRegionAndProfileOfTarget() throws Exception {
    Path credentials =
        Files.writeString(
            directory.resolve("credentials"),
            "[other]\naws_access_key_id=other-key\naws_secret_access_key=other-secret\n");
    System.setProperty("aws.sharedCredentialsFile", credentials.toString());
    Set<String> signatures = ConcurrentHashMap.newKeySet();
    StoreProxy.Interceptor recordSignature =
        exchange -> {
          signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
          return exchange.getRequestURI().toString();
        };

    try (var proxy = new StoreProxy(bucket.getPort(), recordSignature)) {
      CommandResult result =
          fleet.runCommand(
              "backup",
              "--bucket=s3://cellfleet/backup",
              "--to=s3://cellfleet/remote",
              "--to-endpoint=http://" + proxy.getAddress(),
              "--to-region=eu-west-1",
              "--to-profile=other");

      assertThat(result.exitCode()).as(result.stderr()).isZero();
    }
    assertThat(signatures)
        .isNotEmpty()
        .allMatch(header -> header.matches(".*other-key/\\d+/eu-west-1/.*"));
  }

  @Test
  void backupRefusesTargetAmongObjectsOfAnotherFleet() {
    String source = "--bucket=s3://cellfleet/backup";

    assertThat(fleet.runCommand("backup", source, "--to=s3://cellfleet/live/members/a").stderr())
        .contains("holds objects of the fleet in s3://cellfleet/live;");
    assertThat(fleet.runCommand("backup", source, "--to=s3://cellfleet/other/members/a").exitCode())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inspect --json", "inspect notebook/c1"})
  void failsIfOutputFileCannotBeWritten(String arguments) throws Exception {
    Process process = buildCommand(arguments).redirectOutput(new File("/dev/full")).start();

    assertThat(readStderr(process)).contains("the output is incomplete");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void inspectSucceedsIfReaderOfItsPipeExits() throws Exception {
    Process process = buildCommand("inspect --json").start();
    process.getInputStream().close();

    assertThat(process.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"export --id-prefix=\"$PREFIX\"", "export"})
  void refusesNonAsciiInputOnlyWithoutUtf8Locale(String arguments) throws Exception {
    ProcessBuilder builder =
        buildCommand(
            "PREFIX=$(printf 'm\\303\\274'); "
                + (arguments.contains("PREFIX") ? "" : "export CELLFLEET_ID_PREFIX=$PREFIX; "),
            arguments);
    builder.environment().put("LC_ALL", "C");
    Process process = builder.start();

    assertThat(readStderr(process)).contains("set LC_ALL=C.UTF-8");
    assertThat(process.waitFor()).isEqualTo(2);
    builder.environment().put("LC_ALL", "C.UTF-8");
    assertThat(builder.start().waitFor()).isZero();
  }

  private static ProcessBuilder buildCommand(String arguments) {
    return buildCommand("", arguments);
  }

  /** A shell passes bytes, whereas this JVM would encode the arguments by its own locale. */
  private static ProcessBuilder buildCommand(String shellSetup, String arguments) {
    var builder =
        new ProcessBuilder(
            "sh",
            "-c",
            shellSetup + "exec \"$0\" " + arguments,
            System.getProperty("cellfleet.launcher"));
    builder.environment().putAll(fleet.getEnvironment());
    return builder;
  }

  private static String readStderr(Process process) throws IOException {
    return new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static List<String> findDamagedKeys(String prefix) {
    CommandResult result =
        fleet.runCommand("doctor", "--json", "--bucket=s3://cellfleet/" + prefix);
    assertThat(result.exitCode()).as(result.stdout()).isEqualTo(1);
    return List.copyOf(result.parseJson().get("damagedObjects").propertyNames());
  }

  /**
   * Adds two segments above the floor of a log that a member's lease names, and returns its prefix.
   */
  private static String addSegments(String prefix) throws Exception {
    for (String marker : listKeys(prefix, "members/")) {
      String leaseKey = marker.replace("members/", "leases/");
      Lease lease =
          Frames.decode(
              leaseKey, ByteString.copyFrom(bucket.readObject(prefix + leaseKey)), Lease.parser());
      if (lease.getState() == LeaseState.LIVE && lease.getLogsCount() > 0) {
        String logPrefix =
            "logs/%s-%d/".formatted(lease.getLogs(0).getWriter(), lease.getLogs(0).getNumber());
        for (String slot : List.of("000000100000", "000000100001")) {
          bucket.writeObject(
              prefix + logPrefix + slot, Frames.encode(logPrefix + slot, lease).toByteArray());
        }
        return logPrefix;
      }
    }
    throw new IllegalStateException("No member has a log");
  }

  private static void corruptObject(String key) throws Exception {
    byte[] body = bucket.readObject(key);
    body[body.length - 1] ^= 1;
    bucket.writeObject(key, body);
  }

  /** Returns a new prefix that has the objects of {@code source}. */
  private static String copyPrefix(String source) throws Exception {
    String target = "copy%d/".formatted(++copyCount);
    for (String key : listKeys(source, "")) {
      bucket.writeObject(target + key, bucket.readObject(source + key));
    }
    return target;
  }

  private static List<String> listKeys(String fleetPrefix, String keyPrefix) throws Exception {
    return bucket.listKeys().stream()
        .filter(key -> key.startsWith(fleetPrefix + keyPrefix))
        .map(key -> key.substring(fleetPrefix.length()))
        .toList();
  }
}
