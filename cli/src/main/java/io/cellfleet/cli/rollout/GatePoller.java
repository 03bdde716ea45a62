package io.cellfleet.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.AdminClient.RolloutGate;
import io.cellfleet.cli.operator.FleetReader;
import io.cellfleet.cli.rollout.ActionPlanner.GateCheck;
import java.net.URLEncoder;
import java.util.List;
import java.util.function.Consumer;

/** Polls the rollout gate for one rollout, and decides when to stop waiting. Not thread-safe. */
final class GatePoller {
  private final RolloutSettings settings;
  private final FleetReader client;
  private final String parameters;
  private final Consumer<String> progressHandler;
  private final Stopwatch closedTime = Stopwatch.createUnstarted();
  private final Stopwatch regressionTime = Stopwatch.createUnstarted();

  GatePoller(
      RolloutSettings settings,
      boolean allowRegressions,
      FleetReader client,
      Consumer<String> progressHandler) {
    this.settings = settings;
    this.client = client;
    this.progressHandler = progressHandler;
    parameters =
        "&toVersion=%s&allowRegressions=%b&allowDowntime="
            .formatted(URLEncoder.encode(settings.version(), UTF_8), allowRegressions);
  }

  /**
   * Returns whether the gate is open. Throws {@link CommandException} once a regression has lasted
   * for the observation period, or the gate has been closed for its timeout.
   */
  boolean pollGate(GateCheck check) {
    boolean allowDowntime = settings.allowDowntime() || check == GateCheck.ALLOW_DOWNTIME;
    return check == GateCheck.NONE
        || evaluateGate(
            client.getRolloutGate(
                settings.maxUnavailable(),
                /* allowStarting= */ settings.isSurge(),
                parameters + allowDowntime));
  }

  /** Like {@link #pollGate}, but for a gate that the caller knows to be closed. */
  void waitForReason(String reason) {
    evaluateGate(new RolloutGate(false, List.of(reason), List.of()));
  }

  private boolean evaluateGate(RolloutGate gate) {
    if (gate.open()) {
      closedTime.reset();
      regressionTime.reset();
      return true;
    }
    if (!gate.regressions().isEmpty()) {
      if (!regressionTime.isRunning()) {
        regressionTime.start();
      } else if (regressionTime.elapsed().compareTo(settings.observationPeriod()) >= 0) {
        throw new CommandException(
            String.join("; ", gate.regressions())
                + ". If that is intended, add --allow-regressions");
      }
    }
    if (!closedTime.isRunning()) {
      closedTime.start();
      progressHandler.accept("waiting for the gate: " + gate.reasons().getFirst());
    } else if (closedTime.elapsed().compareTo(settings.gateTimeout()) > 0) {
      throw new CommandException(
          "the gate is still closed after --gate-timeout=%ds: %s"
              .formatted(settings.gateTimeout().toSeconds(), gate.reasons().getFirst()));
    }
    return false;
  }
}
