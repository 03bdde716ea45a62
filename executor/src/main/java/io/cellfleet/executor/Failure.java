package io.cellfleet.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.Locale;
import java.util.Set;

/** Why an invocation has no result. The lower-case name is the {@code code} that clients see. */
enum Failure {
  INVALID_ARGUMENT(ErrorKind.INVALID_ARGUMENT),
  NOT_SUBSCRIBABLE(ErrorKind.INVALID_ARGUMENT),
  METHOD_UNAVAILABLE(ErrorKind.UNAVAILABLE),
  METHOD_BLOCKED(ErrorKind.UNAVAILABLE),
  TIME_UNAVAILABLE(ErrorKind.UNAVAILABLE),
  SCHEMA_UNAVAILABLE(ErrorKind.UNAVAILABLE),
  NEWER_STATE(ErrorKind.UNAVAILABLE),
  EXECUTOR_OVERLOADED(ErrorKind.OVERLOADED),
  EXECUTOR_CLOSED(ErrorKind.UNAVAILABLE),
  CELL_TOO_LARGE(ErrorKind.TOO_LARGE),
  SCHEMA_MISMATCH(ErrorKind.CELL_FAILED),
  CELL_EXCEPTION(ErrorKind.CELL_FAILED),
  CELL_VALUE_TOO_LARGE(ErrorKind.CELL_FAILED),
  CELL_TIMEOUT(ErrorKind.CELL_FAILED),
  CELL_STACK_OVERFLOW(ErrorKind.CELL_FAILED),
  CELL_MEMORY_EXCEEDED(ErrorKind.CELL_FAILED),
  CELL_QUARANTINED(ErrorKind.CELL_FAILED);

  private static final int MAX_DETAIL_LENGTH = 2000;
  private static final Set<String> QUARANTINE_CODES =
      Set.of(CELL_TIMEOUT.code, CELL_STACK_OVERFLOW.code, CELL_MEMORY_EXCEEDED.code);

  static final ExecutionResult.Failed RESULTS_OVERLOADED =
      EXECUTOR_OVERLOADED.createResult(
          "The cell's owner has reached its limit of large reads, writes and results in progress");

  private final ErrorKind kind;
  private final String code = name().toLowerCase(Locale.ROOT);

  Failure(ErrorKind kind) {
    this.kind = kind;
  }

  ExecutionResult.Failed createResult(String detail) {
    return new ExecutionResult.Failed(
        CellError.newBuilder()
            .setKind(kind)
            .setCode(code)
            .setDetail(sanitizeDetail(detail))
            .build());
  }

  /** Returns whether {@code error} means that the cell exhausted a resource that cells share. */
  static boolean requiresQuarantine(CellError error) {
    return QUARANTINE_CODES.contains(error.getCode());
  }

  /** Bounds the length of {@code detail} and replaces its unpaired surrogates. */
  static String sanitizeDetail(String detail) {
    return new String(Ascii.truncate(detail, MAX_DETAIL_LENGTH, "...").getBytes(UTF_8), UTF_8);
  }
}
