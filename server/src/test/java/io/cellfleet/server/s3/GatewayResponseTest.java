package io.cellfleet.server.s3;

import static io.cellfleet.server.s3.S3ObjectStoreTest.assertIndeterminate;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client tells the store's responses from those of a gateway in front of it. */
final class GatewayResponseTest {
  private static final String ETAG = "\"0123456789abcdef0123456789abcdef\"";
  private static final ByteString BODY = ByteString.copyFromUtf8("123456789");
  private static final List<StoreRequest> REQUESTS =
      List.of(
          new StoreRequest.Get("key"),
          new StoreRequest.GetRange("key", 0, 4),
          new StoreRequest.Create("key", BODY),
          new StoreRequest.Replace("key", BODY, ETAG),
          new StoreRequest.ListKeys("", ""),
          new StoreRequest.Delete(List.of("key")));

  private record Response(int status, Map<String, String> headers, ByteString body) {
    Response(int status, String body) {
      this(
          status,
          Map.of("ETag", ETAG, "Content-Range", "bytes 0-3/4"),
          ByteString.copyFromUtf8(body));
    }
  }

  private final HttpServer server;
  @AutoClose private final TestClient client;
  private volatile Response objectResponse;
  private volatile Response bucketResponse;

  GatewayResponseTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          Response response =
              exchange.getRequestURI().getQuery() == null ? objectResponse : bucketResponse;
          response.headers().forEach(exchange.getResponseHeaders()::add);
          exchange.sendResponseHeaders(
              response.status(), response.body().isEmpty() ? -1 : response.body().size());
          response.body().writeTo(exchange.getResponseBody());
          exchange.close();
        });
    server.start();
    client = new TestClient(URI.create("http://localhost:" + server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 202, 206, 302, 403, 404, 412, 416, 503})
  void reportsGatewayPageAsIndeterminateWithoutDate(int status) {
    for (String body :
        List.of(
            "",
            "Maintenance",
            "{\"status\": \"maintenance\"}",
            "<!DOCTYPE html><html><body>Maintenance</body></html>",
            "<Error><Code>NoSuchKey</Code><Key>maintenance.html</Key></Error>")) {
      objectResponse = new Response(status, body);
      bucketResponse = objectResponse;

      assertThat(client.sendConcurrently(REQUESTS))
          .as("body=%s", body)
          .allSatisfy(response -> {
            assertIndeterminate(response.result(), "not an S3 response");
            assertThat(response.dateSeconds()).isZero();
          });
    }
  }

  @ParameterizedTest
  @CsvSource({
    "y/Q5Jg==,opaque,Stored",
    "'',25f9e794323b453885f5181f1b624d0b,Stored",
    "AAAAAA==,opaque,Indeterminate"
  })
  void acceptsPutOnlyWithDigestOfItsBody(String crc32, String etag, String expectedResult) {
    objectResponse =
        new Response(200, Map.of("ETag", etag, "x-amz-checksum-crc32", crc32), ByteString.EMPTY);

    assertThat(client.sendRequest(new StoreRequest.Create("key", BODY)).getClass().getSimpleName())
        .isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({
    "key," + ETAG + ",Found",
    "key,other,Indeterminate",
    "key2," + ETAG + ",Indeterminate"
  })
  void acceptsUnframedBodyOnlyIfListingHasItsEtag(String key, String etag, String expectedResult) {
    objectResponse = new Response(200, "damaged");
    bucketResponse =
        new Response(
            200,
            """
            <ListBucketResult><IsTruncated>false</IsTruncated>
            <Contents><Key>test fleet/%s</Key><ETag>%s</ETag></Contents></ListBucketResult>
            """
                .formatted(key, etag));

    assertThat(client.sendRequest(new StoreRequest.Get("key")).getClass().getSimpleName())
        .isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({
    "bytes 16-23/24,0,Found",
    "bytes 0-7/24,0,Indeterminate",
    "bytes 16-23/99,0,Indeterminate",
    "bytes 16-23/24,5,Indeterminate"
  })
  void acceptsFrameOnlyFromRequestedRangeAndNotFromCache(
      String range, String age, String expectedResult) {
    objectResponse =
        new Response(
            206,
            Map.of("ETag", ETAG, "Content-Range", range, "Age", age),
            Frames.encode("key", StringValue.of("")));

    assertThat(
            client.sendRequest(new StoreRequest.GetRange("key", 16, 10)).getClass().getSimpleName())
        .isEqualTo(expectedResult);
  }

  @Test
  void acceptsFrameAfterReferenceMarkerWithoutListing() {
    ByteString body = Frames.REFERENCE_MARKER.concat(Frames.encode("key", StringValue.of("")));
    objectResponse = new Response(200, Map.of("ETag", ETAG), body);
    bucketResponse = new Response(503, "");

    assertThat(client.sendRequest(new StoreRequest.Get("key")))
        .isEqualTo(new StoreResult.Found(body, ETAG));
  }
}
