package io.cellfleet.core.shard.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.core.testing.TestFleet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Cells whose calls read and write a few scattered keys, and the sequential model that checks their
 * replies. The argument of a call is a seed, which determines all that it does.
 */
final class ModelCells {
  /** Matches a stored value, and captures the seed of the command that wrote it. */
  static final Pattern VALUE_PATTERN = Pattern.compile("<value (\\d+)>");

  /** A query with this argument reads every key. */
  static final int FULL_SCAN_SEED = 0;

  private record Reply(CellRequest request, long version, ByteString body) {}

  /** A state of the model. */
  private record MapState(NavigableMap<ByteString, ByteString> entries) implements StateSnapshot {
    @Override
    public ByteString get(ByteString key) {
      return entries.get(key);
    }

    @Override
    public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
      return entries.tailMap(fromKey, true).entrySet().iterator();
    }

    @Override
    public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
      return entries.headMap(toKey, false).descendingMap().entrySet().iterator();
    }
  }

  private final Map<String, List<Reply>> repliesByCell = new TreeMap<>();
  private final Map<String, Long> latestVersions = new HashMap<>();

  static CellRequest buildRequest(String id, boolean isCommand, int seed) {
    return TestFleet.buildQuery(id)
        .setCommand(isCommand)
        .setIdempotencyKey(isCommand ? "key" + seed : "")
        .setArgument(ByteString.copyFromUtf8(Integer.toString(seed)))
        .build();
  }

  /** The cell method. Its result is a hash of all that it has read. */
  static ExecutionResult.Returned runMethod(CellRequest request, StateSnapshot state) {
    int seed = getSeed(request);
    var random = new SplittableRandom(seed);
    int keyCount = request.getId().startsWith("large") ? 400 : 4;
    var transaction = new Transaction(state);
    transaction.allowWrites();
    List<Object> observed = new ArrayList<>();
    ByteString start = encodeKey(random.nextInt(keyCount));
    switch (seed == FULL_SCAN_SEED ? 0 : random.nextInt(1, 6)) {
      case 0 -> Iterators.addAll(observed, scanEntries(transaction.scanFrom(encodeKey(0)), 1_000));
      case 1 -> Iterators.addAll(observed, scanEntries(transaction.scanFrom(start), 12));
      case 2 -> Iterators.addAll(observed, scanEntries(transaction.scanBefore(start), 12));
      case 3, 4 -> observed.add(transaction.readKey(start));
      default -> {}
    }
    if (request.getCommand()) {
      if (deletesCell(seed)) {
        transaction.deleteCell();
      }
      int writeCount = random.nextInt(8) == 0 ? keyCount / 2 : 2;
      for (int index = 0; index < writeCount; index++) {
        ByteString key = encodeKey(random.nextInt(keyCount));
        if (index < writeCount - 1 && random.nextInt(4) == 0) {
          transaction.deleteKey(key);
        } else {
          String padding = " ".repeat(random.nextInt(40) == 0 ? 700 : random.nextInt(30));
          transaction.writeKey(key, ByteString.copyFromUtf8("<value " + seed + ">" + padding));
        }
      }
    }
    return new ExecutionResult.Returned(
        ByteString.copyFromUtf8(Integer.toString(observed.hashCode())),
        transaction.takeMutations());
  }

  /** Returns the highest version that a reply of the cell {@code id} has had. */
  long getLatestVersion(String id) {
    return latestVersions.getOrDefault(id, 0L);
  }

  void addReply(CellRequest request, long version, ByteString body) {
    repliesByCell
        .computeIfAbsent(request.getId(), _ -> new ArrayList<>())
        .add(new Reply(request, version, body));
    latestVersions.merge(request.getId(), version, Math::max);
  }

  /**
   * Returns the seeds of the commands that precede a deletion up to their cell's {@code
   * maxVersions}.
   */
  Set<Integer> listErasedSeeds(Map<String, Long> maxVersions) {
    Set<Integer> erasedSeeds = new HashSet<>();
    repliesByCell.forEach((id, replies) -> {
      List<Reply> commands =
          replies.stream().filter(reply -> reply.request().getCommand()).toList();
      long deletionVersion =
          commands.stream()
              .filter(reply -> deletesCell(getSeed(reply.request())))
              .mapToLong(Reply::version)
              .filter(version -> version <= maxVersions.get(id))
              .max()
              .orElse(0);
      commands.stream()
          .filter(reply -> reply.version() < deletionVersion)
          .forEach(reply -> erasedSeeds.add(getSeed(reply.request())));
    });
    return erasedSeeds;
  }

  /** Checks each reply against the model. Every command must have got one. */
  void checkReplies() {
    repliesByCell
        .values()
        .forEach(replies -> {
          var state = new MapState(new TreeMap<>(ByteString.unsignedLexicographicalComparator()));
          long version = 0;
          replies.sort((left, right) ->
              left.version() != right.version()
                  ? Long.compare(left.version(), right.version())
                  : Boolean.compare(right.request().getCommand(), left.request().getCommand()));
          for (Reply reply : replies) {
            ExecutionResult.Returned expected = runMethod(reply.request(), state);
            int seed = getSeed(reply.request());
            if (reply.request().getCommand()) {
              if (deletesCell(seed)) {
                state.entries().clear();
              }
              version++;
              expected
                  .mutations()
                  .forEach((key, value) -> {
                    if (isApplicationKey(key)) {
                      state.entries().compute(key, (_, _) -> value.orElse(null));
                    }
                  });
            }
            assertThat(reply.version()).as("version of %s", reply).isEqualTo(version);
            assertThat(reply.body()).as("body of %s", reply).isEqualTo(expected.body());
          }
        });
  }

  private static boolean deletesCell(int seed) {
    return seed % 29 == 0;
  }

  private static Iterator<List<ByteString>> scanEntries(
      Iterator<Map.Entry<ByteString, ByteString>> entries, int maxCount) {
    return Iterators.transform(
        Iterators.filter(
            Iterators.limit(entries, maxCount), entry -> isApplicationKey(entry.getKey())),
        entry -> List.of(entry.getKey(), entry.getValue()));
  }

  private static boolean isApplicationKey(ByteString key) {
    return key.byteAt(0) == 'k';
  }

  private static int getSeed(CellRequest request) {
    return Integer.parseInt(request.getArgument().toStringUtf8());
  }

  private static ByteString encodeKey(int index) {
    return ByteString.copyFromUtf8("k" + (1_000 + index));
  }
}
