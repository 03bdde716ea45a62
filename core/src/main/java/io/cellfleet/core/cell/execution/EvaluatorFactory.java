package io.cellfleet.core.cell.execution;

import io.cellfleet.core.base.config.NodeConfig;
import io.cellfleet.core.base.time.ExpiryHorizon;
import io.cellfleet.core.cluster.membership.Membership;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.shard.ownership.Shard;
import io.cellfleet.core.spi.ExecutionResult;

/**
 * Copies the node's current dates and settings into a {@link CommandEvaluator}, which a worker can
 * then use.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class EvaluatorFactory {
  private final NodeConfig config;
  private final ExpiryHorizon horizon;
  private final Membership membership;
  private final KeyCheck keyCheck;

  EvaluatorFactory(
      NodeConfig config, ExpiryHorizon horizon, Membership membership, KeyCheck keyCheck) {
    this.config = config;
    this.horizon = horizon;
    this.membership = membership;
    this.keyCheck = keyCheck;
  }

  /** Returns the evaluator for the commands of {@code shard}. */
  CommandEvaluator createEvaluator(Shard shard) {
    return new CommandEvaluator(
        config,
        horizon.getDateSeconds(),
        horizon.getRetentionStartSeconds(),
        horizon.getStampSeconds(),
        shard.usesFormat2(),
        keyCheck.takeSnapshot(shard));
  }

  /**
   * Returns whether {@code result} is a failure that the end of a deploy may resolve. This may
   * iterate over all members, so {@link #createEvaluator}, which runs for every command, does not
   * compute it.
   */
  boolean isFailureOfDeploy(ExecutionResult result) {
    return result instanceof ExecutionResult.Failed(CellError error)
        && FinalFailures.isSignatureMismatch(error)
        && membership.hasOtherAppVersion(config.appVersion());
  }

  /** Returns the date of an idempotency record that is written now. */
  long getStampSeconds() {
    return horizon.getStampSeconds();
  }
}
