package io.cellfleet.simulator.fleet;

import com.google.protobuf.ByteString;
import io.cellfleet.simulator.environment.SeededRandom;
import io.cellfleet.simulator.environment.World;
import io.cellfleet.simulator.history.CellName;
import io.cellfleet.simulator.history.Operation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws client operations. Cell popularity is skewed, so that some cells are hot and most idle. */
final class OperationGenerator {
  /** An oversized write is generated only if the cell size limit is below this. */
  private static final int MAX_VALUE_BYTES = 32 << 10;

  private final World world;
  private final SeededRandom random;
  private final Scenario.Load load;
  private final long maxCellBytes;
  private final List<CellName> cells;
  private final List<ByteString> keys;
  private final ByteString randomBytes;
  private int operationCount;

  OperationGenerator(World world, Scenario scenario) {
    this.world = world;
    random = world.random();
    load = scenario.load();
    maxCellBytes = scenario.tuning().maxCellBytes();
    byte[] bytes = new byte[2 * MAX_VALUE_BYTES];
    random.nextBytes(bytes);
    randomBytes = ByteString.copyFrom(bytes);
    // Each id exists in both types, and the offset gives each seed different hashes.
    int idOffset = random.nextInt(10_000);
    cells =
        IntStream.range(0, load.cellCount())
            .mapToObj(
                index -> new CellName(index % 2 == 0 ? "a" : "b", "c" + (idOffset + index / 2)))
            .toList();
    keys = Stream.generate(this::drawKey).limit(load.keyCount()).toList();
  }

  List<CellName> getCells() {
    return cells;
  }

  CellName drawCell() {
    return cells.get((int) random.nextLogUniform(1, cells.size()) - 1);
  }

  Operation drawOperation() {
    CellName cell = drawCell();
    Operation.Kind kind = drawKind();
    return random.nextBoolean(load.keylessFraction())
        ? createOperation(cell, kind, "")
        : createOperation(cell, kind);
  }

  /** Creates an operation that has a new idempotency key if it is a command. */
  Operation createOperation(CellName cell, Operation.Kind kind) {
    return createOperation(cell, kind, kind == Operation.Kind.QUERY ? "" : "k" + operationCount);
  }

  Operation createOperation(CellName cell, Operation.Kind kind, String idempotencyKey) {
    Map<ByteString, Optional<ByteString>> mutations =
        switch (kind) {
          case QUERY, EMPTY_COMMAND, FAILING_COMMAND -> Map.of();
          case WRITE,
              CONDITIONAL_WRITE,
              FALLIBLE_WRITE,
              THROWING_WRITE,
              VERSIONED_WRITE,
              KEY_REUSE ->
              drawMutations();
          case OVERSIZED_WRITE ->
              Map.of(keys.getFirst(), Optional.of(drawBytes((int) maxCellBytes + 1)));
        };
    return new Operation(
        operationCount++, cell, kind, idempotencyKey, mutations, world.queue().getNowNanos());
  }

  private Operation.Kind drawKind() {
    if (random.nextBoolean(load.queryFraction())) {
      return Operation.Kind.QUERY;
    }
    return switch (random.nextInt(30)) {
      case 0 -> Operation.Kind.FAILING_COMMAND;
      case 1 ->
          maxCellBytes < MAX_VALUE_BYTES ? Operation.Kind.OVERSIZED_WRITE : Operation.Kind.WRITE;
      case 2, 3 -> Operation.Kind.EMPTY_COMMAND;
      case 4, 5, 6, 7, 8 -> Operation.Kind.CONDITIONAL_WRITE;
      case 9, 10 -> Operation.Kind.THROWING_WRITE;
      case 11 -> Operation.Kind.FALLIBLE_WRITE;
      case 12, 13, 14 -> Operation.Kind.VERSIONED_WRITE;
      default -> Operation.Kind.WRITE;
    };
  }

  private Map<ByteString, Optional<ByteString>> drawMutations() {
    var mutations = new LinkedHashMap<ByteString, Optional<ByteString>>();
    for (int remaining = random.nextInt(1, 5); remaining > 0; remaining--) {
      int valueBytes = (int) random.nextLogUniform(1, load.maxValueBytes()) - 1;
      mutations.put(
          random.pickElement(keys),
          random.nextBoolean(0.25) ? Optional.empty() : Optional.of(drawBytes(valueBytes)));
    }
    return mutations;
  }

  /** The runtime reserves the keys that start with a control character. */
  private ByteString drawKey() {
    ByteString key = drawBytes(random.nextInt(1, 9));
    return ByteString.copyFrom(new byte[] {(byte) (key.byteAt(0) | 0x20)}).concat(key.substring(1));
  }

  private ByteString drawBytes(int length) {
    int offset = random.nextInt(MAX_VALUE_BYTES);
    return randomBytes.substring(offset, offset + length);
  }
}
