package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;

final class AddressingTest {
  @Test
  void prefersFlagToServiceVariableToGeneralVariable() {
    var environment =
        Map.of("AWS_ENDPOINT_URL", "http://general", "AWS_ENDPOINT_URL_S3", "http://service");

    assertThat(S3Endpoint.selectUrl(URI.create("http://flag"), environment)).hasHost("flag");
    assertThat(S3Endpoint.selectUrl(null, environment)).hasHost("service");
    assertThat(S3Endpoint.selectUrl(null, Map.of("AWS_ENDPOINT_URL", "http://general")))
        .hasHost("general");
    assertThat(S3Endpoint.selectUrl(null, Map.of())).isNull();
  }

  @ParameterizedTest
  @CsvSource({"s3://data,key", "s3://data/,key", "S3://data/a/b/,a/b/key"})
  void resolvesKeyUnderPrefix(String location, String expectedKey) {
    assertThat(BucketLocation.parse(location).resolveKey("key")).isEqualTo(expectedKey);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "s3://", "s3://Data", "s3://data/a/../b", "s3://data/a//b"})
  void refusesInvalidLocation(String location) {
    assertThatThrownBy(() -> BucketLocation.parse(location))
        .hasMessageStartingWith("Invalid bucket");
  }

  @ParameterizedTest
  @CsvSource({
    "data,eu-west-1,data.s3.eu-west-1.amazonaws.com,''",
    "my.data,us-east-1,s3.us-east-1.amazonaws.com,/my.data",
    "data,cn-north-1,data.s3.cn-north-1.amazonaws.com.cn,''"
  })
  void derivesAwsEndpoint(String bucket, String region, String expectedHost, String expectedPath) {
    assertThat(S3Endpoint.createForAws(bucket, Region.of(region)))
        .isEqualTo(new S3Endpoint(true, expectedHost, 443, expectedPath));
  }

  @Test
  void refusesEndpointWithoutScheme() {
    assertThatThrownBy(() -> S3Endpoint.createForUrl("data", URI.create("localhost:9000")))
        .hasMessageContaining("expected http://");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data", "/data/", "/data/fleet", "/s3/data"})
  void rejectsEndpointWhosePathContainsBucketName(String path) {
    assertThatThrownBy(() -> S3Endpoint.createForUrl("data", URI.create("http://store" + path)))
        .hasMessageContaining("path contains the bucket's name 'data'");
  }

  @Test
  void keepsOtherPathOfGateway() {
    assertThat(S3Endpoint.createForUrl("data", URI.create("http://data/database/")).bucketPath())
        .isEqualTo("/database/data");
  }
}
