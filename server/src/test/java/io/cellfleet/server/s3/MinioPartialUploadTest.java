package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore.Pool;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery must seal the slot that a log's writer was uploading when it lost power. */
final class MinioPartialUploadTest {
  private static final int SEGMENT_BYTES = 32 << 20;

  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "KI-30: MinIO locks the key for its idle timeout of 30 s",
      withExceptions = AssertionError.class)
  void sealsSlotWithinTenSecondsWithDefaultSettings() throws IOException {
    assertThat(sealInterruptedSlot(Map.of(), Duration.ofSeconds(10)))
        .isInstanceOf(StoreResult.Stored.class);
  }

  @Test
  void sealsSlotBeforeDefaultTimeoutWithDocumentedSetting() throws IOException {
    assertThat(sealInterruptedSlot(Map.of("MINIO_IDLE_TIMEOUT", "3s"), Duration.ofSeconds(25)))
        .isInstanceOf(StoreResult.Stored.class);
  }

  private StoreResult sealInterruptedSlot(Map<String, String> settings, Duration timeout)
      throws IOException {
    try (var minio = new MinioServer(directory, settings);
        var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var writer = new TestClient(URI.create("http://127.0.0.1:" + proxy.getLocalPort()))) {
      URI endpoint = minio.waitUntilReady();
      var segment = new StoreRequest.Create("slot", ByteString.copyFrom(new byte[SEGMENT_BYTES]));
      var _ = writer.startRequest(segment, Pool.GENERAL, TestClient.TIMEOUT);
      try (Socket upload = proxy.accept();
          var link = new Socket(endpoint.getHost(), endpoint.getPort());
          var sealer = new TestClient(endpoint)) {
        // This omits the last bytes. It exceeds the sockets' buffers, so MinIO has begun to read.
        link.getOutputStream().write(upload.getInputStream().readNBytes(SEGMENT_BYTES));
        var seal = new StoreRequest.Create("slot", ByteString.copyFromUtf8("seal"));
        return sealer.startRequest(seal, Pool.GENERAL, timeout).join().result();
      }
    }
  }
}
