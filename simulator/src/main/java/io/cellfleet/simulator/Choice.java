package io.cellfleet.simulator;

/**
 * The outcomes of random draws that a run's focus can force, so that a rare combination of faults
 * occurs in every seed.
 */
enum Choice {
  // Scenario
  ONE_NODE,
  TWO_NODES,
  SHARED_HOSTS,
  SMALL_MEMORY,
  ONLY_CLOCK_RATE,
  ONLY_STORE_DATE,
  ONLY_ZOMBIE,

  // FaultInjector and ZombieFault
  LONG_FAULTS,

  // ZombieFault, before the fence
  WITNESS_CHANGE,
  WRITER_CHANGE,
  PAUSED_POLL,
  DISRUPTED_COMMITS,
  DELAYED_CONFIRMATIONS,
  DELAYED_SEALING,
  IMMEDIATE_FENCE,
  TRUNCATED_LOG,
  IDLE_ZOMBIE,
  SLOW_ZOMBIE_CLOCK,
  CORRECT_ZOMBIE_CLOCK,

  // ZombieFault, during the recovery
  UNINFORMED_WITNESS,
  REPLACED_RECOVERER,
  STOPPED_WITNESS_CLOCK,
  RACING_RECOVERER_CLOCK,
  DATE_AHEAD,
  CORRECT_RECOVERY_CLOCKS,

  // OwnershipRaces
  STALLED_RECOVERY,
  RETURNED_SHARD,
  DELAYED_FORWARDS,
  ISOLATION_WITH_WRONG_CLOCK,
  SUCCESSIVE_DRAINS,

  // The messaging mode
  DELIVERY_FAULT,
  PAUSED_SENDER,
  LOST_DELIVERY_REPLIES,
  DELAYED_DELIVERIES,
  FULL_RESTART,
  PURGE_CHECK
}
