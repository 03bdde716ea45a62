package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.StoreRequest;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Covers what {@link MinioContractTest} cannot: virtual-hosted paths and session tokens. */
final class RequestSignerTest {
  private static final String HOST = "data.s3.test";

  @Test
  void signsVirtualHostedRequestWithSessionToken() {
    RequestEncoder encoder =
        new RequestEncoder(BucketLocation.parse("s3://data"), new S3Endpoint(true, HOST, 443, ""));
    S3Request request = encoder.encodeRequest(new StoreRequest.Create("a b/é+", ByteString.EMPTY));
    HttpRequest head =
        new RequestSigner(HOST, "eu-west-1")
            .signRequest(
                request,
                AwsSessionCredentials.create("id", "secret", "token"),
                Instant.parse("2026-12-31T23:59:59Z"));

    assertThat(head.uri()).isEqualTo("/a%20b/%C3%A9%2B");
    assertThat(head.headers().get("Host")).isEqualTo(HOST);
    assertThat(head.headers().get("x-amz-security-token")).isEqualTo("token");
    assertThat(head.headers().get("Authorization"))
        .contains(
            "Credential=id/20261231/eu-west-1/s3/aws4_request",
            "SignedHeaders=host;if-none-match;x-amz-checksum-crc32;x-amz-content-sha256;x-amz-date;x-amz-security-token");
  }
}
