package io.cellfleet.core.storage.bucket;

import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the pages of one listing. It omits directory markers, which consoles and copy tools
 * create.
 *
 * <p>A chain of continuation tokens that yields no further key is abandoned for a new one, because
 * a partial result would hide objects. Each new chain may be twice as long, so a listing that
 * crosses any number of delete markers still ends.
 */
final class Listing {
  private static final Logger logger = LoggerFactory.getLogger(Listing.class);

  private static final long INITIAL_MAX_EMPTY_PAGES = 256;
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private final TaskScope scope;
  private final RequestSender sender;
  private final StoreRequest.ListKeys firstRequest;
  private final int sufficientCount;
  private final Priority priority;
  private final Set<String> keys = new LinkedHashSet<>();
  private final CompletableFuture<List<String>> result = new CompletableFuture<>();
  private long maxEmptyPages = INITIAL_MAX_EMPTY_PAGES;
  private long remainingPageCount = Long.MAX_VALUE;
  private boolean isAbandoned;

  Listing(
      TaskScope scope,
      RequestSender sender,
      StoreRequest.ListKeys firstRequest,
      int sufficientCount,
      Priority priority) {
    this.scope = scope;
    this.sender = sender;
    this.firstRequest = firstRequest;
    this.sufficientCount = sufficientCount;
    this.priority = priority;
  }

  /** Completes once it has {@code sufficientCount} keys or the listing ends. */
  CompletableFuture<List<String>> collectKeys() {
    requestPage(firstRequest, 0);
    return result;
  }

  /** Like {@link #collectKeys}, but has no result if that takes over {@code maxPageCount} pages. */
  CompletableFuture<Optional<List<String>>> collectKeysWithin(int maxPageCount) {
    remainingPageCount = maxPageCount;
    return collectKeys().thenApply(listed -> isAbandoned ? Optional.empty() : Optional.of(listed));
  }

  private void requestPage(StoreRequest.ListKeys request, long emptyPageCount) {
    scope.spawn(
        sender
            .sendUntilDefinite(request, priority)
            .thenAccept(page -> addPage((StoreResult.Listed) page, emptyPageCount)));
  }

  private void addPage(StoreResult.Listed page, long emptyPageCount) {
    boolean hasNewKey =
        keys.addAll(page.keys().stream().filter(key -> !key.endsWith("/")).toList());
    if (!page.isTruncated() || keys.size() >= sufficientCount) {
      result.complete(new ArrayList<>(keys));
    } else if (--remainingPageCount == 0) {
      isAbandoned = true;
      result.complete(List.of());
    } else if (hasNewKey || emptyPageCount < maxEmptyPages) {
      requestPage(firstRequest.continueAfter(page), hasNewKey ? 0 : emptyPageCount + 1);
    } else {
      logger.warn(
          "Restarting the listing of prefix={}, which had no new key in {} pages",
          firstRequest.prefix(),
          maxEmptyPages);
      maxEmptyPages *= 2;
      keys.clear();
      scope.schedule(RESTART_DELAY, () -> requestPage(firstRequest, 0));
    }
  }
}
