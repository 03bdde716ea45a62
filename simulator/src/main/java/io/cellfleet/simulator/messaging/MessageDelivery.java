package io.cellfleet.simulator.messaging;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.HashMap;
import java.util.Map;

/** Each message that its handler accepts takes effect exactly once, in order per pair of cells. */
final class MessageDelivery {
  private record Channel(String sender, String receiver) {}

  private final ListMultimap<Channel, Integer> pendingScriptIds = LinkedListMultimap.create();
  private final Map<Integer, Channel> channelsByScriptId = new HashMap<>();

  void recordMessage(String sender, Script.SendMessage message) {
    if (!message.handler().rejects()) {
      var channel = new Channel(sender, message.receiver());
      pendingScriptIds.put(channel, message.handler().id());
      channelsByScriptId.put(message.handler().id(), channel);
    }
  }

  void checkDelivery(Execution execution) {
    Channel channel = channelsByScriptId.remove(execution.script().id());
    if (channel == null || !channel.receiver().equals(execution.getCell())) {
      throw new InvariantViolation(
          getClass(), "a message took effect twice or in another cell", execution.toString());
    }
    int expectedId = pendingScriptIds.get(channel).removeFirst();
    if (expectedId != execution.script().id()) {
      throw new InvariantViolation(
          getClass(),
          "a message took effect out of order",
          execution + ", expected script=" + expectedId);
    }
  }

  void requireAllDelivered() {
    if (!pendingScriptIds.isEmpty()) {
      throw new InvariantViolation(getClass(), "a message is lost", "scripts=" + pendingScriptIds);
    }
  }
}
