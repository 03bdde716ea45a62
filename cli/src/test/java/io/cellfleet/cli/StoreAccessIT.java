package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the certificates and credentials with which the packaged node reaches a mock store. */
class StoreAccessIT {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"CELLFLEET_CA_CERTIFICATE", "AWS_CA_BUNDLE"})
  void nodeTrustsPrivateAuthority(String variableName) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=store")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path file = Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
    try (StubServer store = StubServer.startWithTls(authority)) {
      ProcessBuilder node = buildNodeCommand("https://" + store.getAddress());
      node.environment().put(variableName, file.toString());

      assertThat(captureFirstAuthorization(store, node)).contains("Credential=test/");
    }
  }

  @Test
  void signsWithCredentialsOfSsoProfile() throws Exception {
    Instant expiry = Instant.now().plus(Duration.ofHours(8));
    try (var server = new StubServer()) {
      String url = "http://" + server.getAddress();
      server.addRoute(
          "/federation/credentials",
          _ ->
              new StubServer.Response(
                  200,
                  """
                  {"roleCredentials": {"accessKeyId": "operator", "secretAccessKey": "dummy",
                   "sessionToken": "dummy", "expiration": %d}}\
                  """
                      .formatted(expiry.toEpochMilli())));
      Path config =
          Files.writeString(
              directory.resolve("config"),
              """
              [default]
              sso_session = shop
              sso_account_id = 000000000000
              sso_role_name = Operator
              [sso-session shop]
              sso_region = us-east-1
              sso_start_url = %s
              """
                  .formatted(url));
      String cacheKey =
          HexFormat.of()
              .formatHex(MessageDigest.getInstance("SHA-1").digest("shop".getBytes(UTF_8)));
      Files.writeString(
          Files.createDirectories(directory.resolve(".aws/sso/cache")).resolve(cacheKey + ".json"),
          "{\"accessToken\": \"dummy\", \"expiresAt\": \"%s\"}".formatted(expiry));
      ProcessBuilder node = buildNodeCommand(url);
      Map<String, String> environment = node.environment();
      environment.keySet().removeIf(name -> name.startsWith("AWS_"));
      environment.putAll(
          Map.of(
              "AWS_REGION",
              "us-east-1",
              "AWS_EC2_METADATA_DISABLED",
              "true",
              "AWS_CONFIG_FILE",
              config.toString(),
              "AWS_SHARED_CREDENTIALS_FILE",
              "/dev/null",
              "AWS_ENDPOINT_URL_SSO",
              url,
              "AWS_ENDPOINT_URL_SSO_OIDC",
              url,
              "HOME",
              directory.toString()));
      // The proxy keeps an SDK that ignores the endpoint variables on the loopback interface.
      environment.put(
          "JAVA_OPTS",
          "-Xmx256m -Duser.home=%s -Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort=%s"
              .formatted(directory, url.substring(url.lastIndexOf(':') + 1)));

      assertThat(captureFirstAuthorization(server, node)).contains("Credential=operator/");
    }
  }

  private static ProcessBuilder buildNodeCommand(String endpoint) {
    ProcessBuilder node =
        TestProcesses.buildNodeCommand(
            "n0",
            TestProcesses.findFreePorts(1),
            0,
            "--bucket=s3://cellfleet",
            "--endpoint=" + endpoint,
            "--listen=0",
            "--warm-up=0");
    node.environment().put("JAVA_OPTS", "-Xmx256m");
    return node;
  }

  /** Returns the node's log instead if {@code store} gets no request. */
  private String captureFirstAuthorization(StubServer store, ProcessBuilder node) throws Exception {
    var authorization = new CompletableFuture<String>();
    store.addRoute(
        "/",
        exchange -> {
          authorization.complete(exchange.getRequestHeaders().getFirst("Authorization"));
          return new StubServer.Response(503, "");
        });
    Path log = directory.resolve("node.log");
    Process process = node.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      CompletableFuture.anyOf(authorization, process.onExit())
          .completeOnTimeout("", 60, TimeUnit.SECONDS)
          .join();
      return authorization.getNow(Files.readString(log));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
