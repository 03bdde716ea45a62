package io.cellfleet.simulator.messaging;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Draws scripts, whose handlers may in turn reply, send further messages and set alarms. */
public final class ScriptGenerator {
  static final Pattern MARKER = Pattern.compile("<marker\\d+>");

  private static final int MAX_DEPTH = 3;
  private static final List<String> ALARM_NAMES = List.of("a", "ab", "b");

  private final RandomGenerator random;
  private final List<String> cells;
  private final double deletionProbability;
  private int scriptCount;
  private int markerCount;

  public ScriptGenerator(RandomGenerator random, List<String> cells) {
    this.random = random;
    this.cells = cells;
    deletionProbability = random.nextDouble();
  }

  /** Draws a cell, with a skew that keeps some busy and lets others be evicted. */
  public String drawCell() {
    return cells.get(random.nextInt(1 + random.nextInt(cells.size())));
  }

  public Script drawCommand(String cell) {
    List<Script.Effect> effects = drawEffects(cell, drawCell(), 0);
    return new Script(scriptCount++, effects, random.nextInt(10) == 0, 0);
  }

  /** Draws a command that makes one alarm due, or postpones it to the cell's current time. */
  public Script drawContendedAlarmCommand(String cell) {
    String name = ALARM_NAMES.getFirst();
    Script.Effect effect =
        random.nextBoolean()
            ? new Script.SetAlarm(name, -5, drawHandler(cell, cell, MAX_DEPTH))
            : new Script.RescheduleAlarm(name, 0);
    return new Script(scriptCount++, List.of(effect), false, 0);
  }

  private Script drawHandler(String cell, String sender, int depth) {
    List<Script.Effect> effects = drawEffects(cell, sender, depth);
    int failureCount = random.nextInt(8) == 0 ? random.nextInt(1, 4) : 0;
    return new Script(scriptCount++, effects, random.nextInt(10) == 0, failureCount);
  }

  private List<Script.Effect> drawEffects(String cell, String peer, int depth) {
    int count = depth == 0 ? random.nextInt(1, 5) : depth == MAX_DEPTH ? 0 : random.nextInt(3);
    return Stream.generate(() -> drawEffect(cell, peer, depth)).limit(count).toList();
  }

  private Script.Effect drawEffect(String cell, String peer, int depth) {
    String name = ALARM_NAMES.get(random.nextInt(ALARM_NAMES.size()));
    return switch (random.nextInt(12)) {
      case 0 -> drawMessage(cell, cell, depth);
      case 1, 2 -> drawMessage(cell, peer, depth);
      case 3 -> drawMessage(cell, drawCell(), depth);
      case 4, 5, 6 ->
          new Script.SetAlarm(name, drawDelaySeconds(), drawHandler(cell, peer, depth + 1));
      case 7 -> new Script.RescheduleAlarm(name, drawDelaySeconds());
      case 8 -> new Script.CancelAlarm(name);
      case 9 -> random.nextDouble() < deletionProbability ? new Script.DeleteCell() : drawWrite();
      default -> drawWrite();
    };
  }

  private Script.Effect drawMessage(String cell, String receiver, int depth) {
    Script handler = drawHandler(/* cell= */ receiver, /* sender= */ cell, depth + 1);
    return new Script.SendMessage(
        receiver, handler.rejects() ? 0 : random.nextInt(1, 1_000), handler);
  }

  private Script.Effect drawWrite() {
    return new Script.WriteMarker("key" + random.nextInt(4), "<marker" + markerCount++ + ">");
  }

  private long drawDelaySeconds() {
    return switch (random.nextInt(8)) {
      case 0 -> random.nextLong(1_800, 40_000);
      case 1, 2 -> random.nextLong(10, 90);
      default -> random.nextLong(-2, 5);
    };
  }
}
