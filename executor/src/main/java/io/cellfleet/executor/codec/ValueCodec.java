package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.primitives.Primitives;
import com.google.protobuf.ByteString;
import io.cellfleet.executor.codec.RecordSources.StateView;
import io.cellfleet.executor.schema.RecordConstructors;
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
          return TypeCodecs.createCodec(type, CodecScope.createRoot(Naming.JAVA));
        }
      };

  private static final ClassValue<TypeCodec> STATE_CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          TypeCodec codec = TypeCodecs.createCodec(type, CodecScope.createRoot(Naming.STORED));
          TypeCodecs.streamCodecs(codec)
              .forEach(nested -> {
                if (nested instanceof ListCodec list) {
                  list.checkStorable();
                }
              });
          return codec;
        }
      };

  private static final ClassValue<TypeCodec> OUTCOME_CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          return TypeCodecs.createCodec(type, CodecScope.createRoot(Naming.STORED));
        }
      };

  private static final ClassValue<Boolean> CONSTRUCTOR_RUNS_CODE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return TypeCodecs.streamCodecs(CODECS.get(type))
              .anyMatch(nested ->
                  nested instanceof RecordCodec record
                      && RecordConstructors.runsCode(record.findRecordType()));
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

  /**
   * Creates a codec for the result of a call or task, which has stored names and is never
   * rewritten.
   */
  public static <T> ValueCodec<T> forOutcome(Class<T> type) {
    return new ValueCodec<>(type, OUTCOME_CODECS.get(type));
  }

  /** Creates a codec for stored state, in which each record in a list must have a key. */
  public static <T> ValueCodec<T> forState(Class<T> type) {
    return new ValueCodec<>(type, STATE_CODECS.get(type));
  }

  /** Encodes {@code value}, which replaces the stored {@code previousJson} unless that is null. */
  public ByteString encodeValue(Object value, @Nullable ByteString previousJson) {
    StateMembers members = StoredMembers.NONE.forState("cell", "state", null);
    StateView state = RecordSources.forCommand().createView(ByteString.EMPTY, type, members);
    return encodeState(ByteString.EMPTY, value, previousJson, state);
  }

  /** Returns whether code can modify {@code value}, or something within it. */
  public boolean isModifiable(T value) {
    return ModifiableValues.isModifiable(codec, value);
  }

  /** Passes the size of each part of the document to {@code sizeListener}, which may throw. */
  public ByteString encodeResult(Object value, ResultFormat format, IntConsumer sizeListener) {
    checkNotNull(value, "Expected a value of %s, got null", type);
    return Json.writeDocument(
        generator -> codec.writeValue(generator, type.cast(value)),
        sizeListener,
        Json.WriteOptions.forResult(format));
  }

  /**
   * Encodes {@code value} for the {@code key} of {@code state}, which holds {@code previousJson}.
   */
  public ByteString encodeState(
      ByteString key, Object value, @Nullable ByteString previousJson, StateView state) {
    T typedValue = type.cast(checkNotNull(value, "Expected a value of %s, got null", type));
    state.recordWrite();
    boolean hasRecord = codec.findRecordType() != null;
    UnknownData previous =
        hasRecord && previousJson != null ? state.findUnknownData(key, codec, previousJson) : null;
    if (previous != null || (hasRecord && state.hasDecodedUnknownMember())) {
      return StateRewriter.encodeValue(state, key, codec, typedValue, previous);
    }
    return Json.writeDocument(
        generator -> codec.writeValue(generator, typedValue),
        _ -> {},
        Json.WriteOptions.forStorage(state.getMembers()));
  }

  /**
   * Throws {@link Json.DocumentTooLargeException} if decoding the elements of {@code json}, a value
   * of the state {@code stateName}, allocates more than {@code maxBytes}. Also throws if a
   * constructor refuses the decoded value.
   */
  public void checkReadable(ByteString json, String stateName, long maxBytes) {
    try {
      DecodingTrial.checkReadable(
          codec, json, stateName, maxBytes, CONSTRUCTOR_RUNS_CODE.get(type));
    } catch (DecodingException | JacksonException e) {
      throw createReadFailure(stateName, e);
    }
  }

  /** Returns whether {@link #checkReadable} measures {@code json}, which depends on its size. */
  public static boolean needsDecodingTrial(ByteString json, long maxBytes) {
    return DecodingTrial.hasManyElements(json, maxBytes);
  }

  TypeCodec getCodec() {
    return codec;
  }

  /** Decodes a value that any application version stored in the state {@code stateName}. */
  public T decodeValue(ByteString json, String stateName) {
    return readValue(json, stateName, null);
  }

  /**
   * Must precede {@link #decodeState}. It can allocate much for the values that were read before.
   */
  public void prepareDecoding(ByteString json, StateView state) {
    if (isTracked(state)) {
      state.prepareDecoding(json.size());
    }
  }

  /** Decodes the value of {@code key}, and adds its records to the sources of {@code state}. */
  public T decodeState(ByteString key, ByteString json, String stateName, StateView state) {
    if (!isTracked(state)) {
      return decodeValue(json, stateName);
    }
    DecodedValue decoding = state.startDecoding(key, codec, json);
    T value = readValue(json, stateName, decoding);
    state.finishDecoding(key, decoding);
    return value;
  }

  private boolean isTracked(StateView state) {
    return state.tracksReads() && codec.findRecordType() != null;
  }

  private T readValue(ByteString json, String stateName, @Nullable DecodedValue decoding) {
    try (JsonParser parser = Json.openParser(json, decoding)) {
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
