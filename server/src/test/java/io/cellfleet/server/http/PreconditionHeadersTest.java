package io.cellfleet.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.proto.Precondition;
import io.cellfleet.core.proto.VersionSet;
import io.cellfleet.server.testing.RawHttpClient.Response;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PreconditionHeadersTest extends HttpServerFixture {
  private static final String QUERY = "GET /v1/cells/cart/c1/get";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "7"                    | 7      | 7
          7                      | 7      | 7
          "9" , "0",,"9",        | 0 9    | 0 9
          W/"7", "8"             | 8      | 7 8
          "a,b", "07", "-1", "3" | 3      | 3
          "9223372036854775808"  | ''     |
          W/"7"                  | ''     | 7
          """)
  void passesVersionsThatCanMatch(String value, String strongVersions, String weakVersions)
      throws IOException {
    fetchResponse(COMMAND, "", "If-Match: " + value, "If-None-Match: " + value);

    Precondition precondition = node.clientRequests.remove().getPrecondition();
    assertThat(precondition.hasIfMatch()).isTrue();
    assertThat(formatVersions(precondition.getIfMatch())).isEqualTo(strongVersions);
    assertThat(precondition.hasIfNoneMatch() ? formatVersions(precondition.getIfNoneMatch()) : null)
        .isEqualTo(weakVersions);
  }

  @Test
  void combinesRepeatedHeaders() throws IOException {
    fetchResponse(QUERY, "", "If-Match: \"2\"", "if-match: \"1\"");

    assertThat(node.clientRequests.remove().getPrecondition().getIfMatch().getVersionsList())
        .containsExactly(1L, 2L);
  }

  @Test
  void passesWildcard() throws IOException {
    fetchResponse(COMMAND, "", "If-None-Match: *");

    assertThat(node.clientRequests.remove().getPrecondition().getIfNoneMatch().getAny()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ",",
        "\"7",
        "abc",
        "\"*\"",
        "W/\"*\"",
        "*, \"7\"",
        "\"7\" \"8\"",
        "w/\"7\"",
        "W/7",
        "'7'",
        "-1",
        "\"7\", x"
      })
  void refusesMalformedValue(String value) throws IOException {
    assertProblem(fetchResponse(COMMAND, "", "If-Match: " + value), 400, "invalid_precondition");
    assertProblem(
        fetchResponse(COMMAND, "", "If-None-Match: " + value), 400, "invalid_precondition");
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void refusesIfNoneMatchOfQueryUnlessItIsAlwaysTrue() throws IOException {
    assertProblem(fetchResponse(QUERY, "", "If-None-Match: \"7\""), 400, "invalid_precondition");
    assertThat(fetchResponse(QUERY, "", "If-None-Match: W/\"0a1b\"").status()).isEqualTo(200);
  }

  @Test
  void refusesPreconditionAndConfirmsNoExplicitNullsBeforeFinalization() throws IOException {
    assertThat(fetchResponse(QUERY, "", "Cell-Nulls: explicit").headers())
        .containsEntry("Cell-Nulls", "explicit");
    assertThat(node.clientRequests.remove().getExplicitNulls()).isTrue();
    node.clusterVersion = ClusterVersionStatus.getDefaultInstance();

    assertProblem(fetchResponse(COMMAND, "", "If-Match: \"7\""), 503, "feature_unavailable");
    assertThat(node.clientRequests).isEmpty();
    Response response = fetchResponse(QUERY, "", "Cell-Nulls: explicit");
    assertThat(response.status()).isEqualTo(200);
    assertThat(response.headers()).doesNotContainKey("Cell-Nulls");
  }

  private static String formatVersions(VersionSet tags) {
    return Joiner.on(' ').join(tags.getVersionsList());
  }
}
