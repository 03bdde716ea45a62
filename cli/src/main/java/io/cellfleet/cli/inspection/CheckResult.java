package io.cellfleet.cli.inspection;

import java.util.Locale;

/** The outcome of one of the checks of {@code doctor}. */
record CheckResult(String name, Status status, String detail) {
  enum Status {
    OK,
    WARNING,
    FAILED,
    SKIPPED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
