package io.cellfleet.core.storage.history;

import io.cellfleet.core.proto.ChunkId;
import io.cellfleet.core.proto.SnapshotInfo;
import io.cellfleet.core.storage.ownership.ShardId;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The keys of the history with {@code historyId}. Those of one kind sort by age. */
public record HistoryKeys(long historyId) {
  public static final String PREFIX = "history/";

  private static final HexFormat HEX = HexFormat.of();
  private static final int NUMBER_DIGITS = 12;
  private static final Pattern CHUNK_NAME =
      Pattern.compile("([0-9a-f]{12})-([0-9a-f]{16})-([0-9a-f]{12})-([0-9a-f]{8})-([0-9a-f]{12})");
  private static final Pattern ANY_KEY =
      Pattern.compile(PREFIX + "[0-9a-f]{16}/(head|(chunks|manifests|snapshots)/[0-9a-f]{12}.*)");

  /** Returns false for an object under {@link #PREFIX} that no node has written. */
  public static boolean isHistoryKey(String key) {
    return ANY_KEY.matcher(key).matches();
  }

  public String getPrefix() {
    return PREFIX + HEX.toHexDigits(historyId) + "/";
  }

  public String getHeadKey() {
    return getPrefix() + "head";
  }

  public String getManifestPrefix() {
    return getPrefix() + "manifests/";
  }

  public String getManifestKey(long number) {
    return getManifestPrefix() + formatNumber(number);
  }

  public String getChunkPrefix() {
    return getPrefix() + "chunks/";
  }

  /** Returns a string that sorts between the chunks before {@code epoch} and all others. */
  public String getChunkBound(long epoch) {
    return getChunkPrefix() + formatNumber(epoch);
  }

  public String getChunkKey(ChunkId chunk) {
    return getChunkBound(chunk.getEpoch())
        + "-"
        + chunk.getIncarnation()
        + "-"
        + formatNumber(chunk.getIndex())
        + "-"
        + HEX.toHexDigits(chunk.getChangeBytes())
        + "-"
        + formatNumber(chunk.getRank());
  }

  /** {@code key} has the prefix of {@link #getChunkPrefix}. */
  public Optional<ChunkId> parseChunkKey(String key) {
    Matcher matcher = CHUNK_NAME.matcher(key.substring(getChunkPrefix().length()));
    return matcher.matches()
        ? Optional.of(
            ChunkId.newBuilder()
                .setEpoch(HexFormat.fromHexDigitsToLong(matcher.group(1)))
                .setIncarnation(matcher.group(2))
                .setIndex(HexFormat.fromHexDigitsToLong(matcher.group(3)))
                .setChangeBytes(HexFormat.fromHexDigits(matcher.group(4)))
                .setRank(HexFormat.fromHexDigitsToLong(matcher.group(5)))
                .build())
        : Optional.empty();
  }

  public String getSnapshotPrefix() {
    return getPrefix() + "snapshots/";
  }

  /** Returns a string that sorts between the objects of earlier snapshots and all others. */
  public String getSnapshotBound(SnapshotInfo snapshot) {
    return getSnapshotPrefix() + formatNumber(snapshot.getStartEpoch());
  }

  public String getIndexKey(SnapshotInfo snapshot) {
    return getSnapshotKey(snapshot, "index");
  }

  public String getFilesKey(SnapshotInfo snapshot) {
    return getSnapshotKey(snapshot, "files");
  }

  public String getShardKey(SnapshotInfo snapshot, ShardId shard) {
    return getSnapshotKey(snapshot, shard.toString());
  }

  private String getSnapshotKey(SnapshotInfo snapshot, String name) {
    return getSnapshotBound(snapshot) + "-" + HEX.toHexDigits(snapshot.getAttemptId()) + "/" + name;
  }

  private static String formatNumber(long number) {
    return HEX.toHexDigits(number, NUMBER_DIGITS);
  }
}
