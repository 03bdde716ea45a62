package io.cellfleet.core.base.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.PeerRequest.BodyCase;
import io.cellfleet.core.proto.PeerResponse;
import org.junit.jupiter.api.Test;

class RegistryTest {
  private final Registry registry = new Registry();

  @Test
  void namesOnlyThePeerRequestsWithoutHandler() {
    registry.addPeerHandler(BodyCase.HEARTBEAT, (_, _) -> {});

    assertThatThrownBy(registry::checkPeerHandlers)
        .hasMessageContaining("FORWARD")
        .hasMessageNotContaining("HEARTBEAT");
  }

  @Test
  void refusesSecondHandlerAndSecondGaugeOfOneName() {
    registry.addPeerHandler(BodyCase.HEARTBEAT, (_, _) -> {});
    registry.addGauge("peers", () -> 1);

    assertThatThrownBy(() -> registry.addPeerHandler(BodyCase.HEARTBEAT, (_, _) -> {}))
        .hasMessage("The peer request HEARTBEAT already has a handler");
    assertThatThrownBy(() -> registry.addGauge("peers", () -> 2))
        .hasMessage("The gauge peers already exists");
  }

  @Test
  void answersRequestOfUnknownKindWithoutBody() {
    PeerResponse.Builder response =
        registry
            .handlePeerRequest(PeerRequest.getDefaultInstance(), /* waitedNanos= */ 0)
            .resultNow();

    assertThat(response.getBodyCase()).isEqualTo(PeerResponse.BodyCase.BODY_NOT_SET);
  }
}
