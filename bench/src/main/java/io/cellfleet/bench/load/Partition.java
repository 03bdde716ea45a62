package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of {@code count} generators' disjoint subsets of the cells. */
public record Partition(int index, int count) {
  /** With more generators, the primary has no cells, so that no load delays its probes. */
  private static final int MAX_COUNT_WITH_LOADED_PRIMARY = 8;

  public Partition {
    checkArgument(
        index >= 0 && index < count, "partition=%s/%s must have 0 <= INDEX < COUNT", index, count);
  }

  /** Parses {@code INDEX/COUNT}. */
  public static Partition parsePartition(String text) {
    Matcher matcher = Pattern.compile("(\\d{1,6})/(\\d{1,6})").matcher(text.strip());
    checkArgument(
        matcher.matches(), "partition='%s' must have the form INDEX/COUNT, such as 0/4", text);
    return new Partition(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Returns whether this generator probes the nodes and times the steps. */
  public boolean isPrimary() {
    return index == 0;
  }

  /** Returns the number of generators that have cells. */
  public int countSenders() {
    return count > MAX_COUNT_WITH_LOADED_PRIMARY ? count - 1 : count;
  }

  boolean hasCells() {
    return !isPrimary() || countSenders() == count;
  }

  /** The offset keeps the hottest cell, whose index is 0 at first, off the primary generator. */
  boolean containsCell(int cellIndex) {
    return (cellIndex % countSenders() + 1) % count == index;
  }
}
