package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.primitives.Primitives;
import com.google.protobuf.ByteString;
import io.cellfleet.executor.codec.RecordSources.StateView;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/**
 * Encodes results and stored values, and decodes stored values. Immutable and thread-safe.
 *
 * <p>Invariant: replacing a stored record keeps the members that its class does not declare, so one
 * application version does not erase the fields that another one added.
 */
public final class ValueCodec<T> {
  private static final ClassValue<TypeCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          return TypeCodecs.createCodec(type, Naming.JAVA, List.of());
        }
      };

  private static final ClassValue<TypeCodec> STATE_CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          TypeCodec codec = TypeCodecs.createCodec(type, Naming.STORED, List.of());
          codec.checkStorable(0);
          return codec;
        }
      };

  private final Class<T> type;
  private final TypeCodec codec;

  /**
   * Creates a codec. Each type is analyzed once per process.
   *
   * @throws IllegalArgumentException if {@code type} is not supported
   */
  public ValueCodec(Class<T> type) {
    this(type, CODECS.get(type));
  }

  private ValueCodec(Class<T> type, TypeCodec codec) {
    this.type = Primitives.wrap(type);
    this.codec = codec;
  }

  /** Creates a codec for stored state, in which each record in a list must have a key. */
  public static <T> ValueCodec<T> forState(Class<T> type) {
    return new ValueCodec<>(type, STATE_CODECS.get(type));
  }

  /** Encodes {@code value}, which replaces the stored {@code previousJson} unless that is null. */
  public ByteString encodeValue(Object value, @Nullable ByteString previousJson) {
    return encodeState(value, previousJson, null);
  }

  /** Passes the size of each part of the document to {@code sizeListener}, which may throw. */
  public ByteString encodeResult(Object value, IntConsumer sizeListener) {
    checkNotNull(value, "Expected a value of %s, got null", type);
    return Json.writeDocument(
        generator -> codec.writeValue(generator, type.cast(value)), sizeListener, null);
  }

  /** Like {@link #encodeValue}, but a record in {@code sources} keeps its own members. */
  public ByteString encodeState(
      Object value, @Nullable ByteString previousJson, @Nullable StateView sources) {
    checkNotNull(value, "Expected a value of %s, got null", type);
    if (sources != null) {
      sources.recordWrite();
    }
    ByteString inheritedJson =
        previousJson != null
                && !(codec instanceof ScalarCodec)
                && Json.readDocument(previousJson, codec::containsUnknownMember)
            ? previousJson
            : null;
    // Without any unknown member, no record needs a lookup.
    boolean needsSources =
        inheritedJson != null || (sources != null && sources.getUnknownMemberCount() > 0);
    return Json.writeDocument(
        generator -> codec.replaceValue(generator, type.cast(value), inheritedJson),
        _ -> {},
        needsSources ? sources : null);
  }

  /**
   * Throws {@link Json.DocumentTooLargeException} if decoding the elements of {@code json}, a value
   * of the state {@code stateName}, allocates more than {@code maxBytes}.
   */
  public void checkReadable(ByteString json, String stateName, long maxBytes) {
    try {
      DecodingTrial.checkAllocation(codec, json, stateName, maxBytes);
    } catch (DecodingException | JacksonException e) {
      throw createReadFailure(stateName, e);
    }
  }

  /** Returns whether {@link #checkReadable} measures {@code json}, which depends on its size. */
  public static boolean needsDecodingTrial(ByteString json, long maxBytes) {
    return DecodingTrial.hasManyElements(json, maxBytes);
  }

  /** Decodes a value that any application version stored in the state {@code stateName}. */
  public T decodeValue(ByteString json, String stateName) {
    return decodeState(json, stateName, null);
  }

  /**
   * Must precede {@link #decodeState}. It can allocate much for the values that were read before.
   */
  public void prepareDecoding(ByteString json, @Nullable StateView sources) {
    if (sources != null && !(codec instanceof ScalarCodec)) {
      sources.startValue(json.size());
    }
  }

  /** Like {@link #decodeValue}, and adds the value's records to {@code sources}. */
  public T decodeState(ByteString json, String stateName, @Nullable StateView sources) {
    try (JsonParser parser = Json.openParser(json, sources)) {
      return type.cast(codec.readValue(parser, TypeCodec.Source.STORAGE));
    } catch (DecodingException | JacksonException e) {
      throw createReadFailure(stateName, e);
    }
  }

  private IllegalStateException createReadFailure(String stateName, RuntimeException cause) {
    return new IllegalStateException(
        "Cannot read state '%s' as %s: %s".formatted(stateName, type.getName(), cause.getMessage()),
        cause);
  }
}
