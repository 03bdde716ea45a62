package io.cellfleet.store;

import com.google.common.primitives.Ints;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Verifies the digests that a request declares for its body. */
final class Checksums {
  private static final Map<String, Supplier<Checksum>> CRCS_BY_HEADER =
      Map.of("x-amz-checksum-crc32", CRC32::new, "x-amz-checksum-crc32c", CRC32C::new);

  private Checksums() {}

  /**
   * Returns the checksum headers that S3 repeats in its response, or throws {@link S3Exception}.
   */
  static Map<String, String> verifyBody(ReceivedRequest request) {
    verifyDigest(request, HttpHeaderNames.CONTENT_MD5, request.bodyMd5().asBytes());
    Map<String, String> verified = new HashMap<>();
    CRCS_BY_HEADER.forEach((header, algorithm) -> {
      if (request.getHeader(header) != null) {
        Checksum crc = algorithm.get();
        for (ByteBuffer block : request.body().nioBuffers()) {
          crc.update(block);
        }
        verified.put(header, verifyDigest(request, header, Ints.toByteArray((int) crc.getValue())));
      }
    });
    return verified;
  }

  /** Returns {@code digest} in Base64, unless {@code header} has another value. */
  private static String verifyDigest(ReceivedRequest request, CharSequence header, byte[] digest) {
    String expected = request.getHeader(header);
    String actual = Base64.getEncoder().encodeToString(digest);
    if (expected != null && !expected.equals(actual)) {
      throw new S3Exception(
          S3Error.BAD_DIGEST,
          "The body has %s=%s, expected %s".formatted(header, actual, expected));
    }
    return actual;
  }
}
