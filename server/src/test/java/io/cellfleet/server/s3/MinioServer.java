package io.cellfleet.server.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.store.LocalStoreConfig;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.awaitility.Awaitility;

/** A MinIO process on a free loopback port, with the default bucket. */
final class MinioServer implements Closeable {
  private final Process process;
  private final URI endpoint;

  MinioServer(Path directory) throws IOException {
    this(directory, Map.of());
  }

  /** {@code settings} are further environment variables. */
  MinioServer(Path directory, Map<String, String> settings) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      endpoint = URI.create("http://127.0.0.1:" + socket.getLocalPort());
    }
    Files.createDirectories(directory.resolve("data").resolve(LocalStoreConfig.DEFAULT_BUCKET));
    ProcessBuilder builder =
        new ProcessBuilder(
            findBinary(),
            "server",
            "--quiet",
            "--address=" + endpoint.getAuthority(),
            "--certs-dir=certs",
            "data");
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                TestClient.CREDENTIALS.accessKeyId(),
                "MINIO_ROOT_PASSWORD",
                TestClient.CREDENTIALS.secretAccessKey(),
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off"));
    builder.environment().putAll(settings);
    process =
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile())
            .start();
  }

  /** Skips the test without a binary, except in CI, where that is a failure. */
  private static String findBinary() {
    Optional<Path> binary =
        Optional.ofNullable(System.getenv("MINIO_BINARY"))
            .map(Path::of)
            .or(() ->
                Splitter.on(File.pathSeparator)
                    .splitToStream(System.getenv("PATH"))
                    .map(entry -> Path.of(entry, "minio"))
                    .filter(Files::isExecutable)
                    .findFirst());
    String message = "minio is not on PATH and MINIO_BINARY is not set";
    assumeTrue(binary.isPresent() || "true".equals(System.getenv("CI")), message);
    return binary.orElseThrow(() -> new IllegalStateException(message)).toAbsolutePath().toString();
  }

  /** Returns the endpoint once the bucket can be listed. */
  URI waitUntilReady() {
    try (TestClient client = new TestClient(endpoint)) {
      Awaitility.await()
          .atMost(TestClient.TIMEOUT)
          .failFast("MinIO exited", () -> !process.isAlive())
          .until(
              () -> client.sendRequest(new StoreRequest.ListKeys("", "")),
              StoreResult.Listed.class::isInstance);
    }
    return endpoint;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
