package io.cellfleet.core.base.async;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations in progress, in the order of their start. Unlike a linked hash set, it needs no
 * identity hash code, whose first computation costs more than most steps of a request.
 *
 * <p>Not thread-safe.
 */
public final class PendingList<T> {
  /** The position of one element. */
  public final class Entry {
    private @Nullable T element;
    private Entry previous = this;
    private Entry next = this;

    private Entry() {}

    /**
     * Removes the element from its list and returns it, or returns null if it was removed before.
     */
    public @Nullable T takeElement() {
      T taken = element;
      remove();
      return taken;
    }

    /** Removes the element from its list. Idempotent. */
    public void remove() {
      if (element != null) {
        element = null;
        previous.next = next;
        next.previous = previous;
        previous = this;
        next = this;
        size--;
      }
    }
  }

  private final Entry sentinel = new Entry();
  private int size;

  public Entry add(T element) {
    var entry = new Entry();
    entry.element = element;
    entry.previous = sentinel.previous;
    entry.next = sentinel;
    entry.previous.next = entry;
    sentinel.previous = entry;
    size++;
    return entry;
  }

  public void clear() {
    while (size > 0) {
      sentinel.next.remove();
    }
  }

  public int getSize() {
    return size;
  }

  public @Nullable T peekFirst() {
    return sentinel.next.element;
  }

  /** Returns a copy of the elements. */
  public List<T> listElements() {
    List<T> elements = new ArrayList<>(size);
    for (Entry entry = sentinel.next; entry.element != null; entry = entry.next) {
      elements.add(entry.element);
    }
    return elements;
  }
}
