package io.cellfleet.server.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.net.ProtocolException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/**
 * Translates S3 responses to store results. Immutable.
 *
 * <p>Invariant: a result that reports absence or success requires S3's explicit statement of it. A
 * proxy's bare 404 is not {@code NotFound}, and its empty 200 is not an empty listing.
 */
final class ResponseDecoder {
  /** MinIO appends {@code Read} or {@code Write}. S3 passes on the throttling of KMS. */
  private static final Pattern THROTTLING_CODE =
      Pattern.compile("SlowDown.*|(KMS\\.)?Throttling.*");

  /**
   * Codes with status 400 or 403 after which a retry can succeed: a stalled or damaged upload,
   * credentials that are about to be refreshed, and a signing time that is now corrected.
   */
  private static final Set<String> TRANSIENT_CODES =
      Set.of(
          "RequestTimeout",
          "IncompleteBody",
          "BadDigest",
          "XAmzContentChecksumMismatch",
          "ExpiredToken",
          "TokenRefreshRequired",
          "RequestTimeTooSkewed");

  /** What follows from one response. */
  sealed interface Outcome {}

  record Complete(StoreResult result) implements Outcome {}

  /**
   * A truncated page without a key, as from a range of delete markers. Only its token continues it.
   */
  record EmptyPage(StoreRequest.ListKeys request, String continuationToken) implements Outcome {}

  private final String keyPrefix;

  ResponseDecoder(BucketLocation location) {
    this.keyPrefix = location.resolveKey("");
  }

  Outcome decodeResponse(StoreRequest request, S3Response response) {
    if (response.status() / 100 != 2) {
      return new Complete(decodeError(request, response));
    }
    try {
      return switch (request) {
        case StoreRequest.Get _ ->
            new Complete(new StoreResult.Found(response.body(), getEtag(response)));
        case StoreRequest.GetRange range -> new Complete(decodeRange(range, response));
        // S3 can report an error in the body after it has sent status 200.
        case StoreRequest.Create _, StoreRequest.Replace _ ->
            new Complete(
                !response.body().isEmpty() && isError(new XmlDocument(response.body()))
                    ? decodeError(request, response)
                    : new StoreResult.Stored(getEtag(response)));
        case StoreRequest.ListKeys list -> {
          var xml = new XmlDocument(response.body());
          yield isError(xml)
              ? new Complete(decodeError(request, response))
              : decodeListing(list, xml);
        }
        case StoreRequest.Delete _ -> {
          var xml = new XmlDocument(response.body());
          yield new Complete(isError(xml) ? decodeError(request, response) : decodeDeletion(xml));
        }
      };
    } catch (XMLStreamException | ProtocolException | IllegalArgumentException e) {
      return new Complete(
          new StoreResult.Indeterminate(
              "Malformed response with status=" + response.status() + ": " + e.getMessage()));
    }
  }

  private static StoreResult decodeRange(StoreRequest.GetRange range, S3Response response)
      throws ProtocolException {
    ByteString body = response.body();
    // Any status but 206 means that the server ignored Range and sent the whole object.
    int start = response.status() == 206 ? 0 : (int) Math.min(range.offset(), body.size());
    int length = Math.min(range.length(), body.size() - start);
    return new StoreResult.Found(body.substring(start, start + length), getEtag(response));
  }

  private Outcome decodeListing(StoreRequest.ListKeys list, XmlDocument xml)
      throws ProtocolException {
    requireElement(xml, "/ListBucketResult/IsTruncated");
    boolean urlEncoded = xml.getText("/ListBucketResult/EncodingType").equals("url");
    List<String> keys = new ArrayList<>();
    for (String text : xml.getTexts("/ListBucketResult/Contents/Key")) {
      String key = urlEncoded ? URLDecoder.decode(text, UTF_8) : text;
      if (!key.startsWith(keyPrefix)) {
        throw new ProtocolException("listed key=" + key + " is outside prefix=" + keyPrefix);
      }
      keys.add(key.substring(keyPrefix.length()));
    }
    boolean truncated = Boolean.parseBoolean(xml.getText("/ListBucketResult/IsTruncated"));
    if (truncated && keys.isEmpty()) {
      String token = xml.getText("/ListBucketResult/NextContinuationToken");
      if (token.isEmpty()) {
        throw new ProtocolException(
            "a truncated listing has neither a key nor a continuation token");
      }
      return new EmptyPage(list, token);
    }
    return new Complete(new StoreResult.Listed(keys, truncated));
  }

  private static StoreResult decodeDeletion(XmlDocument xml) throws ProtocolException {
    requireElement(xml, "/DeleteResult");
    int failedCount = xml.getTexts("/DeleteResult/Error").size();
    if (failedCount == 0) {
      return new StoreResult.Deleted();
    }
    List<String> codes = xml.getTexts("/DeleteResult/Error/Code");
    if (codes.stream().anyMatch(THROTTLING_CODE.asMatchPredicate())) {
      return new StoreResult.Throttled();
    }
    String reason =
        "Batch delete failed for %d keys; key=%s has code=%s"
            .formatted(
                failedCount,
                xml.getText("/DeleteResult/Error/Key"),
                xml.getText("/DeleteResult/Error/Code"));
    return codes.contains("AccessDenied")
        ? new StoreResult.Refused(reason)
        : new StoreResult.Indeterminate(reason);
  }

  private static StoreResult decodeError(StoreRequest request, S3Response response) {
    int status = response.status();
    if (status == 412
        && (request instanceof StoreRequest.Create || request instanceof StoreRequest.Replace)) {
      return new StoreResult.PreconditionFailed();
    }
    if (status == 416 && request instanceof StoreRequest.GetRange) {
      // S3 sends no ETag for a range that starts past the end of the object.
      return new StoreResult.Found(
          ByteString.EMPTY, response.headers().get(HttpHeaderNames.ETAG, ""));
    }
    String code = "";
    String reason = "HTTP " + status;
    try {
      XmlDocument xml = new XmlDocument(response.body());
      code = xml.getText("/Error/Code");
      reason += " " + code + ": " + xml.getText("/Error/Message");
    } catch (XMLStreamException e) {
      reason += " without an S3 error document";
    }
    if (status == 404 && code.equals("NoSuchKey")) {
      return new StoreResult.NotFound();
    }
    if (status == 429 || THROTTLING_CODE.matcher(code).matches()) {
      return new StoreResult.Throttled();
    }
    // A redirect is not followed: its target would receive the session token and the data.
    String bucketRegion = response.headers().get("x-amz-bucket-region");
    if (bucketRegion != null
        && (status / 100 == 3 || code.equals("AuthorizationHeaderMalformed"))) {
      reason += " (set AWS_REGION=" + bucketRegion + ")";
    }
    return (status >= 500 && status != 501)
            || status == 200
            || status == 408
            || status == 409
            || TRANSIENT_CODES.contains(code)
        ? new StoreResult.Indeterminate(reason)
        : new StoreResult.Refused(reason);
  }

  private static boolean isError(XmlDocument xml) {
    return xml.hasElement("/Error/Code");
  }

  private static void requireElement(XmlDocument xml, String path) throws ProtocolException {
    if (!xml.hasElement(path)) {
      throw new ProtocolException("element " + path + " is missing");
    }
  }

  private static String getEtag(S3Response response) throws ProtocolException {
    String etag = response.headers().get(HttpHeaderNames.ETAG);
    if (etag == null) {
      throw new ProtocolException("header ETag is missing");
    }
    return etag;
  }
}
