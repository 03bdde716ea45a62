package io.cellfleet.api;

import java.util.List;
import java.util.Optional;

/**
 * A durable map in ascending key order. Each entry is stored separately, so an operation decodes
 * and writes only the entries that it touches.
 *
 * <p>Reads reflect the earlier writes of the same command. A scan returns a copy, so the map may be
 * modified while the result is iterated.
 */
public interface StoredMap<K, V> {
  /** A key and its value. */
  record Entry<K, V>(K key, V value) {}

  /** Returns the value of {@code key}, if it has one. */
  Optional<V> get(K key);

  /** Returns whether {@code key} has a value, without decoding the value. */
  boolean containsKey(K key);

  /** Stores {@code value}. This counts as a write even if the value is unchanged. */
  void put(K key, V value);

  /** Deletes the entry of {@code key}, and returns whether it existed. */
  boolean remove(K key);

  /** Returns the number of entries, from a stored counter. */
  int size();

  /** Returns the first entries, at most {@code limit}. */
  List<Entry<K, V>> scanFirst(int limit);

  /** Returns the first entries with {@code fromKey <= key}, at most {@code limit}. */
  List<Entry<K, V>> scanFrom(K fromKey, int limit);

  /** Returns the first entries with {@code fromKey <= key < toKey}, at most {@code limit}. */
  List<Entry<K, V>> scanRange(K fromKey, K toKey, int limit);

  /** Returns the last entries in descending key order, at most {@code limit}. */
  List<Entry<K, V>> scanLast(int limit);

  /**
   * Returns the last entries with {@code key < toKey} in descending order, at most {@code limit}.
   */
  List<Entry<K, V>> scanBefore(K toKey, int limit);

  /**
   * Returns the last entries with {@code fromKey <= key < toKey} in descending order, at most
   * {@code limit}.
   */
  List<Entry<K, V>> scanRangeDescending(K fromKey, K toKey, int limit);
}
