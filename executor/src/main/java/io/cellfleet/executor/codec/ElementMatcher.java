package io.cellfleet.executor.codec;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.cellfleet.executor.WorkerThread;
import io.cellfleet.executor.codec.DecodedValue.RecordSource;
import io.cellfleet.executor.codec.RecordSources.StateView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored element that each element of a rewritten list replaces. Each stored element is
 * used at most once.
 *
 * <p>A decoded instance replaces a stored element with its own key and unknown data. A new instance
 * replaces the stored element with its key. If several have that key, it must have the index of its
 * predecessor. Everything else is ambiguous, and is reported instead of being guessed.
 */
final class ElementMatcher {
  /** The elements with one key. */
  private static final class KeyGroup {
    /** The indexes of the new instances, ascending. */
    final List<Integer> newIndexes = new ArrayList<>(1);

    final List<Integer> decodedIndexes = new ArrayList<>(0);

    /** The indexes of the unmatched stored elements, ascending. */
    final List<Integer> storedIndexes = new ArrayList<>(1);

    /** Includes the matched ones. */
    int storedCount;
  }

  private final ListCodec codec;
  private final List<Object> elements;
  private final UnknownData.InList stored;
  private final StateView state;
  private final Consumer<UnknownMember> ambiguityListener;

  /** By element index: the index of the stored element that it replaces, or -1. */
  private final int[] predecessors;

  private final boolean[] storedMatched;

  /** The indexes of the new instances that were matched by index, since their key is not unique. */
  private final BitSet matchedByIndex = new BitSet();

  private int matchCount;

  /** {@code ambiguityListener} may throw. Otherwise the ambiguous elements have no predecessor. */
  ElementMatcher(
      ListCodec codec,
      List<Object> elements,
      UnknownData.InList stored,
      StateView state,
      Consumer<UnknownMember> ambiguityListener) {
    this.codec = codec;
    this.elements = elements;
    this.stored = stored;
    this.state = state;
    this.ambiguityListener = ambiguityListener;
    predecessors = new int[elements.size()];
    Arrays.fill(predecessors, -1);
    storedMatched = new boolean[stored.elements().size()];
    if (stored.instances() != null) {
      matchByIdentity(stored.instances());
    }
    // An append or a removal needs no keys.
    if (matchCount < Math.min(elements.size(), storedMatched.length)) {
      matchByKey(stored.decodeElements(codec.elementCodec()));
    }
    if (codec.isSet() && matchCount < storedMatched.length) {
      checkMergedElements(stored.decodeElements(codec.elementCodec()));
    }
  }

  boolean isMatchedByIndex(int index) {
    return matchedByIndex.get(index);
  }

  private boolean hasPredecessor(int index) {
    return predecessors[index] >= 0;
  }

  @Nullable UnknownData findPredecessorData(int index) {
    return hasPredecessor(index) ? stored.elements().get(predecessors[index]) : null;
  }

