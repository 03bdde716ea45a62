package io.cellfleet.core.operations.restore;

import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Inbox;
import io.cellfleet.core.storage.state.MessageBalance;
import io.cellfleet.core.storage.state.Outbox;

/** An entry of the outbox of {@code sender}. It may lack its argument. */
public record PendingMessage(CellId sender, OutboxEntry entry) {
  public CellId getReceiver() {
    return new CellId(Outbox.getReceiverHash(entry), entry.getType(), entry.getId());
  }

  String getMessageKey() {
    return Inbox.getMessageKey(sender, entry);
  }

  long computeHash() {
    return MessageBalance.hashMessage(getMessageKey());
  }
}
