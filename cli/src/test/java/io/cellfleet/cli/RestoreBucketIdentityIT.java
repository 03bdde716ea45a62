package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.bench.fleet.LocalBucket;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.storage.bucket.Frames;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code restore --delete-newer} must find the fleet's cells in the fleet's own bucket. */
@Timeout(300)
class RestoreBucketIdentityIT {
  @Test
  void dryRunRefusesPlainCopyThatHasCurrentLease(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var fleet = new NotebookFleet(directory, 1)) {
      fleet.setBucketUrl("s3://cellfleet/live");
      fleet.startNodes();
      assertThat(fleet.addNote("a", "stored")).isEqualTo(200);
      assertThat(fleet.runCommand("backup", "--to=s3://cellfleet/backup").exitCode()).isZero();
      copyIdentity(fleet.getBucket());

      assertThat(runDryRun(fleet, "copy").stderr()).contains("but a copy");
      assertThat(runDryRun(fleet, "live").exitCode()).isZero();
    }
  }

  /** The copied leases get the highest renewal count, so that no later renewal reveals the copy. */
  private static void copyIdentity(LocalBucket bucket) throws Exception {
    bucket.writeObject("copy/origin", bucket.readObject("live/origin"));
    for (String liveKey : bucket.listKeys()) {
      if (liveKey.startsWith("live/members/")) {
        bucket.writeObject(liveKey.replace("live/", "copy/"), bucket.readObject(liveKey));
      } else if (liveKey.startsWith("live/leases/")) {
        String key = liveKey.substring("live/".length());
        Lease lease =
            Frames.decode(key, ByteString.copyFrom(bucket.readObject(liveKey)), Lease.parser());
        bucket.writeObject(
            "copy/" + key,
            Frames.encode(key, lease.toBuilder().setRenewalCount(Integer.MAX_VALUE).build())
                .toByteArray());
      }
    }
  }

  private static CommandResult runDryRun(NotebookFleet fleet, String prefix) {
    return fleet.runCommand(
        "restore",
        "--from=s3://cellfleet/backup",
        "--all",
        "--delete-newer",
        "--dry-run",
        "--bucket=s3://cellfleet/" + prefix);
  }
}
