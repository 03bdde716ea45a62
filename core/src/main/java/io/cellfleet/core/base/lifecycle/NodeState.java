package io.cellfleet.core.base.lifecycle;

import java.util.Locale;

/** The phases of a node. The lower-case names appear in the admin API. */
public enum NodeState {
  STARTING,
  READY,
  LEASE_LAPSED,
  ISOLATED,
  WRONG_DATE,
  DRAINING,
  DRAINED,
  STOPPED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
