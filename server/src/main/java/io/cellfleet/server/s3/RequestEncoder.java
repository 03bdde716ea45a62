package io.cellfleet.server.s3;

import com.google.common.escape.Escaper;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Ints;
import com.google.common.xml.XmlEscapers;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;

/** Translates store requests to the S3 REST API. Immutable. */
final class RequestEncoder {
  static final String CHECKSUM_HEADER = "x-amz-checksum-crc32";

  private static final int MAX_PAGE_KEYS = 1_000;
  private static final Escaper PATH_ESCAPER = new PercentEscaper("-._~/", false);
  private static final Escaper QUERY_ESCAPER = new PercentEscaper("-._~", false);

  private final BucketLocation location;
  private final String bucketPath;
  private final String objectPathPrefix;

  RequestEncoder(BucketLocation location, S3Endpoint endpoint) {
    this.location = location;
    this.bucketPath = endpoint.bucketPath().isEmpty() ? "/" : endpoint.bucketPath();
    this.objectPathPrefix = endpoint.bucketPath() + "/";
  }

  S3Request encodeRequest(StoreRequest request) {
    return switch (request) {
      case StoreRequest.Get get -> encodeGet(get.key(), Map.of());
      case StoreRequest.GetRange range -> {
        // HTTP has no empty range, so length 0 fetches one byte, which the decoder discards.
        long lastOffset = range.offset() + Math.max(1, range.length()) - 1;
        yield encodeGet(range.key(), Map.of("range", "bytes=" + range.offset() + "-" + lastOffset));
      }
      case StoreRequest.Create create ->
          encodePut(create.key(), "if-none-match", "*", create.body());
      case StoreRequest.Replace replace ->
          encodePut(replace.key(), "if-match", replace.expectedEtag(), replace.body());
      case StoreRequest.ListKeys list -> encodeList(list, MAX_PAGE_KEYS);
      case StoreRequest.Delete delete -> encodeDelete(delete.keys());
    };
  }

  private S3Request encodeGet(String key, Map<String, String> headers) {
    return new S3Request(HttpMethod.GET, encodePath(key), "", headers, ByteString.EMPTY);
  }

  /**
   * With the checksum, the store refuses a body that was damaged in transit instead of
   * acknowledging it. A bucket with Object Lock also requires one. The JDK computes CRC32 with CPU
   * instructions.
   */
  private S3Request encodePut(
      String key, String conditionHeader, String condition, ByteString body) {
    var crc = new CRC32();
    body.asReadOnlyByteBufferList().forEach(crc::update);
    Map<String, String> headers =
        Map.of(
            conditionHeader,
            condition,
            CHECKSUM_HEADER,
            Base64.getEncoder().encodeToString(Ints.toByteArray((int) crc.getValue())));
    return new S3Request(HttpMethod.PUT, encodePath(key), "", headers, body);
  }

  private String encodePath(String key) {
    return objectPathPrefix + PATH_ESCAPER.escape(location.resolveKey(key));
  }

  S3Request encodeList(StoreRequest.ListKeys list, int maxKeys) {
    String query =
        "encoding-type=url&list-type=2&max-keys="
            + maxKeys
            + "&prefix="
            + QUERY_ESCAPER.escape(location.resolveKey(list.prefix()));
    if (!list.continuationToken().isEmpty()) {
      query += "&continuation-token=" + QUERY_ESCAPER.escape(list.continuationToken());
    }
    if (!list.startAfter().isEmpty()) {
      query += "&start-after=" + QUERY_ESCAPER.escape(location.resolveKey(list.startAfter()));
    }
    return new S3Request(HttpMethod.GET, bucketPath, query, Map.of(), ByteString.EMPTY);
  }

  @SuppressWarnings("deprecation") // DeleteObjects requires Content-MD5.
  private S3Request encodeDelete(List<String> keys) {
    StringBuilder xml =
        new StringBuilder("<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">");
    for (String key : keys) {
      // The attribute escaper also escapes line breaks, which an XML parser would normalize.
      String escapedKey = XmlEscapers.xmlAttributeEscaper().escape(location.resolveKey(key));
      xml.append("<Object><Key>").append(escapedKey).append("</Key></Object>");
    }
    ByteString body = ByteString.copyFromUtf8(xml + "<Quiet>true</Quiet></Delete>");
    byte[] digest = Hashing.md5().hashBytes(body.toByteArray()).asBytes();
    Map<String, String> headers =
        Map.of(
            "content-md5",
            Base64.getEncoder().encodeToString(digest),
            "content-type",
            "application/xml");
    return new S3Request(HttpMethod.POST, bucketPath, "delete=", headers, body);
  }
}
