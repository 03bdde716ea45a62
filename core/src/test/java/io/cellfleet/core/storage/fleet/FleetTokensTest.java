package io.cellfleet.core.storage.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetTokensTest {
  private static final String FLEET_ID = "0123456789abcdef";

  @ParameterizedTest
  @ValueSource(strings = {"%s", " %s\r\n", "\"%s\"", "'%s'"})
  void checksIdHoweverTokenWasSaved(String format) {
    FleetTokens tokens = readToken(format.formatted("cf_" + FLEET_ID + "_secret"));

    assertThat(tokens.findMismatch("s3://shop/typo", Optional.empty())).isPresent();
    assertThat(tokens.findMismatch("s3://shop/live", Optional.of(FLEET_ID))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "cf_secret", "cf_0123_secret"})
  void acceptsTokenWithoutIdOnAnyPrefix(String token) {
    assertThat(readToken(token).findMismatch("s3://shop/live", Optional.empty())).isEmpty();
  }

  private static FleetTokens readToken(String token) {
    return FleetTokens.readEnvironment(Map.of("CELLFLEET_API_TOKEN", token));
  }
}
