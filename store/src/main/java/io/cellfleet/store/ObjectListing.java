package io.cellfleet.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.PercentEscaper;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of ListObjectsV2. As on S3, a page reflects every write that completed before it
 * began, and is not a snapshot of concurrent ones.
 */
final class ObjectListing {
  /** Asks a partition for this many entries as JSON, instead of a page. */
  static final String ENTRY_LIMIT_HEADER = "x-store-entry-limit";

  private static final PercentEscaper KEY_ESCAPER = new PercentEscaper("-._*/", true);

  /** Appended to a prefix, it sorts after every key of at most 1,024 bytes with that prefix. */
  private static final String MAX_SUFFIX = Character.toString(Character.MAX_CODE_POINT).repeat(256);

  private final NavigableMap<String, ObjectMetadata> index;
  private final S3Operation.ListObjectsV2 request;
  private final String startKey;
  private final XmlBuilder xml = new XmlBuilder("ListBucketResult");

  ObjectListing(NavigableMap<String, ObjectMetadata> index, S3Operation.ListObjectsV2 request) {
    this.index = index;
    this.request = request;
    startKey =
        request.continuationToken().isEmpty()
            ? request.startAfter()
            : skipCommonPrefix(decodeToken());
  }

  /** Returns the first objects of the listing; one object represents each common prefix. */
  List<ObjectMetadata> findEntries(int limit) {
    var entries = new ArrayList<ObjectMetadata>();
    ObjectMetadata next = findObjectAfter(startKey);
    while (next != null && entries.size() < limit) {
      entries.add(next);
      next = findObjectAfter(skipCommonPrefix(next.key()));
    }
    return entries;
  }

  FullHttpResponse buildResponse(String bucketName) {
    xml.addElement("Name", bucketName)
        .addElement("Prefix", encodeKey(request.prefix()))
        .addElement("MaxKeys", request.maxKeys());
    addUnlessEmpty("Delimiter", encodeKey(request.delimiter()));
    addUnlessEmpty("StartAfter", encodeKey(request.startAfter()));
    addUnlessEmpty("ContinuationToken", request.continuationToken());
    addUnlessEmpty("EncodingType", request.urlEncoded() ? "url" : "");

    List<ObjectMetadata> entries = findEntries(request.maxKeys() + 1);
    int keyCount = Math.min(entries.size(), request.maxKeys());
    entries.subList(0, keyCount).forEach(this::addEntry);
    boolean truncated = entries.size() > keyCount && keyCount > 0;
    if (truncated) {
      String lastKey = entries.get(keyCount - 1).key();
      xml.addElement("NextContinuationToken", HexFormat.of().formatHex(lastKey.getBytes(UTF_8)));
    }
    return xml.addElement("KeyCount", keyCount)
        .addElement("IsTruncated", truncated)
        .buildResponse(HttpResponseStatus.OK);
  }

  private @Nullable ObjectMetadata findObjectAfter(String key) {
    Map.Entry<String, ObjectMetadata> entry =
        Bucket.compareKeys(key, request.prefix()) < 0
            ? index.ceilingEntry(request.prefix())
            : index.higherEntry(key);
    return entry != null && entry.getKey().startsWith(request.prefix()) ? entry.getValue() : null;
  }

  private void addEntry(ObjectMetadata object) {
    String commonPrefix = findCommonPrefix(object.key());
    if (commonPrefix != null) {
      xml.startElement("CommonPrefixes")
          .addElement("Prefix", encodeKey(commonPrefix))
          .endElement("CommonPrefixes");
    } else {
      xml.startElement("Contents")
          .addElement("Key", encodeKey(object.key()))
          .addElement("LastModified", Instant.ofEpochMilli(object.modifiedMillis()))
          .addElement("ETag", object.etag())
          .addElement("Size", object.size())
          .addElement("StorageClass", "STANDARD")
          .endElement("Contents");
    }
  }

  private @Nullable String findCommonPrefix(String key) {
    String delimiter = request.delimiter();
    int delimiterIndex =
        delimiter.isEmpty() ? -1 : key.indexOf(delimiter, request.prefix().length());
    return delimiterIndex < 0 ? null : key.substring(0, delimiterIndex + delimiter.length());
  }

  private String skipCommonPrefix(String key) {
    String commonPrefix = findCommonPrefix(key);
    return commonPrefix == null ? key : commonPrefix + MAX_SUFFIX;
  }

  private String decodeToken() {
    try {
      return new String(HexFormat.of().parseHex(request.continuationToken()), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new S3Exception(
          S3Error.INVALID_ARGUMENT, "Invalid continuation-token=" + request.continuationToken());
    }
  }

  private String encodeKey(String key) {
    return request.urlEncoded() ? KEY_ESCAPER.escape(key) : key;
  }

  private void addUnlessEmpty(String name, String value) {
    if (!value.isEmpty()) {
      xml.addElement(name, value);
    }
  }
}
