package io.cellfleet.core.shard.handoff;

import io.cellfleet.core.proto.HandoffOffer;

/** The reason for a handoff, and the shares of the hash space by which its target decides. */
public sealed interface HandoffTerms {
  /** The whole hash space, which as {@link #maxTargetShare} is no limit. */
  double UNLIMITED_SHARE = 1;

  /** The source must give the shard up. */
  record Drain(double maxTargetShare) implements HandoffTerms {}

  /** The move must reduce the imbalance with a source that owns {@code sourceShare}. */
  record Balance(double sourceShare, double maxTargetShare) implements HandoffTerms {}

  /** The target has more capacity for the shard's requests. */
  record Offload() implements HandoffTerms {
    @Override
    public double maxTargetShare() {
      return UNLIMITED_SHARE;
    }
  }

  /** The source's machine is much slower than the others. */
  record Evacuation() implements HandoffTerms {
    @Override
    public double maxTargetShare() {
      return UNLIMITED_SHARE;
    }
  }

  /** The source writes a busy shared log. */
  record WriterEvacuation() implements HandoffTerms {
    @Override
    public double maxTargetShare() {
      return UNLIMITED_SHARE;
    }
  }

  /** Returns the share above which the target refuses. */
  double maxTargetShare();

  static HandoffTerms fromOffer(HandoffOffer offer) {
    double maxShare = offer.getMaxTargetShare() == 0 ? UNLIMITED_SHARE : offer.getMaxTargetShare();
    return switch (offer.getReason()) {
      case "balance" -> new Balance(offer.getSourceShare(), maxShare);
      case "hot_shard" -> new Offload();
      case "slow_node" -> new Evacuation();
      case "log_writer" -> new WriterEvacuation();
      default -> new Drain(maxShare);
    };
  }

  default boolean allowsShare(double targetShare) {
    // Abandoned reservations can take a projected share above 1.
    return Math.min(targetShare, UNLIMITED_SHARE) <= maxTargetShare();
  }

  default HandoffOffer.Builder toOffer() {
    HandoffOffer.Builder offer =
        HandoffOffer.newBuilder()
            .setMaxTargetShare(maxTargetShare() < UNLIMITED_SHARE ? maxTargetShare() : 0);
    return switch (this) {
      case Drain _ -> offer.setReason("drain");
      case Balance balance -> offer.setReason("balance").setSourceShare(balance.sourceShare());
      case Offload _ -> offer.setReason("hot_shard");
      case Evacuation _ -> offer.setReason("slow_node");
      case WriterEvacuation _ -> offer.setReason("log_writer");
    };
  }
}
