package io.cellfleet.server.http;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** The {@code Content-Encoding} of a request's body. Thread-safe. */
final class ContentEncoding {
  /** Some clients name the body's charset in this header. */
  private static final Set<String> IDENTITY_NAMES = Set.of("identity", "utf-8", "utf8");

  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  /** Bounds the recursion of {@link GZIPInputStream#read}, which is one call per empty member. */
  private static final class BoundedGzipStream extends GZIPInputStream {
    private static final int MAX_DEPTH = 100;

    private int depth;

    BoundedGzipStream(InputStream input) throws IOException {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (++depth > MAX_DEPTH) {
        throw new ZipException("Too many consecutive empty members");
      }
      int byteCount = super.read(buffer, offset, length);
      depth--;
      return byteCount;
    }
  }

  private ContentEncoding() {}

  /** Returns the encodings that change the body of {@code request}, in lower case. */
  static List<String> listEncodings(HttpRequest request) {
    if (!request.headers().contains(HttpHeaderNames.CONTENT_ENCODING)) {
      return List.of();
    }
    return request.headers().getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
        .flatMap(LIST_SPLITTER::splitToStream)
        .map(Ascii::toLowerCase)
        .filter(name -> !IDENTITY_NAMES.contains(name))
        .limit(2) // Any second encoding is unsupported.
        .toList();
  }

  static boolean isGzip(List<String> encodings) {
    return encodings.equals(List.of("gzip")) || encodings.equals(List.of("x-gzip"));
  }

  static InputStream openGzip(ByteString body) throws IOException {
    return new BoundedGzipStream(body.newInput());
  }

  static Problem describeUnsupported(List<String> encodings) {
    return new Problem(
        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
        "unsupported_encoding",
        "Content-Encoding is '%s', expected gzip or none".formatted(String.join(", ", encodings)),
        Map.of("Accept-Encoding", "gzip"));
  }

  static Problem describeInvalidGzip(IOException failure) {
    return new Problem(
        HttpResponseStatus.BAD_REQUEST,
        "malformed_request",
        "Content-Encoding is gzip, but the body is not valid gzip: "
            + (failure instanceof EOFException ? "It is truncated" : failure.getMessage()));
  }
}
