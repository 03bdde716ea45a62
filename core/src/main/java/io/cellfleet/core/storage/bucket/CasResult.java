package io.cellfleet.core.storage.bucket;

/** The final outcome of a conditional write. No attempt of it can take effect later. */
public sealed interface CasResult<T> {
  /** The object as last written or read. */
  Versioned<T> current();

  /** The write took effect. */
  record Applied<T>(Versioned<T> current) implements CasResult<T> {}

  /** The object holds another write, which either prevented this one or has replaced it since. */
  record Conflict<T>(Versioned<T> current) implements CasResult<T> {}
}
