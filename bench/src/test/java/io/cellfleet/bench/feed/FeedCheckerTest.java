package io.cellfleet.bench.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedCheckerTest {
  /** Each change is a version and a stock. The commands have set the stocks 10, 20 and 30. */
  @ParameterizedTest
  @CsvSource({
    "1:10 2:20 3:30, ''",
    "1:10 3:30, change 2 of inventory/tea in the feed is version 3",
    "1:10 2:20, change 3 of inventory/tea in the feed is missing",
    "1:10 2:20 2:20 3:30, change 3 of inventory/tea in the feed is version 2",
    "2:20 1:10 3:30, change 1 of inventory/tea in the feed is version 2",
    "1:10 2:20 3:30 4:40, change 4 of inventory/tea in the feed is version 4",
    "1:10 2:21 3:30, version 2 of inventory/tea in the feed differs"
  })
  void reportsEachWayInWhichFeedDiffersFromCommands(String changes, String expectedViolation) {
    var checker = new FeedChecker();
    for (String change : Splitter.on(' ').split(changes)) {
      List<String> parts = Splitter.on(':').splitToList(change);
      checker.addChange(
          Json.MAPPER.readTree(
              """
              {"type": "inventory", "id": "tea", "version": %s,
               "entries": [{"state": "available", "key": null, "value": %s}]}\
              """
                  .formatted(parts.getFirst(), parts.getLast())),
          0);
    }

    checker.checkCell(LongStream.rangeClosed(1, 3).mapToObj(FeedCheckerTest::createWrite).toList());

    assertThat(checker.listViolations())
        .hasSize(expectedViolation.isEmpty() ? 0 : 1)
        .allMatch(violation -> violation.startsWith(expectedViolation));
  }

  private static Operation createWrite(long version) {
    var reply =
        new AttemptRecord.Reply(
            version,
            1,
            "node",
            false,
            false,
            false,
            Json.createObject().put("available", 10 * version));
    return new Operation(
        "inventory/tea",
        "addStock",
        "key" + version,
        Json.createObject().put("quantity", 10),
        Operation.Origin.LOAD,
        0,
        List.of(new AttemptRecord("node", 0, 1, 200, null, null, reply, null)));
  }
}
