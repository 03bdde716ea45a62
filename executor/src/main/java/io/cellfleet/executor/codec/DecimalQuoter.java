package io.cellfleet.executor.codec;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Converts each {@link BigDecimal} of an encoded result between a JSON number and a JSON string,
 * which no client rounds. Immutable and thread-safe.
 *
 * <p>The cell's owner writes the requested form. The entry node converts the result of an owner of
 * 0.3.0, and the replay of a command that first asked for the other form.
 *
 * <p>Invariant: all other bytes stay. The result may come from another version of the application,
 * so a member that the type lacks, or has with another shape, is not an error.
 */
public final class DecimalQuoter {
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*+)(\\.[0-9]++)?([eE][+-]?[0-9]++)?");

  private static final ClassValue<Optional<DecimalQuoter>> QUOTERS =
      new ClassValue<>() {
        @Override
        protected Optional<DecimalQuoter> computeValue(Class<?> type) {
          TypeCodec codec = TypeCodecs.createCodec(type, CodecScope.createRoot(Naming.JAVA));
          return Optional.of(codec).filter(DecimalQuoter::containsDecimal).map(DecimalQuoter::new);
        }
      };

  private final TypeCodec rootCodec;

  private DecimalQuoter(TypeCodec rootCodec) {
    this.rootCodec = rootCodec;
  }

  /** Returns nothing if the supported {@code resultType} contains no decimal. */
  public static Optional<DecimalQuoter> findQuoter(Class<?> resultType) {
    return QUOTERS.get(resultType);
  }

  private static boolean containsDecimal(TypeCodec rootCodec) {
    return TypeCodecs.streamCodecs(rootCodec).anyMatch(DecimalQuoter::isDecimal);
  }

  private static boolean isDecimal(@Nullable TypeCodec codec) {
    return codec instanceof ScalarCodec scalar
        && scalar.syntax() == ScalarCodec.Syntax.NUMBER_OR_STRING;
  }

  public ByteString quoteDecimals(ByteString json) {
    return editDecimals(
        json,
        (parser, output) -> {
          if (parser.currentToken().isNumeric()) {
            int startOffset = Json.getTokenOffset(parser);
            output.insertQuote(startOffset);
            output.insertQuote(startOffset + parser.getStringLength());
          }
        });
  }

  public ByteString unquoteDecimals(ByteString json) {
    return editDecimals(
        json,
        (parser, output) -> {
          if (parser.hasToken(JsonToken.VALUE_STRING)
              && JSON_NUMBER.matcher(parser.getString()).matches()) {
            int startOffset = Json.getTokenOffset(parser);
            output.removeQuote(startOffset);
            output.removeQuote(startOffset + 1 + parser.getStringLength());
          }
        });
  }

  private ByteString editDecimals(ByteString json, BiConsumer<JsonParser, EditedCopy> editor) {
    var output = new EditedCopy(json);
    try (JsonParser parser = Json.openStreamParser(json)) {
      visitDecimals(parser, rootCodec, () -> editor.accept(parser, output));
    }
    return output.finishCopy();
  }

  /** Runs {@code visitor} with the parser at each scalar that {@code codec} has as a decimal. */
  private static void visitDecimals(
      JsonParser parser, @Nullable TypeCodec codec, Runnable visitor) {
    JsonToken token = parser.currentToken();
    switch (codec) {
      case ScalarCodec _ when isDecimal(codec) && token.isScalarValue() -> visitor.run();
      case RecordCodec record when token == JsonToken.START_OBJECT ->
          Json.forEachMember(
              parser,
              name -> {
                RecordMember member = record.findMember(name);
                visitDecimals(parser, member == null ? null : member.getCodec(), visitor);
              });
      case SealedCodec sealed -> visitDecimals(parser, sealed.findAlternative(parser), visitor);
      case MapCodec map when token == JsonToken.START_OBJECT ->
          Json.forEachMember(parser, _ -> visitDecimals(parser, map.valueCodec(), visitor));
      case ListCodec list when token == JsonToken.START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          visitDecimals(parser, list.elementCodec(), visitor);
        }
      }
      case null, default -> parser.skipChildren();
    }
  }

  private static final class EditedCopy {
    /** The size of the parts of a large copy, which therefore needs no contiguous memory. */
    private static final int CHUNK_BYTES = 64 << 10;

    private final List<ByteString> chunks = new ArrayList<>();
    private final ByteBuffer buffer;
    private final ByteString.ByteIterator remaining;
    private final ByteString json;
    private int copiedBytes;

    EditedCopy(ByteString json) {
      this.json = json;
      buffer = ByteBuffer.allocate(Math.min(json.size(), CHUNK_BYTES));
      remaining = json.iterator();
    }

    void insertQuote(int offset) {
      copyUntil(offset);
      writeByte((byte) '"');
    }

    void removeQuote(int offset) {
      copyUntil(offset);
      var _ = remaining.nextByte();
      copiedBytes++;
    }

    /** {@code offset} refers to the original, and must not decrease. */
    private void copyUntil(int offset) {
      for (; copiedBytes < offset; copiedBytes++) {
        writeByte(remaining.nextByte());
      }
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
