package io.cellfleet.executor;

import com.google.common.base.Splitter;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Query;
import java.util.List;

/** Depends on a library that the server also uses. */
@Cell("library")
record LibraryCell(CellContext context) {
  record Words(List<String> words) {}

  @Query
  public Words splitWords() {
    return new Words(Splitter.on(' ').splitToList("a b"));
  }
}
