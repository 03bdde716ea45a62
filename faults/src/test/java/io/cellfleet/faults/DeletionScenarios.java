package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** Searches every object of the bucket for the text of deleted cells. */
class DeletionScenarios extends FleetScenario {
  private static final String DELETED_TEXT = "text of a deleted cart.";
  private static final String RETAINED_TEXT = "text written after the deletion.";
  private static final int CART_COUNT = 128;
  private static final int REUSED_CART_COUNT = 32;
  private static final long ERASURE_DEADLINE_MS = 600_000;

  /** One search can miss bytes that a merge moves to a new object meanwhile. */
  private static final int EMPTY_SEARCH_COUNT = 3;

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void erasesDeletedCellsThroughCrashAndDeploy() throws Exception {
    startFleet();
    runConcurrently(CART_COUNT, index -> addItem(index, "checkpointed", DELETED_TEXT));
    runSteps("steady:40s");
    assertThat(bucket.findKeysContaining(DELETED_TEXT)).anyMatch(key -> key.startsWith("layers/"));
    // The sku is in the reply, and therefore in an idempotency record.
    runConcurrently(CART_COUNT, index -> addItem(index, DELETED_TEXT, DELETED_TEXT));
    runConcurrently(CART_COUNT, index -> callMethod(getCart(index) + "/deleteCart", "{}"));
    long deletionUs = history.getTimeUs();
    runConcurrently(REUSED_CART_COUNT, index -> addItem(index, "retained", RETAINED_TEXT));
    crashLargestOwner(fleet.getNodes());
    runSteps("deploy");

    expectErasure(deletionUs);
    assertThat(bucket.findKeysContaining(RETAINED_TEXT)).isNotEmpty();
    fleet.getProcesses().killNodes(fleet.getNodes());
    restartFleet();
    for (int index = 0; index < CART_COUNT; index++) {
      assertThat(callMethod(getCart(index) + "/listItems", "").findValuesAsString("sku"))
          .isEqualTo(index < REUSED_CART_COUNT ? List.of("retained") : List.of());
    }
  }

  private void expectErasure(long deletionUs) throws Exception {
    List<String> keys;
    long searchStartMs;
    int emptyCount = 0;
    do {
      Thread.sleep(Duration.ofSeconds(5));
      searchStartMs = getElapsedMs(deletionUs);
      keys = bucket.findKeysContaining(DELETED_TEXT);
      emptyCount = keys.isEmpty() ? emptyCount + 1 : 0;
    } while (emptyCount < EMPTY_SEARCH_COUNT && searchStartMs <= ERASURE_DEADLINE_MS);
    results.recordCheck("objects with deleted text", keys, keys.isEmpty());
    results.expectAtMost("ms from deletion to erasure", searchStartMs, ERASURE_DEADLINE_MS);
  }

  /** Every third note exceeds 32 KiB, and is therefore uploaded as an object of its own. */
  private JsonNode addItem(int cartIndex, String sku, String text) throws InterruptedException {
    String note = text.repeat(cartIndex % 3 == 0 ? 4_000 : 1);
    return callMethod(
        getCart(cartIndex) + "/addItem",
        "{\"sku\":\"%s\",\"quantity\":1,\"note\":\"%s\"}".formatted(sku, note));
  }

  private static String getCart(int index) {
    return "cart/deleted-" + index;
  }
}
