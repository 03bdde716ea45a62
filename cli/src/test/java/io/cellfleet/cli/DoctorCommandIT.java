package io.cellfleet.cli;

import static io.cellfleet.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.bench.fleet.LocalBucket;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs {@code doctor} against stores that are empty, defective, forbidden or unresponsive. */
@Timeout(120)
class DoctorCommandIT {
  private static final String EMPTY_LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";

  @AutoClose private StubServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = new StubServer();
  }

  @Test
  void acceptsEmptyBucketAndLeavesNoObject() throws Exception {
    try (LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
        HttpClient http = HttpClient.newHttpClient()) {
      CommandResult result = runDoctor(store.getEndpoint().getAuthority());

      assertThat(result.exitCode()).isZero();
      assertThat(result.stdout()).contains("holds no fleet yet", "0 of 13 checks failed");
      assertThat(new LocalBucket(http, store.getEndpoint().getPort()).listKeys()).isEmpty();
    }
  }

  @Test
  void acceptsListingPagesWithFewerKeysThanRequested() throws IOException {
    try (LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
        var proxy =
            new StoreProxy(
                store.getEndpoint().getPort(),
                exchange ->
                    exchange.getRequestURI().toString().replace("max-keys=1000", "max-keys=1"))) {
      assertThat(runDoctor(proxy.getAddress()).stdout()).contains("0 of 13 checks failed");
    }
  }

  @Test
  void failsBehindGatewayThatLimitsRequestBodies() throws IOException {
    try (LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
        var proxy =
            new StoreProxy(
                store.getEndpoint().getPort(), exchange -> exchange.getRequestURI().toString())) {
      proxy.maxBodyBytes = 1 << 20;

      CommandResult result = runDoctor(proxy.getAddress());

      assertThat(result.stderr()).endsWith("failed checks: large object\n");
      assertThat(result.stdout()).contains("413");
    }
  }

  @Test
  void warnsOfStoreThatCreatesAbsentKeyDespiteIfMatch() throws Exception {
    try (LocalStore store = LocalStore.start(LocalStoreConfig.createDefault());
        HttpClient http = HttpClient.newHttpClient();
        var proxy =
            new StoreProxy(
                store.getEndpoint().getPort(), exchange -> exchange.getRequestURI().toString())) {
      proxy.ignoresIfMatchOfAbsentKey = true;

      CommandResult result = runDoctor(proxy.getAddress());

      assertThat(result.exitCode()).isZero();
      assertThat(result.stdout()).containsPattern("(?i)warning +store release .*MinIO");
      assertThat(new LocalBucket(http, store.getEndpoint().getPort()).listKeys()).isEmpty();
    }
  }

  @Test
  void namesEachMissingPermission() {
    server.addRoute(
        "/",
        exchange ->
            switch (exchange.getRequestMethod()) {
              case "PUT" -> createError("AccessDenied");
              case "POST" ->
                  new StubServer.Response(
                      200,
                      "<DeleteResult><Error><Key>k</Key><Code>AccessDenied</Code></Error></DeleteResult>");
              default ->
                  exchange.getRequestURI().getQuery() == null
                      ? createError("AccessDenied")
                      : new StubServer.Response(200, EMPTY_LISTING);
            });

    assertThat(runDoctor(server.getAddress()).stderr())
        .endsWith("failed checks: s3:PutObject, s3:GetObject, s3:DeleteObject\n");
  }

  @Test
  void namesEachDefectOfStoreThatIgnoresConditionsAndReturnsOneBody() {
    server.addRoute(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("ETag", "\"1\"");
          exchange.getRequestBody().readAllBytes();
          String body =
              switch (exchange.getRequestMethod()) {
                case "PUT" -> {
                  String header = "x-amz-checksum-crc32";
                  exchange
                      .getResponseHeaders()
                      .set(header, exchange.getRequestHeaders().getFirst(header));
                  yield "";
                }
                case "POST" -> "<DeleteResult/>";
                default ->
                    exchange.getRequestURI().getQuery() == null ? "CLF\1 one frame" : EMPTY_LISTING;
              };
          return new StubServer.Response(200, body);
        });

    assertThat(runDoctor(server.getAddress()).stderr())
        .endsWith(
            "failed checks: conditional writes, ranged GET, list after write, read after write, read after delete\n");
  }

  @Test
  void explainsWrongCredentials() {
    server.addRoute("/", _ -> createError("InvalidAccessKeyId"));

    assertThat(runDoctor(server.getAddress()).stderr())
        .hasLineCount(1)
        .contains("credentials", "InvalidAccessKeyId");
    assertThat(
            runCommand(
                    "inspect",
                    "--bucket=s3://cellfleet",
                    "--endpoint=http://" + server.getAddress())
                .stderr())
        .hasLineCount(1)
        .contains("InvalidAccessKeyId", "backup-request");
  }

  @Test
  void stopsRetryingWhenStoreNeverAnswers() throws IOException {
    try (var unresponsive = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + unresponsive.getLocalPort();
      for (String command : List.of("doctor", "inspect")) {
        assertThat(
                runCommand(command, "--bucket=s3://cellfleet", "--endpoint=http://" + address)
                    .stderr())
            .contains("s3://cellfleet is unavailable", address);
      }
    }
  }

  private static StubServer.Response createError(String code) {
    return new StubServer.Response(403, "<Error><Code>%s</Code></Error>".formatted(code));
  }

  private static CommandResult runDoctor(String address) {
    return runCommand("doctor", "--bucket=s3://cellfleet", "--endpoint=http://" + address);
  }
}
