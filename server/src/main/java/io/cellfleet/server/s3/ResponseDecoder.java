package io.cellfleet.server.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.server.s3.Outcome.Complete;
import io.cellfleet.server.s3.Outcome.Unrecognized;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.net.ProtocolException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/**
 * Translates S3 responses to store results. Immutable.
 *
 * <p>Invariant: a definite result needs evidence that a gateway's own page cannot give by accident,
 * whatever its status and headers.
 *
 * <ul>
 *   <li>A PUT needs a digest of its body: the CRC32 that was sent, or the MD5 as its ETag. With
 *       SSE-KMS the ETag is no MD5, and S3 returns the CRC32.
 *   <li>A GET needs a body that begins with a frame, whose checksum covers the key. Any other body
 *       is either a damaged object or not the object, and a listing of the key decides which.
 *   <li>A listing, a deletion and every error need S3's XML document for that request.
 * </ul>
 */
final class ResponseDecoder {
  /**
   * S3 passes on the throttling of KMS. MinIO's {@code SlowDownRead} means that one object is
   * unreadable, which no lower rate changes.
   */
  private static final Pattern THROTTLING_CODE =
      Pattern.compile("SlowDown(?!Read).*|(KMS\\.)?Throttling.*");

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

  /** Codes with status 400 that reject credentials. Other rejections have status 401 or 403. */
  private static final Set<String> TOKEN_CODES =
      Set.of("ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidTokenId");

