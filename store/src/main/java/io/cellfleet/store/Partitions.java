package io.cellfleet.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.net.URI;
import java.util.List;
import java.util.Set;

/**
 * The processes that together hold one bucket.
 *
 * @param urls all processes, in the same order in each of them
 * @param index this process's index in {@code urls}
 */
public record Partitions(List<URI> urls, int index) {
  public Partitions {
    urls = List.copyOf(urls);
    checkArgument(
        index >= 0 && index < urls.size(),
        "partition-index=%s is outside 0..%s",
        index,
        urls.size() - 1);
    checkArgument(Set.copyOf(urls).size() == urls.size(), "partitions=%s has a duplicate", urls);
  }

  int findOwnerIndex(String key) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt(), urls.size());
  }
}
