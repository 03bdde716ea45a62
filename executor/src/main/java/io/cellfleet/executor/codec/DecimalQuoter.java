package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Turns each {@link BigDecimal} of an encoded result into a JSON string, which no client rounds.
 * Immutable and thread-safe.
 *
 * <p>Invariant: all other bytes stay. The result may come from another version of the application,
 * so a member that the type lacks, or has with another shape, is not an error.
 */
public final class DecimalQuoter {
  /** The part of a type that leads to decimals. */
  private sealed interface Shape {}

  private record DecimalShape() implements Shape {}

  private record RecordShape(Map<String, Shape> members) implements Shape {}

  private record CollectionShape(Shape element) implements Shape {}

  private static final ClassValue<Optional<DecimalQuoter>> QUOTERS =
      new ClassValue<>() {
        @Override
        protected Optional<DecimalQuoter> computeValue(Class<?> type) {
          return findShape(type).map(DecimalQuoter::new);
        }
      };

  private final Shape rootShape;

  private DecimalQuoter(Shape rootShape) {
    this.rootShape = rootShape;
  }

  /** Returns nothing if the supported {@code resultType} contains no decimal. */
  public static Optional<DecimalQuoter> findQuoter(Class<?> resultType) {
    return QUOTERS.get(resultType);
  }

  private static Optional<Shape> findShape(Type type) {
    if (type instanceof ParameterizedType generic) {
      Optional<Shape> element = findShape(List.of(generic.getActualTypeArguments()).getLast());
      return generic.getRawType() == Optional.class ? element : element.map(CollectionShape::new);
    }
    if (type instanceof Class<?> plain && plain.isRecord()) {
      Map<String, Shape> members = new HashMap<>();
      for (RecordComponent component : plain.getRecordComponents()) {
        findShape(component.getGenericType())
            .ifPresent(shape -> members.put(component.getName(), shape));
      }
      return members.isEmpty() ? Optional.empty() : Optional.of(new RecordShape(members));
    }
    return type == BigDecimal.class ? Optional.of(new DecimalShape()) : Optional.empty();
  }

  public ByteString quoteDecimals(ByteString json) {
    var output = new QuotedCopy(json);
    try (JsonParser parser = Json.openStreamParser(json)) {
      quoteValue(parser, rootShape, output);
    }
    return output.finishCopy();
  }

  private static void quoteValue(JsonParser parser, @Nullable Shape shape, QuotedCopy output) {
    JsonToken token = parser.currentToken();
    switch (shape) {
      case DecimalShape _ when token.isNumeric() -> {
        int startOffset = Json.getTokenOffset(parser);
        output.insertQuote(startOffset);
        output.insertQuote(startOffset + parser.getStringLength());
      }
      case RecordShape(Map<String, Shape> members) when token == JsonToken.START_OBJECT ->
          Json.forEachMember(parser, name -> quoteValue(parser, members.get(name), output));
      case CollectionShape(Shape element) when token == JsonToken.START_OBJECT ->
          Json.forEachMember(parser, _ -> quoteValue(parser, element, output));
      case CollectionShape(Shape element) when token == JsonToken.START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          quoteValue(parser, element, output);
        }
      }
      case null, default -> parser.skipChildren();
    }
  }

  private static final class QuotedCopy {
    /** The size of the parts of a large copy, which therefore needs no contiguous memory. */
    private static final int CHUNK_BYTES = 64 << 10;

    private final List<ByteString> chunks = new ArrayList<>();
    private final ByteBuffer buffer;
    private final ByteString.ByteIterator remaining;
    private final ByteString json;
    private int copiedBytes;

    QuotedCopy(ByteString json) {
      this.json = json;
      buffer = ByteBuffer.allocate(Math.min(json.size(), CHUNK_BYTES));
      remaining = json.iterator();
    }

    /** {@code offset} refers to the original, and must not decrease. */
    void insertQuote(int offset) {
      for (; copiedBytes < offset; copiedBytes++) {
        writeByte(remaining.nextByte());
      }
      writeByte((byte) '"');
    }

    private void writeByte(byte value) {
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
      buffer.put(value);
    }

    private void flushBuffer() {
      chunks.add(ByteString.copyFrom(buffer.flip()));
      buffer.clear();
    }

    ByteString finishCopy() {
      flushBuffer();
      chunks.add(json.substring(copiedBytes));
      return ByteString.copyFrom(chunks);
    }
  }
}
