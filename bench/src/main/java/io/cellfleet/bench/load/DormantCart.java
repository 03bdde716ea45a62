package io.cellfleet.bench.load;

import java.util.SplittableRandom;

/**
 * The seeded state of one cart, which is a function of its index. So a response is checked without
 * a history, however many carts there are. Sizes are distributed like those of {@link
 * CellPopulation}.
 *
 * @param isOverwritten whether a later layer has raised the quantity of the first line from 1 to 2
 */
public record DormantCart(int index, int lineCount, int noteLength, boolean isOverwritten) {
  public static final String TYPE = "cart";

  /** The command that a dormant or new cart gets. It raises the quantity of the first line. */
  public static final String COMMAND_METHOD = "addItem";

  public static final String COMMAND_ARGUMENT = "{\"sku\":\"" + formatSku(0) + "\",\"quantity\":1}";

  /** If keys are seeded, the carts below this index have one for that command. */
  public static final int SEEDED_KEY_COUNT = 200;

  private static final int MAX_NOTE_LENGTH = 16 << 10;
  private static final double OVERWRITTEN_SHARE = 0.05;
  private static final int TEXT_OFFSET_COUNT = 1 << 20;
  private static final String TEXT =
      RequestFactory.generateText(new SplittableRandom(0), TEXT_OFFSET_COUNT + MAX_NOTE_LENGTH);

  public static DormantCart create(int index) {
    var random = new SplittableRandom(index);
    int sizeBytes = (int) CellPopulation.sampleSize(random);
    int lineCount = Math.ceilDiv(sizeBytes, MAX_NOTE_LENGTH);
    return new DormantCart(
        index, lineCount, sizeBytes / lineCount, random.nextDouble() < OVERWRITTEN_SHARE);
  }

  public String formatId() {
    return "dormant-" + index;
  }

  public String formatSeededKey() {
    return "seeded-" + index;
  }

  /** SKUs sort like their line indexes. */
  public static String formatSku(int lineIndex) {
    return "p" + (10_000 + lineIndex);
  }

  public String createNote(int lineIndex) {
    int offset = new SplittableRandom((long) index << 16 | lineIndex).nextInt(TEXT_OFFSET_COUNT);
    return TEXT.substring(offset, offset + noteLength);
  }

  /** Returns the quantity of the first line. */
  public int getQuantity() {
    return isOverwritten ? 2 : 1;
  }
}
