package io.cellfleet.executor.codec;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.base.ParserBase;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads and writes JSON documents of bounded size. */
public final class Json {
  /** Twice the default cell size limit, so that a query can return a whole cell. */
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;

  /**
   * The levels of objects and arrays down to the deepest record of an argument or stored value. It
   * bounds the stack that a recursive type needs.
   */
  static final int MAX_NESTING_DEPTH = 200;

  private static final JsonFactory FACTORY =
      new Utf8JsonFactory(
          JsonFactory.builder()
              // The workers would contend for the default pool.
              .recyclerPool(JsonRecyclerPools.threadLocalPool())
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(MAX_DOCUMENT_BYTES).build()));

  /** A document is too large to be written, or to be read again. */
  public static final class DocumentTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DocumentTooLargeException(String message) {
      super(message);
    }
  }

  private static final class BoundedOutput extends OutputStream {
    private final IntConsumer sizeListener;
    private ByteString content = ByteString.EMPTY;

    BoundedOutput(IntConsumer sizeListener) {
      this.sizeListener = sizeListener;
    }

    /** The generator buffers, so a small document arrives in one call and is copied once. */
    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (length > MAX_DOCUMENT_BYTES - content.size()) {
        throw new DocumentTooLargeException(
            "A result or stored value exceeds %d bytes of JSON".formatted(MAX_DOCUMENT_BYTES));
      }
      sizeListener.accept(length);
      content = content.concat(ByteString.copyFrom(bytes, offset, length));
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }
  }

  /** Gives the codecs the document that a parser reads. */
  private static final class ReadContext extends ObjectReadContext.Base {
    private final ByteString document;
    private final @Nullable DecodedValue decoding;

    ReadContext(ByteString document, @Nullable DecodedValue decoding) {
      this.document = document;
      this.decoding = decoding;
    }
  }

  /** How the codecs write one document. */
  static final class WriteOptions extends ObjectWriteContext.Base {
    private static final WriteOptions DEFAULT = forResult(ResultFormat.DEFAULT);

    private final ResultFormat format;
    private final @Nullable StateMembers members;

    private WriteOptions(ResultFormat format, @Nullable StateMembers members) {
      this.format = format;
      this.members = members;
    }

    static WriteOptions forResult(ResultFormat format) {
      return new WriteOptions(format, null);
    }

    static WriteOptions forStorage(StateMembers members) {
      return new WriteOptions(ResultFormat.DEFAULT, members);
    }

    /** A result may be deeper, so that it can contain any stored value. */
    int getMaxNestingDepth() {
      return members == null ? 2 * MAX_NESTING_DEPTH : MAX_NESTING_DEPTH;
    }

    boolean quotesDecimals() {
      return format.quotesDecimals();
    }

    /** Returns whether the {@code Optional} at {@code path} is written as null if it is empty. */
    boolean writesNull(String path) {
      return format.writesNulls() || (members != null && members.isWidened(path));
    }
  }

  private Json() {}

  /** Returns the UTF-8 document that {@code writer} generates. */
  public static ByteString writeDocument(Consumer<JsonGenerator> writer) {
    return writeDocument(writer, _ -> {}, WriteOptions.DEFAULT);
  }

  /** Passes the size of each part to {@code sizeListener}, which may throw, before it keeps it. */
  static ByteString writeDocument(
      Consumer<JsonGenerator> writer, IntConsumer sizeListener, WriteOptions options) {
    BoundedOutput output = new BoundedOutput(sizeListener);
    try (JsonGenerator generator = FACTORY.createGenerator(options, output)) {
      writer.accept(generator);
    }
    return output.content;
  }

  /** Counts the commas, of which a list has one per element, and a map one per entry. */
  public static long estimateElementCount(ByteString json) {
    long commaCount = 0;
    for (ByteBuffer buffer : json.asReadOnlyByteBufferList()) {
      for (int index = buffer.position(); index < buffer.limit(); index++) {
        commaCount += buffer.get(index) == ',' ? 1 : 0;
      }
    }
    return commaCount;
  }

  static <T> T readDocument(ByteString json, Function<JsonParser, T> reader) {
    try (JsonParser parser = openParser(json)) {
      return reader.apply(parser);
    }
  }

  /** Returns a parser at the first token of {@code json}. */
  static JsonParser openParser(ByteString json) {
    return openParser(json, null);
  }

  /** The records that are decoded from this parser are added to {@code decoding}. */
  static JsonParser openParser(ByteString json, @Nullable DecodedValue decoding) {
    JsonParser parser = FACTORY.createParser(new ReadContext(json, decoding), json.toByteArray());
    parser.nextToken();
    return parser;
  }

  /** Like {@link #openParser(ByteString)}, but makes no copy of {@code json}. */
  static JsonParser openStreamParser(ByteString json) {
    JsonParser parser = FACTORY.createParser(new ReadContext(json, null), json.newInput());
    parser.nextToken();
    return parser;
  }

  static @Nullable DecodedValue findDecoding(JsonParser parser) {
    return ((ReadContext) parser.objectReadContext()).decoding;
  }

  static WriteOptions getOptions(JsonGenerator generator) {
    return (WriteOptions) generator.objectWriteContext();
  }

  /** Consumes one value, and returns its bytes in the parser's document. */
  static ByteString sliceValue(JsonParser parser) {
    int startOffset = getTokenOffset(parser);
    parser.skipChildren().finishToken();
    return sliceFrom(parser, startOffset);
  }

  /** Returns the offset of the current value. Unlike a token's location, it allocates nothing. */
  static int getTokenOffset(JsonParser parser) {
    return Math.toIntExact(((ParserBase) parser).getTokenCharacterOffset() - 1);
  }

  /** Returns the parser's document from the start of the current token. */
  static ByteString sliceRemainder(JsonParser parser) {
    return ((ReadContext) parser.objectReadContext()).document.substring(getTokenOffset(parser));
  }

  /** Returns the parser's document from {@code startOffset} to the end of the current token. */
  static ByteString sliceFrom(JsonParser parser, int startOffset) {
    int endOffset = Math.toIntExact(parser.currentLocation().getByteOffset());
    return ((ReadContext) parser.objectReadContext()).document.substring(startOffset, endOffset);
  }

  /**
   * Calls {@code reader} with each member name of an object, with the parser at that member's
   * value.
   */
  static void forEachMember(JsonParser parser, Consumer<String> reader) {
    forEachMember(parser, List.of(), reader);
  }

  /** The parser allocates no string for a name that is at its index in {@code expectedNames}. */
  static void forEachMember(
      JsonParser parser, List<SerializableString> expectedNames, Consumer<String> reader) {
    if (!parser.isExpectedStartObjectToken()) {
      throw DecodingException.forToken("an object", parser);
    }
    for (int index = 0; advanceToName(parser, expectedNames, index); index++) {
      String name = parser.currentName();
      parser.nextToken();
      try {
        reader.accept(name);
      } catch (DecodingException e) {
        throw e.prependPath(name);
      }
    }
  }

  /** Moves to the name of an object's member at {@code index}, or returns false at its end. */
  static boolean advanceToName(
      JsonParser parser, List<SerializableString> expectedNames, int index) {
    if (index < expectedNames.size()) {
      parser.nextName(expectedNames.get(index));
    } else {
      parser.nextName();
    }
    return parser.currentToken() == JsonToken.PROPERTY_NAME;
  }

  /** Writes a member whose value is a slice of another document. */
  static void writeRawMember(JsonGenerator generator, String name, ByteString json) {
    generator.writeName(name).writeRawValue(json.toStringUtf8());
  }

  /** Throws if a parser would refuse the member {@code name} for its length or encoding. */
  static void checkMemberName(String name) {
    FACTORY.streamReadConstraints().validateNameLength(Utf8.encodedLength(name));
  }
}
