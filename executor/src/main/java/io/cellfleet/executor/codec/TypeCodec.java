package io.cellfleet.executor.codec;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Converts one Java type to and from JSON. Immutable and thread-safe.
 *
 * <p>A parser is passed at the first token of a value, and left at its last token.
 */
sealed interface TypeCodec
    permits ScalarCodec, StoredEnumCodec, RecordCodec, SealedCodec, ListCodec, MapCodec {
  /** Where JSON comes from, which decides how strictly it is read. */
  enum Source {
    /** A client. Unknown, missing and out-of-range members are errors. */
    REQUEST,
    /**
     * An alarm or message from any version of the application. Members may be missing. An unknown
     * one is an error unless it is null, because the call would consume the only copy of it.
     */
    TRIGGER,
    /** Any version of the application. Members may be unknown or missing. */
    STORAGE;

    /** Returns whether a member that the record lacks is skipped, given its value's first token. */
    boolean ignoresUnknown(JsonToken valueToken) {
      return this == STORAGE || (this == TRIGGER && valueToken == JsonToken.VALUE_NULL);
    }
  }

  Object readValue(JsonParser parser, Source source);

  void writeValue(JsonGenerator generator, Object value);

  /** Returns the codecs of the values directly within this type. */
  default List<TypeCodec> listChildren() {
    return List.of();
  }

  /**
   * Returns the outermost record or sealed type within this type, or null if it contains no record.
   */
  default @Nullable Class<?> findRecordType() {
    return null;
  }

  /**
   * Returns whether a record within the value has a member that its class does not declare. It
   * consumes the value only if there is none.
   */
  default boolean containsUnknownMember(JsonParser parser) {
    parser.skipChildren();
    return false;
  }

  /** Returns what a member missing from a stored record reads as, if the type has such a value. */
  Optional<Object> findZeroValue();

  /**
   * Writes a plausible request value, without running application code. The type must not be
   * recursive.
   */
  void writeSample(JsonGenerator generator, RandomGenerator random);

  /** Returns the type's OpenAPI schema, and adds the records within it to {@code schemas}. */
  Map<String, Object> describeSchema(SchemaRegistry schemas);
}
