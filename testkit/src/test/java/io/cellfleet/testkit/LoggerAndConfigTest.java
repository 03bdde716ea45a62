package io.cellfleet.testkit;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.RejectionException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LoggerAndConfigTest {
  record Text(String value) {}

  @Cell("probe")
  record Probe(CellContext context) {
    @Command
    public void logText(Text text) {
      context.getLogger().log(INFO, text.value());
      if (text.value().equals("reject")) {
        throw new RejectionException("injected", "injected");
      }
    }

    @Command
    public void forwardText(Text text) {
      context.sendMessage("receiver", Probe::logText, text);
    }

    @Query
    public Text logWithPattern(Text pattern) {
      context.getLogger().log(DEBUG, pattern.value(), "{1}", 2);
      return pattern;
    }

    @Command
    public void logManyEvents() {
      for (int index = 0; index < 150; index++) {
        context.getLogger().log(INFO, "x".repeat(5_000));
      }
    }

    @Query
    public Text getConfig(Text name) {
      return new Text(context.getConfig(name.value()));
    }

    @Query
    public Text findConfig(Text name) {
      return new Text(context.findConfig(name.value()).orElse("default"));
    }
  }

  private final TestFleet fleet = new TestFleet(Probe.class);
  private final TestCell<Probe> probe = fleet.getCell(Probe.class, "a");

  @Test
  void namesCellAndMethodAndKeepsTextUnformatted() {
    probe.callMethod(Probe::forwardText, new Text("it's {0} {} %s"));
    fleet.deliverMessages();

    assertThat(fleet.listLogEvents())
        .containsExactly(
            new LogEvent(
                "probe", "receiver", "logText", INFO, "it's {0} {} %s", Optional.empty(), false));
  }

  @Test
  void marksEventsOfRejectedCommandAsRolledBack() {
    assertThatThrownBy(() -> probe.callMethod(Probe::logText, new Text("reject")))
        .isInstanceOf(RejectionException.class);

    assertThat(fleet.listLogEvents())
        .extracting(LogEvent::message, LogEvent::rolledBack)
        .containsExactly(tuple("reject", true));
  }

  @Test
  void formatsParametersAndToleratesInvalidPattern() {
    probe.callMethod(Probe::logWithPattern, new Text("{0} and {1}"));
    probe.callMethod(Probe::logWithPattern, new Text("{} and {}"));

    assertThat(fleet.listLogEvents())
        .extracting(LogEvent::message)
        .containsExactly("{1} and 2", "{} and {} [{1}, 2]");
  }

  @Test
  void boundsCountAndLengthOfEvents() {
    probe.callMethod(Probe::logManyEvents);

    assertThat(fleet.listLogEvents()).hasSize(101);
    assertThat(fleet.listLogEvents().getFirst().message()).isEqualTo("x".repeat(4096) + "...");
    assertThat(fleet.listLogEvents().getLast())
        .extracting(LogEvent::level, LogEvent::message)
        .containsExactly(WARNING, "Omitted 50 events, because a call can log at most 100");
  }

  @Test
  void readsConfigUnderEquivalentNamesAndAfterDeploy() {
    fleet.setConfig("max-cents", "500");
    fleet.deployVersion(Probe.class);

    assertThat(probe.callMethod(Probe::getConfig, new Text("MAX.CENTS")).value()).isEqualTo("500");
    assertThat(probe.callMethod(Probe::findConfig, new Text("other")).value()).isEqualTo("default");
  }

  @Test
  void explainsMissingOrEmptyValueWithoutRevealingOthers() {
    fleet.setConfig("key", "secret-value");
    fleet.setConfig("max-cents", "");

    assertThatThrownBy(() -> probe.callMethod(Probe::getConfig, new Text("max-cents")))
        .hasMessageContainingAll("--app-config max-cents=VALUE", "CELLFLEET_APP_CONFIG_MAX_CENTS")
        .hasMessageNotContaining("secret-value");
  }
}
