package io.cellfleet.testkit;

import com.google.protobuf.ByteString;
import io.cellfleet.api.RejectionException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results that a subscriber of a query gets. The query runs again after every write to its
 * cell. A fleet may also skip intermediate results.
 */
public final class TestSubscription<R> {
  private final Supplier<ByteString> query;
  private final Function<ByteString, R> decoder;
  private final List<R> results = new ArrayList<>();

  /** Null unless the latest event is a result. */
  private @Nullable ByteString latestBody;

  private @Nullable RejectionException latestRejection;

  /** What has ended the subscription. */
  private @Nullable RuntimeException failure;

  /** Throws what {@code query} throws, except a rejection. */
  TestSubscription(Supplier<ByteString> query, Function<ByteString, R> decoder) {
    this.query = query;
    this.decoder = decoder;
    evaluateQuery();
    throwIfEnded();
  }

  /**
   * Returns the results so far, each of which differs from the event before it. Throws the query's
   * exception if one has ended the subscription, which a rejection does not.
   */
  public List<R> listResults() {
    throwIfEnded();
    return List.copyOf(results);
  }

  /** Returns the current result, or throws the current rejection. */
  public R getLatestResult() {
    throwIfEnded();
    if (latestRejection != null) {
      throw latestRejection;
    }
    return results.getLast();
  }

  void evaluateQuery() {
    if (failure != null) {
      return;
    }
    try {
      ByteString body = query.get();
      if (!body.equals(latestBody)) {
        results.add(decoder.apply(body));
      }
      latestBody = body;
      latestRejection = null;
    } catch (RejectionException rejection) {
      latestBody = null;
      latestRejection = rejection;
    } catch (RuntimeException exception) {
      failure = exception;
    }
  }

  private void throwIfEnded() {
    if (failure != null) {
      throw failure;
    }
  }
}
