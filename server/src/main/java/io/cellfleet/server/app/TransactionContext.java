package io.cellfleet.server.app;

import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.primitives.Primitives;
import com.google.protobuf.ByteString;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import io.cellfleet.core.state.Transaction;
import io.cellfleet.server.app.codec.ValueCodec;

/** The cell API over one {@link Transaction}, owned by the same thread. */
final class TransactionContext implements CellContext {
  private final String cellId;
  private final Transaction transaction;

  TransactionContext(String cellId, Transaction transaction) {
    this.cellId = cellId;
    this.transaction = transaction;
  }

  @Override
  public String getCellId() {
    return cellId;
  }

  @Override
  public <T> StoredValue<T> openValue(String name, Class<T> type, T defaultValue) {
    checkNotNull(defaultValue, "The defaultValue of state '%s' is null", name);
    ByteString key = StateKeys.createValueKey(name);
    ValueCodec<T> codec = new ValueCodec<>(type);
    return new StoredValue<>() {
      @Override
      public T get() {
        ByteString json = transaction.readKey(key);
        return json == null ? defaultValue : codec.decodeValue(json, name);
      }

      @Override
      public void set(T value) {
        transaction.writeKey(key, codec.encodeValue(value, transaction.readKey(key)));
      }

      @Override
      public void clear() {
        transaction.deleteKey(key);
      }
    };
  }

  @Override
  public <K, V> StoredMap<K, V> openMap(String name, Class<K> keyType, Class<V> valueType) {
    return new TransactionMap<>(transaction, name, Primitives.wrap(keyType), valueType);
  }
}