  /** Calls {@code action} with the unknown data of each stored element that has no successor. */
  void forEachRemoved(Consumer<@Nullable UnknownData> action) {
    for (int storedIndex = 0; storedIndex < storedMatched.length; storedIndex++) {
      if (!storedMatched[storedIndex]) {
        action.accept(stored.elements().get(storedIndex));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal elements can have different unknown data.
  private void matchByIdentity(List<Object> instances) {
    for (int index = 0; index < elements.size(); index++) {
      RecordSource source = findSource(index);
      int storedIndex = source == null ? -1 : source.elementIndex();
      if (storedIndex >= 0
          && storedIndex < instances.size()
          && !storedMatched[storedIndex]
          && instances.get(storedIndex) == elements.get(index)) {
        addMatch(index, storedIndex);
      }
    }
  }

  private void matchByKey(List<Object> storedValues) {
    Map<Object, KeyGroup> groups = new HashMap<>();
    for (int index = 0; index < elements.size(); index++) {
      if (!hasPredecessor(index)) {
        WorkerThread.checkCancellation();
        KeyGroup group =
            groups.computeIfAbsent(codec.getElementKey(elements.get(index)), _ -> new KeyGroup());
        (findSource(index) == null ? group.newIndexes : group.decodedIndexes).add(index);
      }
    }
    for (int storedIndex = 0; storedIndex < storedValues.size(); storedIndex++) {
      KeyGroup group = groups.get(codec.getElementKey(storedValues.get(storedIndex)));
      if (group != null) {
        group.storedCount++;
        if (!storedMatched[storedIndex]) {
          group.storedIndexes.add(storedIndex);
        }
      }
    }
    for (KeyGroup group : groups.values()) {
      WorkerThread.checkCancellation();
      if (!group.decodedIndexes.isEmpty()) {
        matchDecodedInstances(group);
      }
      matchNewInstances(group, storedValues);
    }
  }

  /**
   * Matches the instances of another decoding, for example one before the command's last write.
   * Stored elements with equal unknown data are interchangeable, so the same index is preferred.
   */
  private void matchDecodedInstances(KeyGroup group) {
    for (int storedIndex : group.storedIndexes) {
      if (Collections.binarySearch(group.decodedIndexes, storedIndex) >= 0
          && UnknownData.hasEqualContent(
              stored.elements().get(storedIndex), findSourceData(storedIndex))) {
        addMatch(storedIndex, storedIndex);
      }
    }
    group.storedIndexes.removeIf(storedIndex -> storedMatched[storedIndex]);
    Map<List<Object>, Queue<Integer>> candidates = new HashMap<>();
    for (int storedIndex : group.storedIndexes) {
      candidates
          .computeIfAbsent(
              UnknownData.listContent(stored.elements().get(storedIndex)), _ -> new ArrayDeque<>(1))
          .add(storedIndex);
    }
    for (int index : group.decodedIndexes) {
      Queue<Integer> matches =
          hasPredecessor(index)
              ? null
              : candidates.get(UnknownData.listContent(findSourceData(index)));
      if (matches != null && !matches.isEmpty()) {
        addMatch(index, matches.remove());
      }
    }
    group.storedIndexes.removeIf(storedIndex -> storedMatched[storedIndex]);
  }

  private void matchNewInstances(KeyGroup group, List<Object> storedValues) {
    List<Integer> indexes = group.newIndexes;
    if (indexes.isEmpty() || group.storedIndexes.isEmpty()) {
      return;
    }
    if (indexes.size() == 1 && group.storedCount == 1) {
      addMatch(indexes.getFirst(), group.storedIndexes.getFirst());
      return;
    }
    UnknownMember member = null;
    for (int storedIndex : group.storedIndexes) {
      member =
          UnknownMember.selectStricter(
              member, UnknownData.findStrictestMember(stored.elements().get(storedIndex)));
    }
    // Several new instances may have changed their order, which only a permutation reveals.
    if (indexes.equals(group.storedIndexes)
        && (member == null || !isReordered(indexes, storedValues))) {
      for (int index : indexes) {
        addMatch(index, index);
        matchedByIndex.set(index);
      }
    } else if (member != null) {
      ambiguityListener.accept(member);
    }
  }

  /** Elements that differ only in unknown members are one element of this version's set. */
  private void checkMergedElements(List<Object> storedValues) {
    Multiset<Object> storedCounts = HashMultiset.create(storedValues);
    UnknownMember member = stored.strictestMember();
    if (member != null && elements.stream().anyMatch(element -> storedCounts.count(element) > 1)) {
      ambiguityListener.accept(member);
    }
  }

  private boolean isReordered(List<Integer> indexes, List<Object> storedValues) {
    List<Object> newValues = Lists.transform(indexes, elements::get);
    List<Object> oldValues = Lists.transform(indexes, storedValues::get);
    return !newValues.equals(oldValues)
        && HashMultiset.create(newValues).equals(HashMultiset.create(oldValues));
  }

  private void addMatch(int index, int storedIndex) {
    predecessors[index] = storedIndex;
    storedMatched[storedIndex] = true;
    matchCount++;
  }

  /** Returns null unless the element at {@code index} keeps its own unknown data. */
  private @Nullable RecordSource findSource(int index) {
    RecordSource source = state.findSource(elements.get(index));
    return source != null && state.isApplicable(source, codec.getRecordCodec(elements.get(index)))
        ? source
        : null;
  }

  private @Nullable UnknownData findSourceData(int index) {
    RecordSource source = findSource(index);
    return source == null ? null : source.data();
  }
}
