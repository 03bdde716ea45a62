package io.cellfleet.executor.codec;

import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.json.UTF8StreamJsonParser;

/**
 * Parses UTF-8 without a table of member names. Map keys are such names, and Jackson's table is
 * shared by all documents, refuses keys whose hashes collide, and grows in quadratic time.
 *
 * <p>Jackson's own factory would then parse characters, which have no byte offsets.
 */
final class Utf8JsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  Utf8JsonFactory(JsonFactoryBuilder builder) {
    super(builder.disable(Feature.CANONICALIZE_PROPERTY_NAMES));
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext readContext, IOContext ioContext, byte[] data, int offset, int length) {
    return createUtf8Parser(readContext, ioContext, null, data, offset, offset + length);
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext readContext, IOContext ioContext, InputStream input) {
    return createUtf8Parser(readContext, ioContext, input, ioContext.allocReadIOBuffer(), 0, 0);
  }

  /** With an {@code input}, the parser recycles {@code buffer} when it is closed. */
  private JsonParser createUtf8Parser(
      ObjectReadContext readContext,
      IOContext ioContext,
      @Nullable InputStream input,
      byte[] buffer,
      int startOffset,
      int endOffset) {
    return new UTF8StreamJsonParser(
        readContext,
        ioContext,
        readContext.getStreamReadFeatures(_streamReadFeatures),
        readContext.getFormatReadFeatures(_formatReadFeatures),
        input,
        _byteSymbolCanonicalizer.makeChildOrPlaceholder(_factoryFeatures),
        buffer,
        startOffset,
        endOffset,
        0,
        input != null);
  }
}
