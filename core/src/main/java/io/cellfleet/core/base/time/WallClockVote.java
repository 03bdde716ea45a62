package io.cellfleet.core.base.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The time that the majority of the members' wall clocks shows, this node's included.
 *
 * <p>A sample is the offset of a peer's wall clock from this node's monotonic clock, measured over
 * one round trip. It therefore stays valid while that peer is paused or unreachable, and a step of
 * this node's wall clock changes only this node's vote.
 *
 * <p>Not thread-safe. The node's event loop owns the instance.
 */
final class WallClockVote {
  /**
   * Limits {@code samples}, and so the cost of a recount. In a small sample, a minority of wrong
   * clocks is often the majority. If a third of the fleet is wrong, it makes up half of this many
   * samples with a probability below 0.01%.
   */
  private static final int MAX_PEER_COUNT = 128;

  /** {@code dateDisputed} is the result of the peer's own vote. */
  private record Sample(TimeInterval offset, boolean dateDisputed) {}

  /**
   * The peers with the lowest incarnation ids. Ids are random, so these are a random sample, which
   * the peers that answered last are not: those may all have started together, or share a slow
   * network.
   */
  private final NavigableMap<String, Sample> samples = new TreeMap<>();

  /** The latest median with which more than half of all members agreed. */
  private Optional<TimeInterval> majorityOffset = Optional.empty();

  /** The latest median of three or more voters. */
  private Optional<TimeInterval> fullVoteOffset = Optional.empty();

  /** Records that the wall clock of {@code peer} showed {@code wallMillis} between the readings. */
  void recordSample(
      String peer,
      long wallMillis,
      boolean dateDisputed,
      ClockReading requestReading,
      ClockReading responseReading) {
    var offset =
        new TimeInterval(
            wallMillis * 1_000 - responseReading.monotonicMicros(),
            (wallMillis + 1) * 1_000 - requestReading.monotonicMicros());
    // A round trip that includes a pause of this node would agree with any date within that pause.
    if (offset.maxMicros() - offset.minMicros() <= StoreClock.TOLERANCE_SECONDS * 1_000_000) {
      samples.put(peer, new Sample(offset, dateDisputed));
      if (samples.size() > MAX_PEER_COUNT) {
        samples.pollLastEntry();
      }
    }
  }

  /** Returns whether the voters can outvote one wrong wall clock. */
  boolean hasThreeVoters() {
    return samples.size() >= 2;
  }

  void removeSample(String peer) {
    samples.remove(peer);
  }

  void clearSamples() {
    samples.clear();
    majorityOffset = Optional.empty();
    fullVoteOffset = Optional.empty();
  }

  /**
   * Returns the offset of the median wall clock from the monotonic clock. With an even number of
   * voters, the interval spans both middle values if they agree.
   *
   * <p>Otherwise the vote is tied, and a tie confirms nothing new: the middle value that is closer
   * to {@code majorityOffset} wins. Without an earlier majority, the one that is further from
   * {@code dateOffset} wins, so that the {@code Date} is disputed.
   *
   * <p>Fewer than three voters follow {@link #selectOffsetOfSmallFleet}.
   *
   * @param hasFullVote whether three or more voters have raised the current dispute
   */
  TimeInterval computeMedianOffset(ClockReading now, TimeInterval dateOffset, boolean hasFullVote) {
    List<TimeInterval> offsets = listOffsets(now);
    if (!hasThreeVoters()) {
      return selectOffsetOfSmallFleet(offsets, dateOffset, hasFullVote);
    }
    TimeInterval median = selectOffsetOfFullVote(offsets, dateOffset);
    fullVoteOffset = Optional.of(median);
    return median;
  }

  private TimeInterval selectOffsetOfFullVote(List<TimeInterval> offsets, TimeInterval dateOffset) {
    long[] minMicros = offsets.stream().mapToLong(TimeInterval::minMicros).sorted().toArray();
    long[] maxMicros = offsets.stream().mapToLong(TimeInterval::maxMicros).sorted().toArray();
    int lowerIndex = (offsets.size() - 1) / 2;
    int upperIndex = offsets.size() / 2;
    var lower = new TimeInterval(minMicros[lowerIndex], maxMicros[lowerIndex]);
    var upper = new TimeInterval(minMicros[upperIndex], maxMicros[upperIndex]);
    if (lower.isWithin(StoreClock.TOLERANCE_SECONDS, upper)) {
      return lower.spanWith(upper);
    }
    Comparator<TimeInterval> preference =
        majorityOffset
            .map(WallClockVote::compareByGap)
            .orElseGet(() -> compareByGap(dateOffset).reversed());
    return preference.compare(lower, upper) <= 0 ? lower : upper;
  }

  /**
   * Returns the offset that decides for one or two voters, which cannot outvote one wrong wall
   * clock by themselves. {@code majorityOffset} and {@code dateOffset} therefore break their ties.
   */
  private TimeInterval selectOffsetOfSmallFleet(
      List<TimeInterval> offsets, TimeInterval dateOffset, boolean hasFullVote) {
    TimeInterval first = offsets.getFirst();
    if (offsets.size() == 1) {
      // If the Date still continues the earlier majority, it is the wall clock that has stepped.
      return first.isWithin(StoreClock.TOLERANCE_SECONDS, dateOffset)
          ? first
          : majorityOffset
              .filter(offset -> offset.isWithin(StoreClock.TOLERANCE_SECONDS, dateOffset))
              .orElse(first);
    }
    TimeInterval own = offsets.getLast();
    if (first.isWithin(StoreClock.TOLERANCE_SECONDS, own)) {
      return first.spanWith(own);
    }
    // A dispute must not end merely because one of the two peers that raised it restarts.
    TimeInterval reference =
        majorityOffset.or(() -> fullVoteOffset.filter(_ -> hasFullVote)).orElse(dateOffset);
    return Collections.min(offsets, compareByGap(reference));
  }

  /**
   * Retains {@code medianOffset} for later ties if more than half of all voters agree with it. Of
   * the {@code peerCount} peers, those without a sample count as disagreeing.
   */
  void retainMajority(ClockReading now, TimeInterval medianOffset, int peerCount) {
    long agreeingCount =
        listOffsets(now).stream()
            .filter(offset -> offset.isWithin(StoreClock.TOLERANCE_SECONDS, medianOffset))
            .count();
    if (2 * agreeingCount > Math.min(peerCount, MAX_PEER_COUNT) + 1) {
      majorityOffset = Optional.of(medianOffset);
    }
  }

  /** Returns the offsets of the peers, followed by that of this node. */
  private List<TimeInterval> listOffsets(ClockReading now) {
    List<TimeInterval> offsets = new ArrayList<>();
    samples.values().forEach(sample -> offsets.add(sample.offset()));
    long ownOffsetMicros = now.wallMicros() - now.monotonicMicros();
    offsets.add(new TimeInterval(ownOffsetMicros, ownOffsetMicros + 1_000));
    return offsets;
  }

  private static Comparator<TimeInterval> compareByGap(TimeInterval reference) {
    return Comparator.comparingLong(reference::measureGapMicros);
  }

  /** Returns whether more than half of the sampled peers have an undisputed {@code Date}. */
  boolean hasUndisputedMajority() {
    return 2 * samples.values().stream().filter(sample -> !sample.dateDisputed()).count()
        > samples.size();
  }
}
