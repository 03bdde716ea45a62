package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import com.google.protobuf.ByteString;
import io.cellfleet.api.StoredMap;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.codec.RecordSources;
import io.cellfleet.executor.codec.ValueCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A stored map over one {@link Transaction}, owned by the same thread.
 *
 * <p>Invariant: the size key holds the number of entry keys, and is absent when there are none.
 */
final class TransactionMap<K, V> implements StoredMap<K, V> {
  private final Transaction transaction;
  private final StateAccessMeter accessMeter;
  private final String name;
  private final Class<K> keyType;
  private final StateKeys.KeyFormat keyFormat;
  private final ByteString entryPrefix;
  private final ValueCodec<V> codec;
  private final RecordSources.@Nullable StateView sources;

  TransactionMap(
      Transaction transaction,
      String name,
      Class<K> keyType,
      Class<V> valueType,
      @Nullable RecordSources recordSources,
      StateAccessMeter accessMeter) {
    this.accessMeter = accessMeter;
    this.transaction = transaction;
    this.name = name;
    this.keyType = keyType;
    keyFormat = StateKeys.KeyFormat.forType(keyType);
    entryPrefix = keyFormat.createEntryPrefix(name);
    codec = ValueCodec.forState(valueType);
    sources = recordSources == null ? null : recordSources.createView(entryPrefix, valueType);
  }

  @Override
  public Optional<V> get(K key) {
    return accessMeter.measureAccess(
        () -> Optional.ofNullable(transaction.readKey(encodeKey(key))).map(this::decodeValue));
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
    transaction.writeKey(entryKey, accessMeter.encodeState(codec, value, previous, name, sources));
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
    if (sources != null) {
      sources.recordWrite();
    }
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
    return scanEntries(entryPrefix, null, limit);
  }

  @Override
  public List<Entry<K, V>> scanFrom(K fromKey, int limit) {
    return scanEntries(encodeKey(fromKey), null, limit);
  }

  @Override
  public List<Entry<K, V>> scanRange(K fromKey, K toKey, int limit) {
    return scanEntries(encodeKey(fromKey), encodeKey(toKey), limit);
  }

  private List<Entry<K, V>> scanEntries(ByteString fromKey, @Nullable ByteString toKey, int limit) {
    checkArgument(limit >= 0, "Cannot scan state '%s': limit=%s is negative", name, limit);
    return accessMeter.measureAccess(() -> readEntries(fromKey, toKey, limit));
  }

  private List<Entry<K, V>> readEntries(ByteString fromKey, @Nullable ByteString toKey, int limit) {
    List<Entry<K, V>> entries = new ArrayList<>();
    Iterator<Map.Entry<ByteString, ByteString>> iterator = transaction.scanFrom(fromKey);
    while (entries.size() < limit && iterator.hasNext()) {
      Map.Entry<ByteString, ByteString> stored = iterator.next();
      ByteString entryKey = stored.getKey();
      if (!entryKey.startsWith(entryPrefix)
          || (toKey != null
              && ByteString.unsignedLexicographicalComparator().compare(entryKey, toKey) >= 0)) {
        break;
      }
      K key = keyType.cast(keyFormat.decodeKey(entryKey.substring(entryPrefix.size())));
      entries.add(new Entry<>(key, decodeValue(stored.getValue())));
    }
    return Collections.unmodifiableList(entries);
  }

  private V decodeValue(ByteString json) {
    return accessMeter.decodeState(codec, json, name, sources);
  }

  private ByteString encodeKey(K key) {
    return entryPrefix.concat(
        keyFormat.encodeKey(checkNotNull(key, "A key of state '%s' is null", name)));
  }
}
