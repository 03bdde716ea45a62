package io.cellfleet.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.history.EventType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioParserTest {
  private static final FleetOptions LOCAL =
      new FleetOptions.Local(
          Path.of("launcher"),
          Path.of("launcher"),
          Path.of("launcher"),
          1,
          List.of(),
          null,
          0,
          "",
          List.of(),
          null,
          0,
          false,
          false);

  @Test
  void parsesArgumentsAndDefaults() {
    assertThat(
            parseScenario(
                " Rate:2:10s, deploy:3,kill,kill:all:0s,kill-writer,pause-writer:8s,throttle:300:500:5s,",
                LOCAL))
        .extracting(Step::action)
        .containsExactly(
            new Step.Load(2, Duration.ofSeconds(10)),
            new Step.Deploy(3, 1, List.of()),
            new Step.NodeFault(
                FaultKind.KILL, Step.NodeSelection.LARGEST_OWNERS, 1, Duration.ofSeconds(5)),
            new Step.NodeFault(
                FaultKind.KILL,
                Step.NodeSelection.LARGEST_OWNERS,
                Integer.MAX_VALUE,
                Duration.ZERO),
            new Step.NodeFault(
                FaultKind.KILL, Step.NodeSelection.LOG_WRITERS, 1, Duration.ofSeconds(5)),
            new Step.NodeFault(
                FaultKind.PAUSE, Step.NodeSelection.LOG_WRITERS, 1, Duration.ofSeconds(8)),
            new Step.StoreFault(
                EventType.STORE_DEGRADED,
                Map.of("writeRate", 300.0, "readRate", 500.0),
                Duration.ofSeconds(5)));
  }

  @Test
  void parsesFaultsThatOverlapDeploy() {
    List<Step> steps =
        parseScenario("deploy:4+lose-writer:9s@1s+isolate:15s:2@30s,stutter:5s", LOCAL);
    assertThat(steps.getFirst().action())
        .isEqualTo(
            new Step.Deploy(
                4,
                1,
                List.of(
                    new Step.ScheduledFault(
                        new Step.NodeFault(
                            FaultKind.MACHINE_LOSS,
                            Step.NodeSelection.LOG_WRITERS,
                            1,
                            Duration.ofSeconds(9)),
                        Duration.ofSeconds(1)),
                    new Step.ScheduledFault(
                        new Step.NodeFault(
                            FaultKind.ISOLATION,
                            Step.NodeSelection.LARGEST_OWNERS,
                            2,
                            Duration.ofSeconds(15)),
                        Duration.ofSeconds(30)))));
    assertThat(steps).extracting(Step::needsRelay).containsExactly(true, false);
  }

  @Test
  void parsesFaultsOfZone() {
    List<Step> steps = parseScenario("lose-zone:15s,deploy+kill-zone@1s,lose:15s:2", LOCAL);

    assertThat(steps.getFirst().action())
        .isEqualTo(
            new Step.NodeFault(
                FaultKind.MACHINE_LOSS,
                Step.NodeSelection.ZONE,
                Integer.MAX_VALUE,
                Duration.ofSeconds(15)));
    assertThat(steps).extracting(Step::needsZones).containsExactly(true, true, false);
  }

  @Test
  void parsesNoiseAndContention() {
    List<Step> steps =
        parseScenario("noisy:400:30000:20s,contend:6:isolate:5s,contend:2:rate:3:1s", LOCAL);

    assertThat(steps.getFirst().action())
        .isEqualTo(new Step.NoisyCell(400, 30_000, Duration.ofSeconds(20)));
    assertThat(steps.getLast().action())
        .isEqualTo(new Step.Contention(2, new Step.Load(3, Duration.ofSeconds(1))));
    assertThat(steps.getLast().getMaxRateMultiplier()).isEqualTo(3);
    assertThat(steps).extracting(Step::needsRelay).containsExactly(false, true, false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "restart",
        "pause",
        "deploy:0",
        "deploy:1:2:3",
        "add:all",
        "deploy+kill",
        "deploy+steady:1s@1s",
        "kill+pause:1s@1s",
        "pause-writer:1s:2",
        "lose-zone:1s:2",
        "observe:../name:5s",
        "errors:30:5s",
        "throttle:300:5s",
        "rate:nan:5s",
        "noisy:400:5s",
        "contend:6",
        "contend:6:find-peak:1:5s",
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
