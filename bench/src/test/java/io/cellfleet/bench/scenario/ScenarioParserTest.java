package io.cellfleet.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.bench.fleet.FleetOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioParserTest {
  private static final FleetOptions LOCAL =
      new FleetOptions.Local(
          Path.of("launcher"), Path.of("launcher"), 1, List.of(), null, 0, "", List.of());

  @Test
  void parsesArgumentsAndDefaults() {
    assertThat(
            parseScenario(
                " Rate:2:10s, deploy:3,kill,kill:all:0s,kill-writer,pause-writer:8s,", LOCAL))
        .extracting(Step::action)
        .containsExactly(
            new Step.Load(2, Duration.ofSeconds(10)),
            new Step.Deploy(3, 1),
            new Step.Kill(Step.NodeSelection.LARGEST_OWNERS, 1, Duration.ofSeconds(5)),
            new Step.Kill(Step.NodeSelection.LARGEST_OWNERS, Integer.MAX_VALUE, Duration.ZERO),
            new Step.Kill(Step.NodeSelection.LOG_WRITERS, 1, Duration.ofSeconds(5)),
            new Step.Pause(Step.NodeSelection.LOG_WRITERS, Duration.ofSeconds(8)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "restart",
        "pause",
        "deploy:0",
        "deploy:1:2:3",
        "add:all",
        "observe:../name:5s",
        "errors:30:5s",
        "rate:nan:5s",
        "observe-deploy"
      })
  void namesInvalidStep(String step) {
    assertThatThrownBy(() -> parseScenario("steady:1s," + step, LOCAL))
        .hasMessageContaining("'" + step + "'");
  }

  @Test
  void rejectsProcessControlOnRemoteFleet() {
    var remote = new FleetOptions.Remote(List.of(), List.of(), null, null);
    assertThatThrownBy(() -> parseScenario("kill", remote))
        .hasMessageContaining("needs a local fleet");
  }

  private static List<Step> parseScenario(String text, FleetOptions fleet) {
    return ScenarioParser.parseScenario(text, duration -> Duration.parse("PT" + duration), fleet);
  }
}
