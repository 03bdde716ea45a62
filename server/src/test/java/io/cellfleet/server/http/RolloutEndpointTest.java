package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.server.testing.FakeNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RolloutEndpointTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"", "{", "{\"etag\": \"\"}", "{\"etag\": \"a\\r\\nb\", \"document\": {}}"})
  void refusesMalformedUpdate(String body) {
    var response = RolloutEndpoint.writeObject(new FakeNode(), ByteString.copyFromUtf8(body));

    assertThat(response.join().status().code()).isEqualTo(400);
  }
}
