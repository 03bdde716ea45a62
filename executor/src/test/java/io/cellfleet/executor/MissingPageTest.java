package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.StoredMap;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.core.storage.state.PageMisses;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingPageTest {
  @Cell("ledger")
  record Ledger(CellContext context) {
    record Found(boolean found) {}

    @Command
    public void addEntry() {
      openEntries().put("key", "value");
    }

    @Command
    public Found findEntry() {
      return new Found(openEntries().containsKey("key"));
    }

    @Command
    public Found findEntryOrFalse() {
      try {
        return findEntry();
      } catch (Throwable _) {
        return new Found(false);
      }
    }

    @Command
    public Found scanEntriesOrThrow() {
      try {
        return new Found(!openEntries().scanFirst(1).isEmpty());
      } catch (Throwable cause) {
        throw new IllegalStateException(cause);
      }
    }

    private StoredMap<String, String> openEntries() {
      return context.openMap("entries", String.class, String.class);
    }
  }

  private final Application application = Application.fromClasses(List.of(Ledger.class));

  @AutoClose private final TestHost host = new TestHost(application, ExecutionLimits.DEFAULT);

  @ParameterizedTest
  @ValueSource(strings = {"findEntry", "findEntryOrFalse", "scanEntriesOrThrow"})
  void callThatMissesAPageIsRepeatedWhateverCellCodeCatches(String method) {
    List<Throwable> reported = new ArrayList<>();
    var runner = new TransactionRunner(application, (_, thrown) -> reported.add(thrown));
    CellRequest addition = host.createRequest("ledger/1/addEntry", "");
    CellState state =
        CellState.EMPTY.applyChange(
            CellState.EMPTY.createChange(
                new CellId(1, "ledger", "1"),
                addition,
                runner.runTransaction(addition, CellState.EMPTY.data()),
                0));

    ExecutionResult result =
        runner.runTransaction(
            host.createRequest("ledger/1/" + method, ""), state.evictPages().data());

    assertThat(PageMisses.findMissingKey(result)).isPresent();
    assertThat(TransactionRunner.isRepeatedRun(result)).isTrue();
    assertThat(reported).isEmpty();
  }
}
