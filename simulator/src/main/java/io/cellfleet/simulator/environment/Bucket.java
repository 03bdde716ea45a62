package io.cellfleet.simulator.environment;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The objects of one bucket, with S3's semantics. As in S3, equal bodies have equal ETags. */
public final class Bucket {
  private final NavigableMap<String, StoreResult.Found> objects = new TreeMap<>();
  private final Set<String> replayedKeys = new HashSet<>();
  private final int pageSize;
  private final DateErrors dateErrors = new DateErrors();

  private final LongSupplier dateSeconds;

  /** {@code dateSeconds} supplies the modification date of each object. */
  public Bucket(int pageSize, LongSupplier dateSeconds) {
    this.pageSize = pageSize;
    this.dateSeconds = dateSeconds;
  }

  /**
   * Returns the mutable set of deleted keys that a copy of an acknowledged PUT has created again.
   * Its sender cannot know of that copy, so erasure is not promised for them.
   */
  public Set<String> getReplayedKeys() {
    return replayedKeys;
  }

  public int getPageSize() {
    return pageSize;
  }

  public DateErrors getDateErrors() {
    return dateErrors;
  }

  /** Returns the time that S3 needs for {@code request} beyond its usual latency. */
  public static long computeServiceNanos(StoreRequest request) {
    return request instanceof StoreRequest.Delete(List<String> keys)
        ? 2 * Nanos.MILLISECOND * keys.size()
        : 0;
  }

  /** Applies {@code request} atomically. */
  public StoreResult applyRequest(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get(String key) -> readRange(key, 0, Integer.MAX_VALUE);
      case StoreRequest.GetRange(String key, long offset, int length) ->
          readRange(key, offset, length);
      case StoreRequest.Create(String key, ByteString body) ->
          objects.containsKey(key) ? new StoreResult.PreconditionFailed() : putObject(key, body);
      case StoreRequest.Replace replace -> replaceObject(replace);
      case StoreRequest.ListKeys list -> listPage(list);
      case StoreRequest.Delete(List<String> keys) -> {
        if (keys.isEmpty() || keys.size() > 1000) {
          yield new StoreResult.Refused("DELETE has " + keys.size() + " keys, expected 1 to 1000");
        }
        keys.forEach(objects::remove);
        yield new StoreResult.Deleted();
      }
    };
  }

  /** Returns a mutable view of the objects whose keys start with {@code prefix}. */
  public NavigableMap<String, StoreResult.Found> getObjects(String prefix) {
    return objects.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
  }

  public StoreResult putObject(String key, ByteString body) {
    String etag = "\"" + Hashing.farmHashFingerprint64().hashBytes(body.toByteArray()) + "\"";
    objects.put(key, new StoreResult.Found(body, etag, dateSeconds.getAsLong()));
    return new StoreResult.Stored(etag);
  }

  private StoreResult readRange(String key, long offset, int length) {
    StoreResult.Found object = objects.get(key);
    if (object == null) {
      return new StoreResult.NotFound();
    }
    int size = object.body().size();
    ByteString range =
        object
            .body()
            .substring((int) Math.min(offset, size), (int) Math.min(offset + length, size));
    return new StoreResult.Found(range, object.etag(), object.modifiedSeconds());
  }

  private StoreResult replaceObject(StoreRequest.Replace request) {
    StoreResult.Found object = objects.get(request.key());
    if (object == null) {
      return new StoreResult.NotFound();
    }
    return object.etag().equals(request.expectedEtag())
        ? putObject(request.key(), request.body())
        : new StoreResult.PreconditionFailed();
  }

  private StoreResult listPage(StoreRequest.ListKeys request) {
    String startKey =
        request.continuationToken().isEmpty() ? request.startAfter() : request.continuationToken();
    boolean fromPrefix = startKey.compareTo(request.prefix()) < 0;
    List<String> keys =
        objects.tailMap(fromPrefix ? request.prefix() : startKey, fromPrefix).keySet().stream()
            .takeWhile(key -> key.startsWith(request.prefix()))
            .limit(pageSize + 1L)
            .toList();
    return keys.size() > pageSize
        ? new StoreResult.Listed(keys.subList(0, pageSize), keys.get(pageSize - 1))
        : new StoreResult.Listed(keys, "");
  }
}
