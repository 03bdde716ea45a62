package io.cellfleet.simulator.environment;

/** The faults that a seed can enable. */
public enum FaultKind {
  CRASH(Category.EXIT),
  CRASH_AT_STEP(Category.EXIT),
  CRASH_THIRD(Category.EXIT),
  CRASH_ALL(Category.EXIT),
  PAUSE(Category.SUSPENSION),
  PAUSE_AT_STEP(Category.SUSPENSION),
  /** A pause of minutes to days. */
  LONG_PAUSE(Category.SUSPENSION),
  /** A pause of every process on a host, during which one or both of its clocks stop. */
  HOST_PAUSE(Category.CLOCK),
  CLOCK_JUMP(Category.CLOCK),
  CLOCK_RATE(Category.CLOCK),
  CLOCK_STOP(Category.CLOCK),
  /** A wall clock is stepped in either direction, and later back. */
  WALL_CLOCK_STEP(Category.WALL_CLOCK),
  /** The {@code Date} header of the store is wrong. */
  STORE_DATE(Category.CLOCK),
  /** A new node starts behind a gateway whose {@code Date} header is wrong. */
  GATEWAY_DATE(Category.CLOCK),
  /** One node is cut from all of its peers, in one or both directions. */
  ISOLATION(Category.NETWORK),
  /** Two groups of nodes are cut from each other, in one or both directions. */
  PARTITION(Category.NETWORK),
  /** Two nodes are cut from each other, in one or both directions, and reach all others. */
  BROKEN_LINK(Category.NETWORK),
  /** A firewall refuses connections to a live node, so its peers fence it while it writes. */
  CONNECTION_REFUSAL(Category.NETWORK),
  /** See {@code ZombieFault}. */
  ZOMBIE(Category.NETWORK),
  /** See {@code OwnershipRaces}. */
  OWNERSHIP_RACE(Category.NETWORK),
  PEER_DELAY(Category.NETWORK),
  PEER_LOSS(Category.NETWORK),
  /** One node is cut from the store. */
  STORE_DISCONNECT(Category.STORE),
  STORE_OUTAGE(Category.STORE),
  STORE_DELAY(Category.STORE),
  STORE_DELAY_AT_STEP(Category.STORE),
  STORE_DUPLICATE(Category.STORE),
  STORE_REQUEST_LOSS(Category.STORE),
  STORE_RESPONSE_LOSS(Category.STORE),
  STORE_THROTTLE(Category.STORE),
  OBJECT_CORRUPTION(Category.CORRUPTION),
  /** See {@code CopiedBucketFault}. */
  COPIED_BUCKET(Category.OTHER_FLEET),
  SLOW_COMPUTE(Category.CPU),
  SLOW_CELL(Category.CPU);

  /** The groups in which invariants state their assumptions. */
  public enum Category {
    EXIT,
    SUSPENSION,
    CLOCK,
    WALL_CLOCK,
    NETWORK,
    STORE,
    CORRUPTION,
    OTHER_FLEET,
    CPU
  }

  private final Category category;

  FaultKind(Category category) {
    this.category = category;
  }

  Category getCategory() {
    return category;
  }
}
