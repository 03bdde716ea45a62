package io.cellfleet.server.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.cellfleet.core.proto.Lease;
import io.cellfleet.core.proto.LeaseState;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.ownership.OwnershipStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** The objects of a bucket, by relative key. Its archive is a ZIP file with one entry per key. */
record BucketSnapshot(SortedMap<String, ByteString> objects) {
  static final String OWN_LOG_KEYS = "logs/\\w+-0/.*";
  static final String SHARED_LOG_KEYS = "logs/\\w+-[1-9]\\d*/.*";

  static BucketSnapshot readArchive(String fileName) throws IOException {
    SortedMap<String, ByteString> objects = new TreeMap<>();
    InputStream input = BucketSnapshot.class.getResourceAsStream("/buckets/" + fileName);
    try (var zip = new ZipInputStream(input)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        objects.put(entry.getName(), ByteString.readFrom(zip));
      }
    }
    return new BucketSnapshot(objects);
  }

  /** Returns the objects below {@code prefix}, as a bucket of their own. */
  BucketSnapshot selectPrefix(String prefix) {
    SortedMap<String, ByteString> selected = new TreeMap<>();
    objects.forEach((key, body) -> {
      if (key.startsWith(prefix)) {
        selected.put(key.substring(prefix.length()), body);
      }
    });
    return new BucketSnapshot(selected);
  }

  /** Returns the keys of the objects whose bytes contain {@code asciiText}. */
  List<String> listKeysContaining(String asciiText) {
    return objects.keySet().stream()
        .filter(key -> objects.get(key).toString(ISO_8859_1).contains(asciiText))
        .toList();
  }

  Instant parseTime(String key) {
    return Instant.parse(objects.get(key).toStringUtf8());
  }

  void writeArchive(OutputStream output) throws IOException {
    try (var zip = new ZipOutputStream(output)) {
      for (Map.Entry<String, ByteString> object : objects.entrySet()) {
        zip.putNextEntry(new ZipEntry(object.getKey()));
        object.getValue().writeTo(zip);
      }
    }
  }

  /** Decodes the objects whose keys match {@code keyRegex}. Each must be a single frame. */
  <T> List<T> decodeObjects(String keyRegex, Parser<T> parser) {
    return objects.entrySet().stream()
        .filter(object -> object.getKey().matches(keyRegex))
        .map(object -> Frames.decode(object.getKey(), object.getValue(), parser))
        .toList();
  }

  List<Lease> listLeases(LeaseState state) {
    return decodeObjects("leases/.*", Lease.parser()).stream()
        .filter(lease -> lease.getState() == state)
        .toList();
  }

  boolean hasErasedSlot() {
    return decodeObjects("leases/.*", Lease.parser()).stream()
        .flatMap(lease -> lease.getWrittenLogsList().stream())
        .anyMatch(log -> log.getErasedSlot() > 0);
  }

  List<OwnershipRecord> listLeafRecords() {
    return decodeObjects("shards/.*", OwnershipRecord.parser()).stream()
        .filter(record -> !OwnershipStore.isSplit(record))
        .toList();
  }
}
