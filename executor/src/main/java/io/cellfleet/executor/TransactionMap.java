package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import com.google.protobuf.ByteString;
import io.cellfleet.api.StoredMap;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.codec.RecordSources;
import io.cellfleet.executor.codec.StateMembers;
import io.cellfleet.executor.codec.ValueCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A stored map over one {@link Transaction}, owned by the same thread.
 *
 * <p>Invariant: the size key holds the number of entry keys, and is absent when there are none.
 */
final class TransactionMap<K, V> implements StoredMap<K, V> {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final Transaction transaction;
  private final StateAccessMeter accessMeter;
  private final String name;
  private final Class<K> keyType;
  private final StateKeys.KeyFormat keyFormat;
  private final ByteString entryPrefix;
  private final ValueCodec<V> codec;
  private final RecordSources.StateView sources;

  TransactionMap(
      Transaction transaction,
      String name,
      Class<K> keyType,
      Class<V> valueType,
      RecordSources recordSources,
      StateMembers members,
      StateAccessMeter accessMeter) {
    this.accessMeter = accessMeter;
    this.transaction = transaction;
    this.name = name;
    this.keyType = keyType;
    keyFormat = StateKeys.KeyFormat.forType(keyType);
    entryPrefix = keyFormat.createEntryPrefix(name);
    codec = ValueCodec.forState(valueType);
    sources = recordSources.createView(entryPrefix, valueType, members);
  }

  @Override
  public Optional<V> get(K key) {
    return accessMeter.measureAccess(() -> {
      ByteString entryKey = encodeKey(key);
      return Optional.ofNullable(transaction.readKey(entryKey))
          .map(json -> decodeValue(entryKey, json));
    });
  }

  @Override
  public boolean containsKey(K key) {
    return accessMeter.measureAccess(() -> transaction.readKey(encodeKey(key)) != null);
  }

  @Override
  public void put(K key, V value) {
    accessMeter.measureWrite(() -> writeEntry(key, value));
  }

  private void writeEntry(K key, V value) {
    ByteString entryKey = encodeKey(key);
    ByteString previous = transaction.readKey(entryKey);
    transaction.writeKey(
        entryKey, accessMeter.encodeState(codec, entryKey, value, previous, name, sources));
    if (previous == null) {
      writeSize(size() + 1);
    }
  }

  @Override
  public boolean remove(K key) {
    return accessMeter.measureAccess(() -> deleteEntry(key));
  }

  private boolean deleteEntry(K key) {
    transaction.checkWritable();
    ByteString entryKey = encodeKey(key);
    if (transaction.readKey(entryKey) == null) {
      return false;
    }
    transaction.deleteKey(entryKey);
    sources.recordDeletion(entryKey);
    writeSize(size() - 1);
    return true;
  }

  @Override
  public int size() {
    ByteString size = transaction.readKey(keyFormat.createSizeKey(name));
    return size == null ? 0 : Integer.parseInt(size.toStringUtf8());
  }

  private void writeSize(int size) {
    ByteString sizeKey = keyFormat.createSizeKey(name);
    if (size == 0) {
      transaction.deleteKey(sizeKey);
    } else {
      transaction.writeKey(sizeKey, ByteString.copyFromUtf8(Integer.toString(size)));
    }
  }

  @Override
  public List<Entry<K, V>> scanFirst(int limit) {
    return scanAscending(entryPrefix, keyFormat.createEntryEnd(name), limit);
  }

  @Override
  public List<Entry<K, V>> scanFrom(K fromKey, int limit) {
    return scanAscending(encodeKey(fromKey), keyFormat.createEntryEnd(name), limit);
  }

  @Override
  public List<Entry<K, V>> scanRange(K fromKey, K toKey, int limit) {
    return scanAscending(encodeKey(fromKey), encodeKey(toKey), limit);
  }

  @Override
  public List<Entry<K, V>> scanLast(int limit) {
    return scanDescending(entryPrefix, keyFormat.createEntryEnd(name), limit);
  }

  @Override
  public List<Entry<K, V>> scanBefore(K toKey, int limit) {
    return scanDescending(entryPrefix, encodeKey(toKey), limit);
  }

  @Override
  public List<Entry<K, V>> scanRangeDescending(K fromKey, K toKey, int limit) {
    return scanDescending(encodeKey(fromKey), encodeKey(toKey), limit);
  }

  private List<Entry<K, V>> scanAscending(ByteString fromKey, ByteString toKey, int limit) {
    return accessMeter.measureAccess(
        () -> readEntries(transaction.scanFrom(fromKey), fromKey, toKey, limit));
  }

  private List<Entry<K, V>> scanDescending(ByteString fromKey, ByteString toKey, int limit) {
    return accessMeter.measureAccess(
        () -> readEntries(transaction.scanBefore(toKey), fromKey, toKey, limit));
  }

  /** Decodes the entries of {@code iterator} until one is outside {@code [fromKey, toKey)}. */
  private List<Entry<K, V>> readEntries(
      Iterator<Map.Entry<ByteString, ByteString>> iterator,
      ByteString fromKey,
      ByteString toKey,
      int limit) {
    checkArgument(limit >= 0, "Cannot scan state '%s': limit=%s is negative", name, limit);
    List<Entry<K, V>> entries = new ArrayList<>();
    while (entries.size() < limit && iterator.hasNext()) {
      Map.Entry<ByteString, ByteString> stored = iterator.next();
      ByteString entryKey = stored.getKey();
      if (KEY_ORDER.compare(entryKey, fromKey) < 0 || KEY_ORDER.compare(entryKey, toKey) >= 0) {
        break;
      }
      K key = keyType.cast(keyFormat.decodeKey(entryKey.substring(entryPrefix.size())));
      entries.add(new Entry<>(key, decodeValue(entryKey, stored.getValue())));
    }
    return Collections.unmodifiableList(entries);
  }

  private V decodeValue(ByteString entryKey, ByteString json) {
    return accessMeter.decodeState(codec, entryKey, json, name, sources);
  }

  private ByteString encodeKey(K key) {
    return entryPrefix.concat(
        keyFormat.encodeKey(checkNotNull(key, "A key of state '%s' is null", name)));
  }
}
