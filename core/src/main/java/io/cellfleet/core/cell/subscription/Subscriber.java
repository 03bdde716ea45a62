package io.cellfleet.core.cell.subscription;

import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellReply;

/** Receives the events of one subscription on the node's event loop. It must not call the node. */
public interface Subscriber {
  /**
   * Receives a result of durable state. The first is a linearizable read. Each later one differs
   * from its predecessor and has a higher version. Subscribers of one query get the same instance.
   */
  void acceptResult(CellReply result);

  /** Receives the reason why the subscription has ended. No event follows. */
  void acceptFailure(CellError error);
}
