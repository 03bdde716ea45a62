package io.cellfleet.cli;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Entries of docs/known-issues.md about {@code rollout}. A failed precondition is an {@link
 * IllegalStateException}.
 */
class RolloutKnownIssuesTest extends StubFleetFixture {
  @Test
  @ExpectedToFail(
      value = "KI-65: The version that a complete record has replaced counts as a new one",
      withExceptions = AssertionError.class)
  void allowsRegressionsInRollbackAfterCompleteDeploy() {
    nodes.keySet().retainAll(Set.of("n0", "n1"));
    CommandResult deploy = runRollout(createCommand());
    checkState(deploy.exitCode() == 0, deploy.stderr());
    gateQueries.clear();

    runRollout(createCommand(), "--to-version=v1");

    checkState(!gateQueries.isEmpty(), "The rollback has not asked the gate");
    assertThat(gateQueries).allMatch(query -> query.contains("allowRegressions=true"));
  }

  @Test
  @ExpectedToFail(
      value = "KI-66: A node that was ready stays gated, and only that node can be asked",
      withExceptions = AssertionError.class)
  void surgeStopsLastAdminNodeThatIsDrainedBeforeItsTurn() {
    nodes.keySet().retainAll(Set.of("n0"));
    List<String> command =
        createCommand(
            "start n0-v2 v2",
            () -> {
              // A node that is not ready answers that the gate is closed.
              gateOpen = false;
              nodes.get("n0").put("state", "drained");
              startNode("n0-v2", "v2");
            });

    CommandResult result = runRollout(command, "--surge=1", "--gate-timeout=1s");

    checkState(actions.contains("start n0-v2 v2"), result.stdout());
    assertThat(actions).as(result.stdout()).contains("stop n0 v2");
  }
}
