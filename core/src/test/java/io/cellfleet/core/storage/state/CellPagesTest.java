package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CellPagesTest {
  private static final CellId CELL = new CellId(7, "cart", "a");
  private static final int PAGE_BYTES = 200;
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  @Property(seed = "1", tries = 200)
  void mergedPagesOfEveryKeyRangeYieldTheWholeState(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    CellState state = CellState.EMPTY;
    List<List<CellChange>> pagedChanges = new ArrayList<>();
    for (int step = 0; step < 6; step++) {
      CellChange change = createChange(state, random, /* deletesCell= */ random.nextInt(5) == 0);
      state = state.applyChange(change);
      List<CellChange> pages = CellPages.cutIntoPages(change, PAGE_BYTES);
      assertThat(CellPages.joinPages(pages).getFirst().toBuilder().clearDataBytes().build())
          .isEqualTo(change);
      pagedChanges.add(pages);
    }

    ByteString data = ByteString.EMPTY;
    ByteString key = ByteString.EMPTY;
    do {
      CellChange page = mergePagesWith(pagedChanges, key);
      assertThat(page.getVersion()).isEqualTo(state.version());
      assertThat(page.getPageStartKey()).isEqualTo(key);
      assertThat(page.getReplies())
          .isEqualTo(key.isEmpty() ? state.replies().toRun() : page.getReplies());
      data = data.concat(page.getData());
      key = page.getPageEndKey();
    } while (!key.isEmpty());

    assertThat(data).isEqualTo(state.data().toRun());
  }

  @Test
  void rejectsChangeThatLacksAnyOfItsPages() {
    CellChange change =
        createChange(CellState.EMPTY, new SplittableRandom(3), /* deletesCell= */ false);
    List<CellChange> pages = CellPages.cutIntoPages(change, 20);
    assertThat(pages).hasSizeGreaterThan(2);

    for (CellChange page : pages) {
      List<CellChange> others = pages.stream().filter(other -> !other.equals(page)).toList();
      assertThatIllegalStateException().isThrownBy(() -> CellPages.joinPages(others));
      assertThatIllegalStateException().isThrownBy(() -> CellState.EMPTY.applyChange(page));
    }
  }

  private static CellChange mergePagesWith(List<List<CellChange>> pagedChanges, ByteString key) {
    return CellPages.mergePages(
            pagedChanges.stream()
                .map(pages ->
                    pages.stream()
                        .filter(page -> KEY_ORDER.compare(page.getPageStartKey(), key) <= 0)
                        .toList()
                        .getLast())
                .toList(),
            0)
        .orElseThrow();
  }

  private static CellChange createChange(
      CellState state, SplittableRandom random, boolean deletesCell) {
    Map<ByteString, Optional<ByteString>> mutations = new TreeMap<>(KEY_ORDER);
    mutations.put(
        deletesCell ? SystemKeys.RANGE_TOMBSTONE : SystemKeys.OUTBOX_SEQUENCE,
        Optional.of(ByteString.EMPTY));
    for (int count = random.nextInt(5, 40); count > 0; count--) {
      mutations.put(
          ByteString.copyFromUtf8("key" + random.nextInt(60)),
          random.nextInt(4) == 0 && state.version() > 0
              ? Optional.empty()
              : Optional.of(ByteString.copyFromUtf8("v".repeat(random.nextInt(50)))));
    }
    return state.createChange(
        CELL,
        CellRequest.newBuilder().setIdempotencyKey("key" + state.version()).build(),
        new ExecutionResult.Returned(ByteString.EMPTY, mutations),
        1_000);
  }
}
