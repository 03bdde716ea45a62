package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(300)
class LargeValueImportIT {
  @Cell("timeline")
  public record TimelineCell(CellContext context) {
    public record Times(List<Instant> times) {}

    public record Count(int count) {}

    @Query
    public Count countTimes() {
      return new Count(
          context.openValue("times", Times.class, new Times(List.of())).get().times().size());
    }
  }

  @TempDir private Path directory;

  @Test
  @ExpectedToFail(value = "KI-39", withExceptions = AssertionError.class)
  void importsNoValueThatCellCannotRead() throws IOException {
    Path file = directory.resolve("cells.jsonl");
    Files.writeString(
        file,
        """
        {"cell": {"type": "timeline", "id": "a"}, "values": {"times": {"times": [%s]}}}
        """
            .formatted(String.join(",", Collections.nCopies(250_000, "\"2027-01-10T00:00:00Z\""))));
    try (var fleet = new NotebookFleet(directory, 1, TimelineCell.class, List.of())) {
      fleet.startNodes();

      var _ = fleet.runCommand("import", file.toString());

      assertThat(fleet.retryRequest("timeline/a/countTimes", "").body()).contains("\"count\"");
    }
  }
}
