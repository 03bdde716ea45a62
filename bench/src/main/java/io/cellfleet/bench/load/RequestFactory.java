package io.cellfleet.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellfleet.bench.history.Json;
import java.util.HexFormat;
import java.util.UUID;
import java.util.random.RandomGenerator;
import tools.jackson.databind.node.ObjectNode;

/**
 * Creates the requests of the preload and of the load.
 *
 * <p>The load adds and removes at most eight small entries per cell, so cell sizes stay about
 * constant. One bit per entry predicts whether it exists, which keeps rejections rare although no
 * response is awaited. Owned by one thread.
 */
final class RequestFactory {
  /** The share of commands that contradict the prediction, so that rejections are checked too. */
  private static final double CONFLICT_SHARE = 0.02;

  /** Sixteen equally likely characters carry 4 bits each, so the text compresses at most 2:1. */
  private static final byte[] ALPHABET = "etaoinshrdlucmw ".getBytes(ISO_8859_1);

  private static final int NOTE_LENGTH = 48;

  private final CellPopulation population;
  private final RandomGenerator random;
  private final String keyPrefix;
  private final byte[] predictedEntries;
  private long commandCount;

  RequestFactory(CellPopulation population, RandomGenerator random) {
    this.population = population;
    this.random = random;
    // A key is as long as the UUID of a typical client, but compresses well in the history.
    keyPrefix = new UUID(random.nextLong(), random.nextLong()).toString().substring(0, 26);
    predictedEntries = new byte[population.getCellCount()];
  }

  Request createPreloadCommand(int cellIndex, int entryIndex) {
    int byteCount = population.getSizeBytes(cellIndex) / population.getEntryCount(cellIndex);
    return population.getType(cellIndex) == CellType.INVENTORY
        ? createDescription(cellIndex, byteCount)
        : createInsertion(cellIndex, "p" + entryIndex, generateText(random, byteCount));
  }

  /** Replaces the description of an inventory. */
  Request createDescription(int cellIndex, int byteCount) {
    return createCommand(
        cellIndex,
        "setDescription",
        Json.createObject().put("description", generateText(random, byteCount)));
  }

  Request createWrite(int cellIndex) {
    int entryIndex = random.nextInt(Byte.SIZE);
    int mask = 1 << entryIndex;
    boolean removesEntry =
        ((predictedEntries[cellIndex] & mask) != 0) != (random.nextDouble() < CONFLICT_SHARE);
    if (population.getType(cellIndex) == CellType.CART && random.nextBoolean()) {
      removesEntry = false; // Adding to an existing line makes its quantity depend on every write.
    }
    predictedEntries[cellIndex] =
        (byte)
            (removesEntry
                ? predictedEntries[cellIndex] & ~mask
                : predictedEntries[cellIndex] | mask);
    String name = formatEntryName(entryIndex);
    return removesEntry
        ? createRemoval(cellIndex, name)
        : createInsertion(cellIndex, name, generateText(random, NOTE_LENGTH));
  }

  Request createRead(int cellIndex) {
    String name = formatEntryName(random.nextInt(Byte.SIZE));
    ObjectNode input = Json.createObject();
    return switch (population.getType(cellIndex)) {
      case CART ->
          random.nextInt(4) == 0
              ? new Request(cellIndex, "listItems", null, input.put("from", name).put("limit", 3))
              : new Request(cellIndex, "getItem", null, input.put("sku", name));
      case INVENTORY -> new Request(cellIndex, "getStock", null, input);
      case CALENDAR ->
          new Request(cellIndex, "listBookings", null, input.put("from", name).put("limit", 3));
    };
  }

  private Request createInsertion(int cellIndex, String name, String note) {
    ObjectNode input = Json.createObject();
    return switch (population.getType(cellIndex)) {
      case CART ->
          createCommand(
              cellIndex,
              "addItem",
              input.put("sku", name).put("quantity", random.nextInt(1, 100)).put("note", note));
      case INVENTORY ->
          createCommand(cellIndex, "addStock", input.put("quantity", random.nextInt(50, 100)));
      case CALENDAR ->
          createCommand(
              cellIndex,
              "bookSlot",
              input
                  .put("slot", name)
                  .put("customer", "c" + random.nextInt(1_000))
                  .put("note", note));
    };
  }

  private Request createRemoval(int cellIndex, String name) {
    ObjectNode input = Json.createObject();
    return switch (population.getType(cellIndex)) {
      case CART -> createCommand(cellIndex, "removeItem", input.put("sku", name));
      case INVENTORY ->
          createCommand(cellIndex, "reserveStock", input.put("quantity", random.nextInt(1, 50)));
      case CALENDAR -> createCommand(cellIndex, "cancelBooking", input.put("slot", name));
    };
  }

  private Request createCommand(int cellIndex, String method, ObjectNode input) {
    return new Request(
        cellIndex, method, keyPrefix + HexFormat.of().toHexDigits(commandCount++, 10), input);
  }

  /** These names sort after the preloaded ones, so a listing from one of them stays small. */
  private static String formatEntryName(int entryIndex) {
    return "w" + entryIndex;
  }

  static String generateText(RandomGenerator random, int length) {
    byte[] text = new byte[length];
    random.nextBytes(text);
    for (int index = 0; index < length; index++) {
      text[index] = ALPHABET[text[index] & 0xf];
    }
    return new String(text, ISO_8859_1);
  }
}
