package io.cellfleet.cli;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats rows as left-aligned columns. Not thread-safe. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(Object... headings) {
    columnWidths = new int[headings.length];
    addRow(headings);
  }

  /** Adds a row, which may omit trailing columns. */
  public void addRow(Object... values) {
    List<String> row = Arrays.stream(values).map(String::valueOf).toList();
    for (int column = 0; column < row.size(); column++) {
      columnWidths[column] = Math.max(columnWidths[column], row.get(column).length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
  }

  private String formatRow(List<String> row) {
    return IntStream.range(0, row.size())
        .mapToObj(column -> Strings.padEnd(row.get(column), columnWidths[column], ' '))
        .collect(Collectors.joining("  "))
        .stripTrailing();
  }
}
