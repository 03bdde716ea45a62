package io.cellfleet.server.http;

import io.cellfleet.core.operations.history.FeedPosition;
import io.cellfleet.core.spi.Scheduler;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The pages of the feed whose reads have outlasted their requests. The repeat of such a request
 * takes the page, so a consumer advances however slow the store is.
 *
 * <p>Invariant: each added response is either taken or released.
 *
 * <p>Not thread-safe. The node's event loop owns each instance.
 */
final class PendingPages {
  /** A consumer behind a load balancer needs many attempts to reach this node again. */
  private static final Duration RETENTION = Duration.ofMinutes(2);

  private static final int MAX_PAGE_COUNT = 8;

  private static final class PendingPage {
    final CompletableFuture<FullHttpResponse> response;
    Scheduler.Timer expiryTimer = () -> {};

    PendingPage(CompletableFuture<FullHttpResponse> response) {
      this.response = response;
    }
  }

  private final Scheduler scheduler;
  private final Map<FeedPosition, PendingPage> pages = new LinkedHashMap<>();

  PendingPages(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Optional<CompletableFuture<FullHttpResponse>> takePage(FeedPosition position) {
    PendingPage page = pages.remove(position);
    if (page == null) {
      return Optional.empty();
    }
    page.expiryTimer.cancel();
    return Optional.of(page.response);
  }

  /**
   * Keeps {@code response} until {@code RETENTION} after its completion, or until newer ones
   * displace it.
   */
  void addPage(FeedPosition position, CompletableFuture<FullHttpResponse> response) {
    var page = new PendingPage(response);
    // The page for start=now would begin before the arrival of the request that takes it.
    if (position instanceof FeedPosition.Now || pages.putIfAbsent(position, page) != null) {
      releasePage(response);
      return;
    }
    if (pages.size() > MAX_PAGE_COUNT) {
      removePage(pages.keySet().iterator().next());
    }
    var _ =
        response.whenComplete((_, _) -> {
          if (page.equals(pages.get(position))) {
            page.expiryTimer = scheduler.schedule(RETENTION, () -> removePage(position));
          }
        });
  }

  /** Frees the memory of the complete pages, whose consumers may have got them from other nodes. */
  void removeCompletePages() {
    List.copyOf(pages.entrySet()).stream()
        .filter(entry -> entry.getValue().response.isDone())
        .forEach(entry -> removePage(entry.getKey()));
  }

  private void removePage(FeedPosition position) {
    takePage(position).ifPresent(PendingPages::releasePage);
  }

  private static void releasePage(CompletableFuture<FullHttpResponse> page) {
    var _ = page.thenAccept(FullHttpResponse::release);
  }
}
