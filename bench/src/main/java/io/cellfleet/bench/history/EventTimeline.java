package io.cellfleet.bench.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Relates the events of one cell's subscriptions to its acknowledged writes. Each write must return
 * the subscribed query's result, as those of an inventory do.
 *
 * <p>Not thread-safe.
 */
public final class EventTimeline {
  /**
   * A period in which a subscriber's result was outdated.
   *
   * @param startUs the acknowledgement of the oldest write that the result lacked
   * @param endUs the arrival of the next event, or else the end of the subscription. An event can
   *     precede the acknowledgement.
   */
  public record Delay(long startUs, long endUs, boolean hasEvent) {}

  private record Write(long acknowledgementUs, @Nullable JsonNode output) {}

  private record VersionRange(long previousVersion, long nextVersion) {}

  private final NavigableMap<Long, Write> writesByVersion = new TreeMap<>();
  private final Map<Long, JsonNode> resultsByVersion = new HashMap<>();
  private final Map<VersionRange, OptionalLong> acknowledgementsByRange = new HashMap<>();

  /** {@code operations} are all those of one cell. */
  public EventTimeline(List<Operation> operations) {
    for (Operation operation : operations) {
      for (AttemptRecord attempt : operation.attempts()) {
        AttemptRecord.Reply reply = attempt.reply();
        if (reply == null || attempt.status() != 200) {
          continue;
        }
        if (operation.key() != null) {
          writesByVersion.merge(
              reply.version(),
              new Write(attempt.endUs(), reply.output()),
              (first, second) ->
                  first.acknowledgementUs() <= second.acknowledgementUs() ? first : second);
        } else if (operation.origin() == Operation.Origin.EVENT && reply.output() != null) {
          resultsByVersion.put(reply.version(), reply.output());
        }
      }
    }
  }

  /** Returns the delays of {@code subscription} after its first event, across its connections. */
  public List<Delay> listDelays(Operation subscription) {
    Operation.Events events = requireNonNull(subscription.events());
    List<Delay> delays = new ArrayList<>();
    for (int index = 0; index < events.versions().size(); index++) {
      boolean hasNext = index + 1 < events.versions().size();
      long endUs =
          hasNext ? events.timesUs().get(index + 1) : subscription.attempts().getLast().endUs();
      var range =
          new VersionRange(
              events.versions().get(index),
              hasNext ? events.versions().get(index + 1) : Long.MAX_VALUE);
      acknowledgementsByRange
          .computeIfAbsent(range, this::findOldestAcknowledgement)
          .ifPresent(startUs -> delays.add(new Delay(startUs, endUs, hasNext)));
    }
    return delays;
  }

  /** A write needs no event if a later one has restored the previous result. */
  private OptionalLong findOldestAcknowledgement(VersionRange range) {
    if (range.nextVersion() <= range.previousVersion()) {
      return OptionalLong.empty();
    }
    JsonNode previousResult = resultsByVersion.get(range.previousVersion());
    return writesByVersion
        .subMap(range.previousVersion(), false, range.nextVersion(), true)
        .reversed()
        .values()
        .stream()
        .takeWhile(write -> !Objects.equals(write.output(), previousResult))
        .mapToLong(Write::acknowledgementUs)
        .min();
  }
}
