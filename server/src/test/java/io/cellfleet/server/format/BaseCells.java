package io.cellfleet.server.format;

import static io.cellfleet.server.format.FixtureGenerator.SMALL_CELL_COUNT;

import java.util.List;

/** The expected state of the cells that the base archives of all formats have. */
final class BaseCells {
  static final List<String> PHASES = List.of("first", "inline", "roll-up", "shared-log", "own-log");

  private static final String EXPECTED_ROW =
      """
      %1$d=Row[id=%1$d, count=-7, ratio=0.25, active=true, text=é"
      😀, price=9.950, uuid=00000000-0000-0001-0000-000000000002, time=2026-12-31T23:59:59.500Z, \
      date=2026-02-28, duration=PT1H30M, day=FRIDAY, present=Optional[yes], absent=Optional.empty, \
      list=[Entry[key=k, value=v]], map={max=9223372036854775807}]\
      """;

  private BaseCells() {}

  /** The small cells have the writes of the first {@code phaseCount} phases. */
  static void assertCellsWithoutAlarm(FixtureFleet fleet, int phaseCount) {
    String phases = String.join(";", PHASES.subList(0, phaseCount));
    for (int index = 0; index < SMALL_CELL_COUNT; index++) {
      fleet.assertCell("small-" + index, phaseCount, "phases=" + phases + ";");
    }
    fleet.assertCell("typed", 2, EXPECTED_ROW.formatted(-1), EXPECTED_ROW.formatted(1));
    fleet.assertCell("large", 1, "value=" + "L".repeat(3_000));
    fleet.assertCell("layered", 4, "new=" + "N".repeat(40_000), "old=" + "O".repeat(200_000));
    fleet.assertCell("deleted", 2);
    fleet.assertCell("recreated", 3, "new=" + "R".repeat(40_000));
    fleet.assertCell("sender", 2);
    fleet.assertCell("receiver", 1, "blocked");
    fleet.assertCell("never-written", 0);
  }
}
