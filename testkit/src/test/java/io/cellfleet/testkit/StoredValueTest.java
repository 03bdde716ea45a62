package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.StoredValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ArrayRecordComponent") // The arrays are the subject.
class StoredValueTest {
  record Voucher(String code, byte... signature) {}

  record Pages(List<byte[]> bitmaps) {}

  record Team(List<String> names) {
    Team {
      checkArgument(names.size() <= 1, "expected at most one name");
    }
  }

  record SortedTags(List<String> names) {
    SortedTags {
      Collections.sort(names);
    }
  }

  record Statistics(double minimum, List<String> names, Map<String, Long> counts) {}

  @Cell("show")
  record Show(CellContext context) {
    private static final byte[] NO_SEATS = new byte[1];
    private static final Pages NO_PAGES = new Pages(List.of(new byte[1]));

    @Command
    public Voucher storeVoucher(Voucher voucher) {
      StoredValue<Voucher> stored = context.openValue("voucher", Voucher.class, voucher);
      stored.set(voucher);
      return stored.get();
    }

    @Command
    public void storeModifiedTeam() {
      var team = new Team(new ArrayList<>());
      team.names().addAll(List.of("a", "b"));
      context.openMap("teams", Long.class, Team.class).put(1L, team);
    }

    @Command
    public void storeSortedTags() {
      var tags = new SortedTags(new ArrayList<>(List.of("b", "a")));
      context.openMap("tags", Long.class, SortedTags.class).put(1L, tags);
    }

    @Command
    @SuppressWarnings("ReferenceEquality") // The default serves as a sentinel.
    public void requireSameDefault() {
      var absent = new Statistics(Double.POSITIVE_INFINITY, List.of(), Map.of("total", 0L));
      checkArgument(context.openValue("statistics", Statistics.class, absent).get() == absent);
    }

    @Command
    public Pages modifyDefaults() {
      StoredValue<byte[]> seats = context.openValue("seats", byte[].class, NO_SEATS);
      StoredValue<Pages> pages = context.openValue("pages", Pages.class, NO_PAGES);
      seats.get()[0] = 1;
      pages.get().bitmaps().getFirst()[0] = 1;
      return new Pages(List.of(seats.get(), pages.get().bitmaps().getFirst()));
    }
  }

  private final TestCell<Show> show = new TestFleet(Show.class).getCell(Show.class, "id");

  @Test
  void readsRecordWithVariableArityComponent() {
    assertThat(
            show.callMethod(Show::storeVoucher, new Voucher("a", (byte) 1, (byte) 2)).signature())
        .containsExactly(1, 2);
  }

  @Test
  void refusesValueThatItsConstructorCouldNotRead() {
    assertThatThrownBy(() -> show.callMethod(Show::storeModifiedTeam))
        .hasMessageContaining("expected at most one name");
    assertThatThrownBy(() -> show.callMethod(Show::storeSortedTags))
        .isInstanceOf(UnsupportedOperationException.class);
  }

  @Test
  void returnsUnmodifiableDefaultItself() {
    assertThatCode(() -> show.callMethod(Show::requireSameDefault)).doesNotThrowAnyException();
  }

  @Test
  void returnsCopyOfMutableDefault() {
    assertThat(show.callMethod(Show::modifyDefaults).bitmaps())
        .containsExactly(new byte[1], new byte[1]);
  }
}
