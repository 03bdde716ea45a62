package io.cellfleet.store;

import static io.cellfleet.store.TestStore.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

final class S3ApiTest {
  private static final String ABC_ETAG = "\"900150983cd24fb0d6963f7d28e17f72\"";

  @AutoClose private final TestStore store;

  S3ApiTest() throws IOException {
    store = new TestStore(LocalStoreConfig.createDefault());
    store.putObject("a/key", "abc", "Content-Type", "text/plain", "x-amz-meta-owner", "node-1");
  }

  @Test
  void answersHeadWithMd5EtagAndMetadata() {
    assertThat(store.sendRequest("HEAD", "/cellfleet/a/key", "").headers().map())
        .containsEntry("etag", List.of(ABC_ETAG))
        .containsEntry("content-length", List.of("3"))
        .containsEntry("content-type", List.of("text/plain"))
        .containsEntry("x-amz-meta-owner", List.of("node-1"))
        .containsKeys("date", "last-modified");
    assertThat(store.sendRequest("HEAD", "/cellfleet/absent", "").statusCode()).isEqualTo(404);
    assertThat(store.getObject("a/key", "If-None-Match", ABC_ETAG).statusCode()).isEqualTo(304);
  }

  @ParameterizedTest
  @CsvSource({
    "1-1,b,bytes 1-1/3",
    "1-,bc,bytes 1-2/3",
    "-1,c,bytes 2-2/3",
    "-9,abc,bytes 0-2/3",
    "2-1,abc,",
    "x,abc,"
  })
  void servesRange(String range, String expectedBody, String expectedContentRange) {
    var response = store.getObject("a/key", "Range", "bytes=" + range);

    assertThat(response.body()).isEqualTo(expectedBody);
    assertThat(response.statusCode()).isEqualTo(expectedContentRange == null ? 200 : 206);
    assertThat(response.headers().firstValue("Content-Range").orElse(null))
        .isEqualTo(expectedContentRange);
  }

  @Test
  void refusesInvalidRequestsWithoutChangingObject() {
    assertError(store.getObject("a/key", "Range", "bytes=3-"), 416, "InvalidRange");
    assertError(store.sendRequest("PUT", "/other/a/key", "x"), 404, "NoSuchBucket");
    assertError(store.putObject("k".repeat(1025), "x"), 400, "KeyTooLongError");
    assertError(store.putObject("a/key", "x", "Content-MD5", "AAAA"), 400, "BadDigest");
    assertError(store.putObject("a/key?tagging", "x"), 501, "NotImplemented");
    assertError(store.putObject("a/key", "", "x-amz-copy-source", "b/k"), 501, "NotImplemented");
    assertError(
        store.sendRequest("DELETE", "/cellfleet/a/key", "", "If-Match", "\"0\""),
        412,
        "PreconditionFailed");
    assertError(store.getObject("?list-type=2&max-keys=x"), 400, "InvalidArgument");
    assertError(
        store.sendRequest("POST", "/cellfleet?delete", formatBatch(1001)), 400, "MalformedXML");
    assertError(store.sendRequest("POST", "/cellfleet?delete", "<Delete>"), 400, "MalformedXML");
    assertThat(store.getObject("a/key").body()).isEqualTo("abc");
  }

  @Test
  void refusesOversizedBodyBeforeItIsSent() throws IOException {
    try (Socket socket =
        store.sendRawText("PUT /cellfleet/k HTTP/1.1\r\nContent-Length: 2000000000\r\n\r\n")) {
      assertThat(socket.getInputStream()).asString(UTF_8).contains("EntityTooLarge");
    }
  }

  @Test
  void decodesAwsChunkedBody() {
    String[] headers = {"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"};
    store.putObject("k", "2;chunk-signature=0\r\nab\r\n1\r\nc\r\n0\r\ntrailer:0\r\n\r\n", headers);

    assertError(store.putObject("k", "2\r\nab\r\n", headers), 400, "InvalidRequest");
    assertThat(store.getObject("k", "If-Match", ABC_ETAG).body()).isEqualTo("abc");
  }

  @Test
  void continuesListingAfterCommonPrefixInUtf8Order() {
    List.of("a/other", "%F0%9F%98%80", "%EF%BC%A1").forEach(key -> store.putObject(key, ""));
    String firstPage = store.getObject("?list-type=2&delimiter=/&max-keys=1").body();
    String token = firstPage.replaceAll("(?s).*<NextContinuationToken>(.*?)<.*", "$1");

    assertThat(firstPage).contains("<CommonPrefixes><Prefix>a/</Prefix>", "<IsTruncated>true");
    assertThat(store.getObject("?list-type=2&delimiter=/&continuation-token=" + token).body())
        .containsSubsequence("<Key>Ａ<", "<Key>😀<", "<KeyCount>2<", "<IsTruncated>false");
  }

  @Test
  void countsRequestsAndObjectsPerOperationAndPrefix() {
    store.putObject("b/key", "1234567");
    store.putObject("b/key", "12345");
    store.getObject("b/key");
    store.getObject("?list-type=2&prefix=b/");
    store.sendRequest("POST", "/cellfleet?delete", formatBatch(2));

    JsonNode statistics = store.getStatistics();
    Map.of(
            "/writeCount",
            4,
            "/readCount",
            1,
            "/bytesWritten",
            15,
            "/bytesRead",
            5,
            "/objectCount",
            1,
            "/storedBytes",
            5,
            "/operations/PutObject/requestCount",
            3,
            "/prefixes/a/operations/DeleteObjects/objectCount",
            2,
            "/prefixes/a/objectCount",
            0,
            "/prefixes/b/writeCount",
            3)
        .forEach((path, expected) ->
            assertThat(statistics.at(path).intValue()).as(path).isEqualTo(expected));
  }

  @Test
  void chargesEachKeyOfBatchDeleteInTimeAndThrottle() {
    store.setFaults("{\"writeRate\": 1, \"maxLatencyMs\": 1}");
    long startNanos = System.nanoTime();

    assertThat(store.sendRequest("POST", "/cellfleet?delete", formatBatch(200)).statusCode())
        .isEqualTo(200);

    assertThat(System.nanoTime() - startNanos).isGreaterThan(400_000_000);
    assertError(store.putObject("key", "x"), 503, "SlowDown");
    assertThat(store.getStatistics().get("deletedKeyCount").intValue()).isEqualTo(200);
  }

  @Test
  void verifiesAndRepeatsChecksums() {
    Map.of("x-amz-checksum-crc32", "y/Q5Jg==", "x-amz-checksum-crc32c", "4waSgw==")
        .forEach((header, checksum) -> {
          assertError(store.putObject(header, "123456780", header, checksum), 400, "BadDigest");
          assertError(store.getObject(header), 404, "NoSuchKey");
          assertThat(
                  store
                      .putObject(header, "123456789", header, checksum)
                      .headers()
                      .firstValue(header))
              .hasValue(checksum);
        });
  }

  private static String formatBatch(int keyCount) {
    return "<Delete>" + "<Object><Key>a/key</Key></Object>".repeat(keyCount) + "</Delete>";
  }
}
