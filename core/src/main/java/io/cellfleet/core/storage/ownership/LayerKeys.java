package io.cellfleet.core.storage.ownership;

import io.cellfleet.core.storage.state.CellId;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of checkpoint layers: {@code layers/<start hash>-<generation>-<random id>}. Only a shard
 * that contains the start hash may list the layer.
 */
public final class LayerKeys {
  private static final String PREFIX = "layers/";
  private static final int HASH_SHIFT = Long.SIZE - CellId.HASH_BITS;
  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{16})-(\\d{1,18})-[0-9a-f]{16}");

  private LayerKeys() {}

  public static String formatKey(ShardId shard, long generation, String randomId) {
    return formatKey(shard.getStartHash(), generation, randomId);
  }

  public static String formatKey(long startHash, long generation, String randomId) {
    return PREFIX + formatHash(startHash) + "-" + generation + "-" + randomId;
  }

  /** Returns a prefix of the key of every layer whose start hash is in {@code shard}. */
  public static String getPrefix(ShardId shard) {
    return PREFIX + formatHash(shard.getStartHash()).substring(0, shard.getDepth() / 4);
  }

  /**
   * Returns whether the layer starts in {@code shard} and was written before {@code generation}.
   */
  public static boolean isFromEarlierGeneration(String key, ShardId shard, long generation) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches()
        && shard.containsHash(HexFormat.fromHexDigitsToLong(matcher.group(1)) >>> HASH_SHIFT)
        && Long.parseLong(matcher.group(2)) < generation;
  }

  /** Returns whether the start hash in {@code key} is in {@code shard}. */
  public static boolean startsInShard(String key, ShardId shard) {
    return isFromEarlierGeneration(key, shard, Long.MAX_VALUE);
  }

  /** Returns the generation in {@code key}, or 0 if that is not the key of a layer. */
  public static long parseGeneration(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches() ? Long.parseLong(matcher.group(2)) : 0;
  }

  private static String formatHash(long hash) {
    return HexFormat.of().toHexDigits(hash << HASH_SHIFT);
  }
}