  private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d+)-\\d+/(\\d+)");

  private final String keyPrefix;

  ResponseDecoder(BucketLocation location) {
    this.keyPrefix = location.resolveKey("");
  }

  Outcome decodeResponse(StoreRequest request, S3Request encoded, S3Response response) {
    try {
      if (!response.headers().get(HttpHeaderNames.AGE, "0").equals("0")) {
        throw new ProtocolException("header Age shows that it comes from a cache");
      }
      if (response.status() / 100 != 2) {
        return new Complete(decodeError(request, response));
      }
      return switch (request) {
        case StoreRequest.Get get -> decodeObject(get.key(), 0, Integer.MAX_VALUE, response);
        case StoreRequest.GetRange range ->
            decodeObject(range.key(), range.offset(), range.length(), response);
        case StoreRequest.Create put when response.body().isEmpty() ->
            decodePut(put.body(), encoded, response);
        case StoreRequest.Replace put when response.body().isEmpty() ->
            decodePut(put.body(), encoded, response);
        default -> new Complete(decodeDocument(request, response, parseDocument(response)));
      };
    } catch (ProtocolException | IllegalArgumentException e) {
      return new Unrecognized(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns whether {@code response} is an error that new credentials may avoid. Stores differ in
   * their codes for a changed secret or a revoked session, so the status decides where it can.
   */
  static boolean isCredentialRejection(S3Response response) {
    try {
      return switch (response.status()) {
        case 401, 403 -> true;
        case 400 -> TOKEN_CODES.contains(parseDocument(response).getText("/Error/Code"));
        default -> false;
      };
    } catch (ProtocolException _) {
      return false;
    }
  }

  private static Outcome decodePut(ByteString body, S3Request encoded, S3Response response)
      throws ProtocolException {
    String checksum = response.headers().get(RequestEncoder.CHECKSUM_HEADER, "");
    return checksum.equals(encoded.headers().get(RequestEncoder.CHECKSUM_HEADER))
        ? new Complete(new StoreResult.Stored(getEtag(response)))
        : new Outcome.UnverifiedPut(body, getEtag(response));
  }

  @SuppressWarnings("deprecation") // S3's ETag is an MD5.
  static Outcome verifyPut(Outcome.UnverifiedPut put) {
    Hasher hasher = Hashing.md5().newHasher();
    put.body().asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return isSameEtag(put.etag(), hasher.hash().toString())
        ? new Complete(new StoreResult.Stored(put.etag()))
        : new Unrecognized("it has neither the body's CRC32 nor its MD5, and ETag=" + put.etag());
  }

  private static Outcome decodeObject(String key, long offset, int length, S3Response response)
      throws ProtocolException {
    if (!response.headers().contains(HttpHeaderNames.CONTENT_LENGTH)
        && !response.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)) {
      throw new ProtocolException("its body has no declared length, and may be truncated");
    }
    ByteString body = response.body();
    if (response.status() == 206) {
      checkContentRange(offset, length, response);
    } else {
      // This is the whole object, whether or not the request had a Range header.
      body = body.substring((int) Math.min(offset, body.size()));
    }
    var found =
        new StoreResult.Found(
            body.substring(0, Math.min(length, body.size())),
            getEtag(response),
            response.headers().getTimeMillis(HttpHeaderNames.LAST_MODIFIED, 0) / 1000);
    return Frames.hasHeader(response.body())
        ? new Complete(found)
        : new Outcome.UnverifiedGet(key, found);
  }

  private static void checkContentRange(long offset, int length, S3Response response)
      throws ProtocolException {
    String header = response.headers().get(HttpHeaderNames.CONTENT_RANGE, "");
    Matcher range = CONTENT_RANGE.matcher(header);
    if (!range.matches()
        || Long.parseLong(range.group(1)) != offset
        || response.body().size() < Math.min(length, Long.parseLong(range.group(2)) - offset)) {
      throw new ProtocolException(
          "it has Content-Range=%s and %d bytes, expected offset=%d and length=%d"
              .formatted(header, response.body().size(), offset, length));
    }
  }

  /** Decodes the response to a listing whose prefix is the key of {@code get}. */
  Outcome verifyGet(Outcome.UnverifiedGet get, S3Response listing) {
    try {
      XmlDocument xml = parseDocument(listing);
      StoreResult result = decodeDocument(new StoreRequest.ListKeys(get.key(), ""), listing, xml);
      if (!(result instanceof StoreResult.Listed page)) {
        return new Complete(result);
      }
      return page.keys().indexOf(get.key()) == 0
              && isSameEtag(get.found().etag(), xml.getText("/ListBucketResult/Contents/ETag"))
          ? new Complete(get.found())
          : new Unrecognized(
              "key=%s is not listed with the GET's ETag=%s"
                  .formatted(get.key(), get.found().etag()));
    } catch (ProtocolException | IllegalArgumentException e) {
      return new Unrecognized(String.valueOf(e.getMessage()));
    }
  }

  /** S3 can report an error in the body after it has sent status 200. */
  private StoreResult decodeDocument(StoreRequest request, S3Response response, XmlDocument xml)
      throws ProtocolException {
    boolean succeeded = response.status() == 200 && !xml.hasElement("/Error");
    return switch (request) {
      case StoreRequest.ListKeys list when succeeded -> decodeListing(list, xml);
      case StoreRequest.Delete _ when succeeded -> decodeDeletion(xml);
      default -> decodeError(request, response);
    };
  }

  private StoreResult decodeListing(StoreRequest.ListKeys list, XmlDocument xml)
      throws ProtocolException {
    requireElement(xml, "/ListBucketResult/IsTruncated");
    boolean urlEncoded = xml.getText("/ListBucketResult/EncodingType").equals("url");
    String prefix = keyPrefix + list.prefix();
    List<String> keys = new ArrayList<>();
    for (String text : xml.getTexts("/ListBucketResult/Contents/Key")) {
      String key = urlEncoded ? URLDecoder.decode(text, UTF_8) : text;
      if (!key.startsWith(prefix)) {
        throw new ProtocolException("listed key=" + key + " is outside prefix=" + prefix);
      }
      keys.add(key.substring(keyPrefix.length()));
    }
    if (!Boolean.parseBoolean(xml.getText("/ListBucketResult/IsTruncated"))) {
      return new StoreResult.Listed(keys, "");
    }
    String token = xml.getText("/ListBucketResult/NextContinuationToken");
    if (token.isEmpty() || token.equals(list.continuationToken())) {
      throw new ProtocolException("a truncated listing has no new continuation token");
    }
    return new StoreResult.Listed(keys, token);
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

  private StoreResult decodeError(StoreRequest request, S3Response response)
      throws ProtocolException {
    int status = response.status();
    if (status == 429) {
      return new StoreResult.Throttled();
    }
    XmlDocument xml = parseDocument(response);
    requireElement(xml, "/Error/Code");
    String code = xml.getText("/Error/Code");
    return switch (code) {
      case "NoSuchKey", "PreconditionFailed", "InvalidRange" ->
          decodeObjectError(request, status + " " + code, xml.getText("/Error/Key"));
      default -> classifyFailure(response, code, xml.getText("/Error/Message"));
    };
  }

  /** Decodes an error that describes an object. {@code reportedKey} is empty if it names none. */
  private StoreResult decodeObjectError(StoreRequest request, String error, String reportedKey)
      throws ProtocolException {
    String key =
        switch (request) {
          case StoreRequest.Get get -> get.key();
          case StoreRequest.GetRange range -> range.key();
          case StoreRequest.Create create -> create.key();
          case StoreRequest.Replace replace -> replace.key();
          case StoreRequest.ListKeys _, StoreRequest.Delete _ ->
              throw new ProtocolException(
                  "error=%s answers no request for a bucket; check that neither the host nor the path of --endpoint names a bucket"
                      .formatted(error));
        };
    if (!reportedKey.isEmpty() && !reportedKey.endsWith(keyPrefix + key)) {
      throw new ProtocolException("it names key=" + reportedKey + ", expected " + keyPrefix + key);
    }
    boolean create = request instanceof StoreRequest.Create;
    if (error.equals("404 NoSuchKey") && !create) {
      return new StoreResult.NotFound();
    }
    if (error.equals("412 PreconditionFailed")
        && (create || request instanceof StoreRequest.Replace)) {
      return new StoreResult.PreconditionFailed();
    }
    if (error.equals("416 InvalidRange") && request instanceof StoreRequest.GetRange) {
      // S3 sends no ETag for a range that starts past the end of the object.
      return new StoreResult.Found(ByteString.EMPTY, "");
    }
    throw new ProtocolException("error=" + error + " does not answer this operation");
  }

  private static StoreResult classifyFailure(S3Response response, String code, String message) {
    int status = response.status();
    String reason = "HTTP " + status + " " + code + ": " + message;
    if (THROTTLING_CODE.matcher(code).matches()) {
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

  private static XmlDocument parseDocument(S3Response response) throws ProtocolException {
    try {
      return new XmlDocument(response.body());
    } catch (XMLStreamException _) {
      throw new ProtocolException("its body is not an XML document");
    }
  }

  private static boolean isSameEtag(String first, String second) {
    CharMatcher quote = CharMatcher.is('"');
    return Ascii.equalsIgnoreCase(quote.trimFrom(first), quote.trimFrom(second));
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
