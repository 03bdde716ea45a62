package io.cellfleet.core.storage.state;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.spi.StateSnapshot;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One execution's view of a cell's state, which remembers an access to a key that is not resident.
 *
 * <p>Invariant: after such an access the execution's result is replaced, whatever its code has
 * caught. The replacement is a transient failure that names the key, so the cell's owner loads that
 * key and runs the call again.
 *
 * <p>Owned by the worker thread that runs the execution.
 */
public final class PageMisses implements StateSnapshot {
  private static final String ERROR_CODE = "page_missing";

  private final StateSnapshot state;
  private @Nullable ByteString missingKey;

  public PageMisses(StateSnapshot state) {
    this.state = state;
  }

  /** Returns the result of {@code code} on {@code state}, unless it has accessed a missing key. */
  public static ExecutionResult runChecked(
      StateSnapshot state, Function<StateSnapshot, ExecutionResult> code) {
    var view = new PageMisses(state);
    try {
      ExecutionResult result = code.apply(view);
      return view.findFailure().orElse(result);
    } catch (MissingPageError miss) {
      return buildFailure(miss.getKey());
    }
  }

  /** Returns the key that must be loaded before the call with {@code result} runs again, if any. */
  public static Optional<ByteString> findMissingKey(ExecutionResult result) {
    return result instanceof ExecutionResult.Failed(CellError error)
            && error.getCode().equals(ERROR_CODE)
        ? Optional.of(ByteString.copyFrom(HexFormat.of().parseHex(error.getDetail())))
        : Optional.empty();
  }

  static ExecutionResult buildFailure(ByteString key) {
    return new ExecutionResult.Failed(
        CellError.newBuilder()
            .setKind(ErrorKind.UNAVAILABLE)
            .setCode(ERROR_CODE)
            .setDetail(HexFormat.of().formatHex(key.toByteArray()))
            .build());
  }

  /** Returns the failure that replaces the execution's result, if it has accessed a missing key. */
  public Optional<ExecutionResult> findFailure() {
    return missingKey == null ? Optional.empty() : Optional.of(buildFailure(missingKey));
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    try {
      return state.get(key);
    } catch (MissingPageError miss) {
      throw recordMiss(miss);
    }
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanFrom(ByteString fromKey) {
    return recordMisses(state.scanFrom(fromKey));
  }

  @Override
  public Iterator<Map.Entry<ByteString, ByteString>> scanBefore(ByteString toKey) {
    return recordMisses(state.scanBefore(toKey));
  }

  /** A scan throws only while it is iterated. */
  private <T> Iterator<T> recordMisses(Iterator<T> entries) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        try {
          return entries.hasNext();
        } catch (MissingPageError miss) {
          throw recordMiss(miss);
        }
      }

      @Override
      public T next() {
        var _ = hasNext();
        return entries.next();
      }
    };
  }

  private MissingPageError recordMiss(MissingPageError miss) {
    if (missingKey == null) {
      missingKey = miss.getKey();
    }
    return miss;
  }
}
