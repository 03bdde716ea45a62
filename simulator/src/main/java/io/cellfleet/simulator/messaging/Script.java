package io.cellfleet.simulator.messaging;

import java.util.List;

/**
 * What one command, alarm or message does. Each script is sent once, so it may commit at most once.
 *
 * @param rejects whether the cell rejects the script, so that none of its effects occurs
 * @param failureCount the number of executions that fail before one succeeds
 */
public record Script(int id, List<Effect> effects, boolean rejects, int failureCount) {
  /** One call that cell code makes. */
  public sealed interface Effect {}

  /** Stores {@code marker}, a unique text that the reply contains too. */
  record WriteMarker(String key, String marker) implements Effect {}

  record SetAlarm(String name, long delaySeconds, Script handler) implements Effect {}

  /** Changes only the date of an alarm, if it exists. */
  record RescheduleAlarm(String name, long delaySeconds) implements Effect {}

  record CancelAlarm(String name) implements Effect {}

  /** Moves {@code amount} from the sender's balance to the receiver's. */
  record SendMessage(String receiver, long amount, Script handler) implements Effect {}

  record DeleteCell() implements Effect {}

  boolean readsTime() {
    return effects.stream()
        .anyMatch(effect -> effect instanceof SetAlarm || effect instanceof RescheduleAlarm);
  }
}
