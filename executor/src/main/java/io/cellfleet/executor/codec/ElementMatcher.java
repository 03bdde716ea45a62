package io.cellfleet.executor.codec;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.cellfleet.executor.codec.RecordSources.StateView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored element that each element of a rewritten list replaces, among those with its
 * key. Each stored element is used at most once.
 *
 * <p>A decoded instance replaces the element that it was decoded from, or none if it is a copy from
 * another list. The others are matched in order. Only if their number has changed, or they are a
 * permutation of the stored ones, does each first take a stored element that it equals.
 */
final class ElementMatcher {
  record StoredElement(Object value, ByteString json) {}

  /** The elements with one key, as indexes in list order. */
  private record KeyGroup(List<Integer> indexes, List<Integer> storedIndexes) {}

  private final List<?> elements;
  private final List<StoredElement> stored;
  private final RecordCodec codec;
  private final @Nullable StateView sources;
  private final @Nullable ByteString[] previousJson;
  private final boolean[] storedMatched;

  ElementMatcher(
      List<?> elements,
      List<StoredElement> stored,
      RecordCodec codec,
      @Nullable StateView sources) {
    this.elements = elements;
    this.stored = stored;
    this.codec = codec;
    this.sources = sources;
    previousJson = new ByteString[elements.size()];
    storedMatched = new boolean[stored.size()];
    Map<Object, KeyGroup> groups = new HashMap<>();
    for (int index = 0; index < elements.size(); index++) {
      groups
          .computeIfAbsent(
              codec.getKey(elements.get(index)),
              _ -> new KeyGroup(new ArrayList<>(1), new ArrayList<>(1)))
          .indexes()
          .add(index);
    }
    for (int index = 0; index < stored.size(); index++) {
      KeyGroup group = groups.get(codec.getKey(stored.get(index).value()));
      if (group != null) {
        group.storedIndexes().add(index);
      }
    }
    groups.values().forEach(this::matchGroup);
  }

  @Nullable ByteString findPreviousJson(int index) {
    return previousJson[index];
  }

  private void matchGroup(KeyGroup group) {
    List<Integer> indexes = group.indexes();
    List<Integer> storedIndexes = group.storedIndexes();
    if (indexes.stream().allMatch(index -> findSource(index) != null)) {
      return;
    }
    if (indexes.size() > 1 || storedIndexes.size() > 1) {
      indexes.removeIf(this::tryMatchDecoded);
      storedIndexes.removeIf(storedIndex -> storedMatched[storedIndex]);
      removeElementsWithSource(indexes, storedIndexes);
      if (indexes.size() != storedIndexes.size() || isPermutation(indexes, storedIndexes)) {
        matchEqualElements(indexes, storedIndexes);
        indexes.removeIf(index -> previousJson[index] != null);
      }
    }
    for (int rank = 0; rank < Math.min(indexes.size(), storedIndexes.size()); rank++) {
      previousJson[indexes.get(rank)] = stored.get(storedIndexes.get(rank)).json();
    }
  }

  /** The position may be one in another list, so the stored JSON must also be the element's. */
  private boolean tryMatchDecoded(int index) {
    ElementIndexes.Position position =
        sources == null ? null : sources.getElementIndexes().findPosition(elements.get(index));
    if (position == null || position.index() >= stored.size() || storedMatched[position.index()]) {
      return false;
    }
    StoredElement candidate = stored.get(position.index());
    RecordSources.DecodedRecord source = findSource(index);
    ByteString inheritedJson = source == null ? position.inheritedJson() : source.json();
    if (!candidate.value().equals(elements.get(index))
        || !(candidate.json().equals(inheritedJson)
            || candidate.json().equals(encodeElement(index, inheritedJson)))) {
      return false;
    }
    previousJson[index] = candidate.json();
    storedMatched[position.index()] = true;
    return true;
  }

  /**
   * Such an element needs no match, but no other may replace the stored one that it is: its source,
   * or what an earlier write of the transaction has made of that.
   */
  private void removeElementsWithSource(List<Integer> indexes, List<Integer> storedIndexes) {
    Multiset<ByteString> available =
        HashMultiset.create(Lists.transform(storedIndexes, index -> stored.get(index).json()));
    Multiset<ByteString> documents = HashMultiset.create();
    indexes.removeIf(index -> {
      RecordSources.DecodedRecord source = findSource(index);
      if (source == null) {
        return false;
      }
      ByteString json = source.json();
      documents.add(json != null && available.contains(json) ? json : encodeElement(index, json));
      return true;
    });
    storedIndexes.removeIf(index -> documents.remove(stored.get(index).json()));
  }

  private RecordSources.@Nullable DecodedRecord findSource(int index) {
    return sources == null ? null : sources.findSource(elements.get(index), codec);
  }

  private ByteString encodeElement(int index, @Nullable ByteString inheritedJson) {
    return Json.writeDocument(
        generator -> codec.replaceValue(generator, elements.get(index), inheritedJson),
        _ -> {},
        sources);
  }

  private boolean isPermutation(List<Integer> indexes, List<Integer> storedIndexes) {
    return HashMultiset.<Object>create(Lists.transform(indexes, elements::get))
        .equals(
            HashMultiset.create(
                Lists.transform(storedIndexes, index -> stored.get(index).value())));
  }

  /** Matches by value, and removes the used {@code storedIndexes}. */
  private void matchEqualElements(List<Integer> indexes, List<Integer> storedIndexes) {
    Map<Object, Queue<Integer>> candidates = new HashMap<>();
    for (int storedIndex : storedIndexes) {
      candidates
          .computeIfAbsent(stored.get(storedIndex).value(), _ -> new ArrayDeque<>(1))
          .add(storedIndex);
    }
    for (int index : indexes) {
      Queue<Integer> matches = candidates.get(elements.get(index));
      if (matches != null && !matches.isEmpty()) {
        int storedIndex = matches.remove();
        previousJson[index] = stored.get(storedIndex).json();
        storedMatched[storedIndex] = true;
      }
    }
    storedIndexes.removeIf(storedIndex -> storedMatched[storedIndex]);
  }
}
