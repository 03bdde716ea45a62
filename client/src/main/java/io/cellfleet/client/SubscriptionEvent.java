package io.cellfleet.client;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result or rejection of a subscribed query at one version of its cell. */
public final class SubscriptionEvent<T> {
  private final long version;
  private final Supplier<T> value;
  private final @Nullable CellRejectedException rejection;

  SubscriptionEvent(long version, Supplier<T> value, @Nullable CellRejectedException rejection) {
    this.version = version;
    this.value = value;
    this.rejection = rejection;
  }

  /** Returns the number of writes to the cell. */
  public long getVersion() {
    return version;
  }

  /** Returns the result, or throws the rejection. */
  public T getValue() {
    if (rejection != null) {
      throw rejection;
    }
    return value.get();
  }

  public Optional<CellRejectedException> getRejection() {
    return Optional.ofNullable(rejection);
  }
}
