package io.cellfleet.core.base.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LifecycleTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final List<String> events = new ArrayList<>();
  private final Lifecycle lifecycle = new Lifecycle(environment.services, () -> events.add("end"));

  @Test
  void joinRunsTasksInTheOrderOfTheirAddition() {
    lifecycle.runAfterJoin(() -> events.add("first " + lifecycle.getState()));
    lifecycle.runAfterJoin(() -> events.add("second"));
    assertThat(events).isEmpty();

    lifecycle.markJoined();

    assertThat(events).containsExactly("first ready", "second");
    assertThatThrownBy(() -> lifecycle.runAfterJoin(() -> {}))
        .hasMessageContaining("has already joined");
  }

  @Test
  void firstTrueUnreadyConditionGivesTheState() {
    var lapsed = new AtomicBoolean(true);
    lifecycle.addUnreadyCondition(NodeState.LEASE_LAPSED, lapsed::get);
    lifecycle.addUnreadyCondition(NodeState.ISOLATED, () -> true);
    assertThat(lifecycle.getState()).isEqualTo(NodeState.STARTING);

    lifecycle.markJoined();
    assertThat(lifecycle.getState()).isEqualTo(NodeState.LEASE_LAPSED);

    lapsed.set(false);
    assertThat(lifecycle.getState()).isEqualTo(NodeState.ISOLATED);
  }

  @Test
  void falseServingConditionRefusesClientsButNotPeers() {
    lifecycle.addServingCondition(() -> false);

    lifecycle.markJoined();

    assertThat(lifecycle.isAcceptingRequests()).isFalse();
    assertThat(lifecycle.getReportedState()).isEqualTo(NodeState.STARTING);
    assertThat(lifecycle.isReady()).isTrue();
  }

  @Test
  void retiringNodeAcceptsRequestsUntilDrainedAndRetiresOnceIdle() {
    var drained = new AtomicBoolean();
    var idle = new AtomicBoolean();
    lifecycle.addDrainedCondition(drained::get);
    lifecycle.addRetirementCondition(idle::get);
    lifecycle.markJoined();

    lifecycle.beginDrain();
    lifecycle.beginRetirement();
    assertThat(lifecycle.getState()).isEqualTo(NodeState.DRAINING);
    assertThat(lifecycle.isAcceptingRequests()).isTrue();

    drained.set(true);
    assertThat(lifecycle.isAcceptingRequests()).isFalse();
    assertThat(lifecycle.canRetireLease()).isFalse();

    idle.set(true);
    assertThat(lifecycle.canRetireLease()).isTrue();
  }

  @Test
  void nodeThatDrainsDuringItsJoinRetiresOnlyAfterIt() {
    lifecycle.beginDrain();
    assertThat(lifecycle.getState()).isEqualTo(NodeState.DRAINED);
    assertThat(lifecycle.canRetireLease()).isFalse();

    lifecycle.markJoined();

    assertThat(lifecycle.canRetireLease()).isTrue();
  }

  @Test
  void refusesRetirementWithoutDrain() {
    assertThatThrownBy(lifecycle::beginRetirement)
        .hasMessageEndingWith("cannot enter phase RETIRING from RUNNING, expected DRAINING");
  }

  @Test
  void exceptionInTaskEndsIncarnationOnceAndCancelsItsTimers() {
    var failure = new IllegalStateException();
    lifecycle.getScope().schedule(Duration.ofSeconds(1), () -> events.add("timer"));

    lifecycle
        .getScope()
        .runGuarded(() -> {
          throw failure;
        });
    lifecycle.endIncarnation("it is fenced");
    environment.loop.runFor(Duration.ofSeconds(2));

    assertThat(events).containsExactly("end");
    assertThat(environment.invariantViolations).containsExactly(failure);
  }
}
