package io.cellfleet.server.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cellfleet.core.spi.ObjectStore.Pool;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.storage.bucket.Frames;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** The client against a scripted server, for responses that a correct store rarely sends. */
final class S3ObjectStoreTest {
  private static final StoreRequest CREATE = new StoreRequest.Create("key", ByteString.EMPTY);

  private final HttpServer server;
  private final List<Integer> clientPorts = new CopyOnWriteArrayList<>();
  @AutoClose private final TestClient client;

  S3ObjectStoreTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.start();
    client = new TestClient(URI.create("http://localhost:" + server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "503,SlowDown,Throttled",
    "429,,Throttled",
    "503,SlowDownWrite,Throttled",
    "503,SlowDownRead,Indeterminate",
    "400,KMS.ThrottlingException,Throttled",
    "400,ExpiredToken,Indeterminate",
    "400,BadDigest,Indeterminate",
    "503,ServiceUnavailable,Indeterminate",
    "409,ConditionalRequestConflict,Indeterminate",
    "400,RequestTimeout,Indeterminate",
    "502,,Indeterminate",
    "200,,Indeterminate",
    "403,AccessDenied,Refused",
    "501,NotImplemented,Refused",
    "301,PermanentRedirect,Refused",
    "404,NoSuchBucket,Refused",
    "404,,Indeterminate",
    "404,NoSuchKey,Indeterminate",
    "412,,Indeterminate",
    "412,PreconditionFailed,PreconditionFailed"
  })
  void classifiesResponseWithoutRetry(int status, String code, String expectedResult) {
    respondWith(status, code == null ? "text" : "<Error><Code>" + code + "</Code></Error>");

    assertThat(client.sendRequest(CREATE).getClass().getSimpleName()).isEqualTo(expectedResult);
    assertThat(clientPorts).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<DeleteResult><Error><Key>a</Key></Error></DeleteResult>",
        "<Error/>",
        "<ListBucketResult>"
      })
  void reportsFailureThatArrivesWithStatus200(String body) {
    respondWith(200, body);

    assertIndeterminate(client.sendRequest(new StoreRequest.Delete(List.of("a", "b"))), "");
    assertIndeterminate(
        client.sendRequest(new StoreRequest.ListKeys("", "")), "not an S3 response");
  }

  @ParameterizedTest
  @CsvSource({"SlowDown,Throttled", "InternalError,Indeterminate"})
  void classifiesErrorDocumentWithStatus200(String code, String expectedResult) {
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "etag");
          sendResponse(exchange, 200, "<Error><Code>" + code + "</Code></Error>");
        });

    assertThat(
            List.of(
                CREATE, new StoreRequest.Delete(List.of("a")), new StoreRequest.ListKeys("", "")))
        .extracting(request -> client.sendRequest(request).getClass().getSimpleName())
        .containsOnly(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({"SlowDown,Throttled", "AccessDenied,Refused", "InternalError,Indeterminate"})
  void classifiesFailedKeyOfBatchDelete(String code, String expectedResult) {
    respondWith(
        200, "<DeleteResult><Error><Key>a</Key><Code>" + code + "</Code></Error></DeleteResult>");

    StoreResult result = client.sendRequest(new StoreRequest.Delete(List.of("a", "b")));

    assertThat(result.getClass().getSimpleName()).isEqualTo(expectedResult);
  }

  @Test
  void rejectsStatus412OfUnconditionalRequest() {
    respondWith(412, "<Error><Code>PreconditionFailed</Code></Error>");

    assertIndeterminate(client.sendRequest(new StoreRequest.Get("key")), "does not answer");
  }

  @Test
  void reportsTruncatedListingWithoutKeys() {
    respondWith(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>");

    assertIndeterminate(
        client.sendRequest(new StoreRequest.ListKeys("", "")), "continuation token");
  }

  @Test
  void continuesListingAfterEmptyPage() {
    server.createContext(
        "/",
        exchange -> {
          String page =
              exchange.getRequestURI().getRawQuery().contains("continuation-token=a%2Bb%3D")
                  ? "<IsTruncated>false</IsTruncated><Contents><Key>test fleet/k</Key></Contents>"
                  : "<IsTruncated>true</IsTruncated><NextContinuationToken>a+b=</NextContinuationToken>";
          sendResponse(exchange, 200, "<ListBucketResult>" + page + "</ListBucketResult>");
        });

    var request = new StoreRequest.ListKeys("", "");
    var emptyPage = (StoreResult.Listed) client.sendRequest(request);

    assertThat(client.sendRequest(request.continueAfter(emptyPage)))
        .isEqualTo(new StoreResult.Listed(List.of("k"), ""));
  }

  @Test
  void rejectsPageThatRepeatsItsToken() {
    respondWith(
        200,
        "<ListBucketResult><IsTruncated>true</IsTruncated>"
            + "<NextContinuationToken>t</NextContinuationToken></ListBucketResult>");

    assertIndeterminate(
        client.sendRequest(new StoreRequest.ListKeys("", "", "t")), "continuation token");
  }

  @Test
  void signsRetryWithStoreDateAfterClockSkew() throws IOException {
    // The JDK's server overwrites the Date header.
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var skewedClient =
            new TestClient(URI.create("http://localhost:" + listener.getLocalPort()))) {
      for (boolean corrected : List.of(false, true)) {
        var response = skewedClient.startRequest(CREATE, Pool.LEASE, TestClient.TIMEOUT);
        try (Socket socket = listener.accept()) {
          List<String> head =
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                  .lines()
                  .takeWhile(line -> !line.isEmpty())
                  .toList();
          assertThat(head.toString().contains("/20010101/us-east-1/")).isEqualTo(corrected);
          socket
              .getOutputStream()
              .write(
                  ("HTTP/1.0 403 Forbidden\r\nDate: Mon, 01 Jan 2001 12:00:00 GMT\r\n\r\n"
                          + "<Error><Code>RequestTimeTooSkewed</Code></Error>")
                      .getBytes(UTF_8));
        }
        assertIndeterminate(response.join().result(), "RequestTimeTooSkewed");
      }
    }
  }

  @Test
  void sendsChecksumAndNamesRegionOfRedirect() {
    List<String> checksums = new CopyOnWriteArrayList<>();
    server.createContext(
        "/",
        exchange -> {
          checksums.add(exchange.getRequestHeaders().getFirst("x-amz-checksum-crc32"));
          exchange.getResponseHeaders().add("x-amz-bucket-region", "eu-west-1");
          sendResponse(exchange, 301, "<Error><Code>PermanentRedirect</Code></Error>");
        });

    StoreResult result =
        client.sendRequest(new StoreRequest.Create("key", ByteString.copyFromUtf8("123456789")));

    assertThat(checksums).containsExactly("y/Q5Jg=="); // CRC-32's check value, 0xCBF43926.
    assertThat(((StoreResult.Refused) result).reason()).contains("AWS_REGION=eu-west-1");
  }

  @ParameterizedTest
  @CsvSource({
    "500,<Error><Code>InternalError</Code></Error>",
    "503,<Error><Code>SlowDown</Code></Error>",
    "200,<html/>",
    "404,text"
  })
  void opensNewConnectionAfterServerErrorOrGatewayPage(int status, String body) {
    respondWith(status, body);

    client.sendRequest(CREATE);
    client.sendRequest(CREATE);

    assertThat(clientPorts).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void abortsResponseAboveSizeLimit() {
    respondWith(200, "x".repeat(S3ObjectStore.MAX_DOCUMENT_BYTES + 1));
    server.createContext(
        "/cellfleet/test fleet/huge",
        exchange -> {
          exchange.sendResponseHeaders(200, 1L << 40);
          exchange.getResponseBody().flush();
        });

    assertIndeterminate(client.sendRequest(CREATE), "the limit is");
    assertIndeterminate(client.sendRequest(new StoreRequest.Get("huge")), "the limit is");
  }

  @Test
  void reusesConnectionWithinItsPoolOnly() {
    respondWith(403, "<Error><Code>AccessDenied</Code></Error>");
    for (Pool pool : List.of(Pool.GENERAL, Pool.LEASE, Pool.GENERAL)) {
      client.startRequest(CREATE, pool, TestClient.TIMEOUT).join();
    }

    assertThat(clientPorts.get(2)).isEqualTo(clientPorts.get(0)).isNotEqualTo(clientPorts.get(1));
  }

  @Test
  void reportsTruncatedBody() {
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "\"0\"");
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().write(1);
          exchange.getResponseBody().flush();
          throw new IOException("Injected failure that closes the connection");
        });

    assertIndeterminate(client.sendRequest(new StoreRequest.Get("key")), "Connection closed");
  }

  @Test
  void timesOutWhenBodyStalls() {
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 1 << 20);
          exchange.getResponseBody().write(new byte[1 << 19]);
          exchange.getResponseBody().flush();
        });

    assertIndeterminate(
        client
            .startRequest(new StoreRequest.Get("key"), Pool.GENERAL, Duration.ofMillis(300))
            .join()
            .result(),
        "No progress within 300 ms");
  }

  @Test
  void finishesDownloadThatTakesLongerThanTimeout() {
    ByteString body = Frames.encode("key", BytesValue.of(ByteString.copyFrom(new byte[2 << 20])));
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "etag");
          exchange.sendResponseHeaders(200, body.size());
          for (InputStream input = body.newInput(); input.available() > 0; ) {
            exchange.getResponseBody().write(input.readNBytes(64 << 10));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          }
          exchange.close();
        });

    assertThat(
            client
                .startRequest(new StoreRequest.Get("key"), Pool.GENERAL, Duration.ofSeconds(2))
                .join()
                .result())
        .isEqualTo(new StoreResult.Found(body, "etag"));
  }

  @Test
  void reportsTimeoutAndRefusedConnection() {
    server.createContext("/", _ -> {});
    assertIndeterminate(
        client.startRequest(CREATE, Pool.LEASE, Duration.ofMillis(100)).join().result(), "100 ms");

    stopServer();
    assertIndeterminate(client.sendRequest(CREATE), "Connection refused");
  }

  @Test
  void servesLeasePoolWhileGeneralPoolIsExhaustedAndFailsPendingRequestsOnClose() {
    AtomicInteger unansweredCount = new AtomicInteger();
    server.createContext(
        "/cellfleet/test fleet/unanswered", _ -> unansweredCount.incrementAndGet());
    respondWith(429, "text");
    List<CompletableFuture<StoreResponse>> pending =
        Stream.generate(() ->
                client.startRequest(
                    new StoreRequest.Get("unanswered"), Pool.GENERAL, TestClient.TIMEOUT))
            .limit(ConnectionPool.MAX_CONNECTIONS + 10L)
            .toList();
    await()
        .atMost(TestClient.TIMEOUT)
        .until(() -> unansweredCount.get() == ConnectionPool.MAX_CONNECTIONS);

    assertThat(client.startRequest(CREATE, Pool.LEASE, TestClient.TIMEOUT).join().result())
        .isEqualTo(new StoreResult.Throttled());
    client.closeStore();
    pending.forEach(response -> assertIndeterminate(response.join().result(), "closed"));
    assertThat(unansweredCount).hasValue(ConnectionPool.MAX_CONNECTIONS);
  }

  @Test
  void usesNewProviderAfterStoreRejectsCredentials() {
    server.createContext(
        "/",
        exchange -> {
          boolean isExpired =
              exchange.getRequestHeaders().getFirst("Authorization").contains("=key0/");
          sendResponse(exchange, isExpired ? 400 : 429, "<Error><Code>ExpiredToken</Code></Error>");
        });
    var providerCount = new AtomicInteger();
    try (var rotatingClient =
        new TestClient(
            URI.create("http://localhost:" + server.getAddress().getPort()),
            SslContextBuilder.forClient(),
            () ->
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(
                        "key" + providerCount.getAndIncrement(), "secret")))) {
      assertIndeterminate(rotatingClient.sendRequest(CREATE), "ExpiredToken");

      await()
          .atMost(TestClient.TIMEOUT)
          .until(() -> rotatingClient.sendRequest(CREATE) instanceof StoreResult.Throttled);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "403, SignatureDoesNotMatch, true",
    "403, InvalidTokenId, true",
    "403, InvalidAccessKeyId, true",
    "403, AccessDenied, true",
    "401, Unauthorized, true",
    "400, InvalidToken, true",
    "400, BadDigest, false",
    "404, NoSuchKey, false"
  })
  void recognizesRejectedCredentials(int status, String code, boolean expected) {
    var response =
        new S3Response(
            status,
            EmptyHttpHeaders.INSTANCE,
            ByteString.copyFromUtf8("<Error><Code>%s</Code></Error>".formatted(code)),
            null);

    assertThat(ResponseDecoder.isCredentialRejection(response)).isEqualTo(expected);
  }

  @Test
  void namesEndpointIfServerReadsListingAsObjectRequest() {
    respondWith(404, "<Error><Code>NoSuchKey</Code></Error>");

    assertIndeterminate(client.sendRequest(new StoreRequest.ListKeys("", "")), "--endpoint");
  }

  private void respondWith(int status, String body) {
    server.createContext(
        "/",
        exchange -> {
          clientPorts.add(exchange.getRemoteAddress().getPort());
          sendResponse(exchange, status, body);
        });
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  static void assertIndeterminate(StoreResult result, String expectedReason) {
    assertThat(result)
        .isInstanceOfSatisfying(
            StoreResult.Indeterminate.class,
            failure -> assertThat(failure.reason()).contains(expectedReason));
  }
}
