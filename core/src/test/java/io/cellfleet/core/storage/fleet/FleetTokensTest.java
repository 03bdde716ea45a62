package io.cellfleet.core.storage.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.cellfleet.core.proto.FleetRecord;
import io.cellfleet.core.storage.bucket.Versioned;
import io.cellfleet.core.storage.fleet.FleetIdStore.StoredId;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FleetTokensTest {
  private static final String FLEET_ID = "0123456789abcdef";

  @ParameterizedTest
  @ValueSource(strings = {"%s", " %s\r\n", "\"%s\"", "'%s'"})
  void checksIdHoweverTokenWasSaved(String format) {
    FleetTokens tokens = readToken(format.formatted("cf_" + FLEET_ID + "_secret"));

    assertThat(tokens.findMismatch("s3://shop/typo", Optional.empty())).isPresent();
    assertThat(tokens.findMismatch("s3://shop/live", createStoredId(FLEET_ID))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "cf_secret", "cf_0123_secret"})
  void acceptsTokenWithoutIdOnAnyPrefix(String token) {
    assertThat(readToken(token).findMismatch("s3://shop/live", Optional.empty())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "ID, '', ID, true",
    "ID, plain, ID, true",
    "plain, ID, ID, true",
    "'', '', ID, true",
    "plain, '', ID, false",
    "ID, '', plain, false",
    "'', '', '', false"
  })
  void requiresIdForEachListenerThatHasToken(
      String apiToken, String secondaryToken, String adminToken, boolean isAccepted) {
    Map<String, String> environment =
        Maps.transformValues(
            Map.of(
                "CELLFLEET_API_TOKEN", apiToken,
                "CELLFLEET_API_TOKEN_SECONDARY", secondaryToken,
                "CELLFLEET_ADMIN_TOKEN", adminToken),
            token -> token.replace("ID", "cf_" + FLEET_ID + "_secret"));

    assertThat(FleetTokens.findMissingId(environment).isEmpty()).isEqualTo(isAccepted);
  }

  private static Optional<StoredId> createStoredId(String id) {
    var record = new Versioned<>(FleetRecord.newBuilder().setId(id).build(), "etag");
    return Optional.of(new StoredId(record, /* isCopy= */ false));
  }

  private static FleetTokens readToken(String token) {
    return FleetTokens.readEnvironment(Map.of("CELLFLEET_API_TOKEN", token));
  }
}
