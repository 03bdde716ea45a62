package io.cellfleet.server.s3;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

final class CredentialsCacheTest {
  @Test
  void continuesRefreshingAfterProviderFailure() {
    AtomicInteger callCount = new AtomicInteger();
    AwsCredentialsProvider provider =
        () ->
            switch (callCount.getAndIncrement()) {
              case 0 -> TestClient.CREDENTIALS;
              case 1 -> throw new IllegalStateException("Injected failure");
              default -> AwsBasicCredentials.create("rotated", "secret");
            };
    try (CredentialsCache cache =
        new CredentialsCache(() -> provider, Duration.ofMillis(1), TestClient.TIMEOUT)) {
      await().until(() -> cache.getCredentials().accessKeyId().equals("rotated"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void replacesProviderWhoseCallNeverReturns(int successfulCallCount) {
    var testEnded = new CompletableFuture<Void>();
    var callCount = new AtomicInteger();
    AwsCredentialsProvider stallingProvider =
        () -> {
          if (callCount.getAndIncrement() >= successfulCallCount) {
            testEnded.join();
          }
          return TestClient.CREDENTIALS;
        };
    var providerCount = new AtomicInteger();
    try (var cache =
        new CredentialsCache(
            () ->
                providerCount.getAndIncrement() == 0
                    ? stallingProvider
                    : () -> AwsBasicCredentials.create("rotated", "secret"),
            Duration.ofMillis(1),
            Duration.ofMillis(100))) {
      await().until(() -> cache.getCredentials().accessKeyId().equals("rotated"));
    } finally {
      testEnded.complete(null);
    }
  }
}
