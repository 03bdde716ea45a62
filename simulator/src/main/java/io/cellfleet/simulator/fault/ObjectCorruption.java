package io.cellfleet.simulator.fault;

import com.google.protobuf.ByteString;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.FaultKind;
import io.cellfleet.simulator.environment.Nanos;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Deletes, truncates or flips a bit of one object per simulation, or of consecutive segments. */
public final class ObjectCorruption {
  private static final List<String> PREFIXES =
      List.of(
          "leases/",
          "members/",
          "shards/",
          "logs/",
          "marks/",
          "layers/",
          "records/",
          KeyFileFormat.PREFIX);

  private enum Damage {
    DELETE,
    TRUNCATE,
    FLIP_BIT
  }

  private final World world;
  private List<String> damagedKeys = List.of();

  public ObjectCorruption(World world) {
    this.world = world;
  }

  public List<String> getDamagedKeys() {
    return damagedKeys;
  }

  /** Damages an object under a random prefix. No recovery may be in progress. */
  public void damageObject() {
    SeededRandom random = world.random();
    Damage damage = random.pickElement(List.of(Damage.values()));
    List<String> prefixes =
        PREFIXES.stream().filter(prefix -> !findCandidates(prefix, damage).isEmpty()).toList();
    if (prefixes.isEmpty()) {
      return;
    }
    String prefix = random.pickElement(prefixes);
    if (random.isForced(Choice.DAMAGED_KEY_FILE)) {
      // Repeats are late only after some minutes.
      if (!prefixes.contains(KeyFileFormat.PREFIX)
          || world.queue().getNowNanos() < 4 * Nanos.MINUTE) {
        return;
      }
      prefix = KeyFileFormat.PREFIX;
    }
    damageObjects(prefix, List.of(random.pickElement(findCandidates(prefix, damage))), damage);
  }

  /** Damages segments of the longest log. No recovery may be in progress. */
  void damageSegments() {
    List<String> keys = new SegmentSelector(world).selectKeys();
    if (!keys.isEmpty()) {
      damageObjects("logs/", keys, world.random().pickElement(List.of(Damage.values())));
    }
  }

  private void damageObjects(String prefix, List<String> keys, Damage damage) {
    SeededRandom random = world.random();
    for (String key : keys) {
      ByteString body =
          Objects.requireNonNull(world.bucket().getObjects(prefix).remove(key)).body();
      switch (damage) {
        case DELETE -> {}
        case TRUNCATE ->
            world.bucket().putObject(key, body.substring(0, random.nextInt(body.size())));
        case FLIP_BIT -> {
          byte[] bytes = body.toByteArray();
          bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          world.bucket().putObject(key, ByteString.copyFrom(bytes));
        }
      }
      world.trace().printLine("fault", () -> "corruption " + damage + " " + key);
    }
    damagedKeys = keys;
    // The damage is permanent, so this fault never ends.
    world.faults().startFault(FaultKind.OBJECT_CORRUPTION, 1);
    world.trace().addToCounter("corruption " + damage + " " + prefix, 1);
  }

  private List<String> findCandidates(String prefix, Damage damage) {
    return world.bucket().getObjects(prefix).entrySet().stream()
        .filter(object -> damage == Damage.DELETE || !object.getValue().body().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }
}
