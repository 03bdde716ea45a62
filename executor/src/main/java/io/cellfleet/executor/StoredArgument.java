package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.executor.codec.ArgumentCodec;
import io.cellfleet.executor.codec.Naming;
import io.cellfleet.executor.codec.StoredMembers;
import java.lang.reflect.Method;

/** The argument of one method, as an alarm, message, continuation or task stores it. Immutable. */
final class StoredArgument {
  private static final int MAX_BYTES = 256 << 10;

  private final String typeName;
  private final String storedName;
  private final String label;
  private final Class<?> type;
  private final ArgumentCodec codec;

  StoredArgument(String typeName, Method method, Class<?> type) {
    this.typeName = typeName;
    this.storedName = Naming.STORED.getName(method, method.getName());
    this.label = typeName + "." + method.getName();
    this.type = type;
    this.codec = ArgumentCodec.forStorage(type);
  }

  /** Returns the name under which the method is stored. */
  String getStoredName() {
    return storedName;
  }

  Class<?> getType() {
    return type;
  }

  /** Returns whether the argument record has any component. */
  boolean hasMembers() {
    return codec.hasMembers();
  }

  Object checkType(Record argument) {
    return type.cast(checkNotNull(argument, "The argument for %s is null", label));
  }

  /** Encodes {@code argument}, and validates it like that of a client. */
  ByteString encodeArgument(Record argument, StoredMembers members) {
    ByteString json =
        codec.encodeStoredArgument(checkType(argument), members.forMethod(typeName, storedName));
    try {
      checkArgument(
          json.size() <= MAX_BYTES,
          "expected at most %s bytes of JSON, got %s",
          MAX_BYTES,
          json.size());
      var _ = codec.decodeArgument(json);
    } catch (IllegalArgumentException e) {
      throw new InvalidArgumentException(
          "Invalid argument for %s: %s".formatted(label, e.getMessage()));
    }
    return json;
  }

  Object decodeArgument(ByteString json) {
    try {
      return codec.decodeStoredArgument(json);
    } catch (InvalidArgumentException e) {
      throw new InvalidArgumentException(
          "This version of %s cannot read the argument of an alarm or message: %s"
              .formatted(label, e.getMessage()));
    }
  }
}
