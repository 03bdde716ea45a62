package io.cellfleet.cli;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.util.List;

/** Stores a value and a map. Its command throws on a node whose version is {@code faulty}. */
@Cell("notebook")
public final class NotebookCell {
  public record Note(String text) {}

  public record Notes(List<String> texts) {}

  private final StoredValue<Note> latest;
  private final StoredMap<Long, String> notes;

  public NotebookCell(CellContext context) {
    latest = context.openValue("latest", Note.class, new Note(""));
    notes = context.openMap("notes", Long.class, String.class);
  }

  @Command
  public void addNote(Note note) {
    if ("faulty".equals(System.getenv("CELLFLEET_APP_VERSION"))) {
      throw new IllegalStateException("This version is faulty");
    }
    latest.set(note);
    notes.put((long) notes.size(), note.text());
  }

  @Query
  public Notes listNotes() {
    return new Notes(notes.scanFirst(notes.size()).stream().map(StoredMap.Entry::value).toList());
  }
}
