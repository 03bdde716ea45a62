package io.cellfleet.core.cell.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.tenant.Tenants;
import io.cellfleet.core.proto.ForwardRequest;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.testing.TestFleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForwardMessagesTest {
  @ParameterizedTest
  @ValueSource(strings = {"shop:cart", "cart"})
  void findsTenantHashOfEntryNode(String id) {
    var request =
        ClientRequest.of(
            TestFleet.buildCommand(id)
                .setTenantHash(new Tenants(":").computeDeclaredHash(id))
                .build());
    var forward =
        ForwardRequest.newBuilder()
            .setRequest(request.request())
            .setGeneration(7)
            .setCellHash(request.cellHash())
            .setClientKey(true);

    assertThat(
            ForwardMessages.findTenantHash(
                PeerRequest.newBuilder().setForward(forward).build().toByteString()))
        .hasValue(request.tenantHash());
  }

  @Test
  void findsNoTenantInOtherOrMalformedRequest() {
    assertThat(ForwardMessages.findTenantHash(ByteString.EMPTY)).isEmpty();
    assertThat(ForwardMessages.findTenantHash(ByteString.fromHex("ffffff"))).isEmpty();
  }
}
