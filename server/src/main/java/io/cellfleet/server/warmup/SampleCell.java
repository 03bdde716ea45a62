package io.cellfleet.server.warmup;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.Range;
import io.cellfleet.api.RejectionException;
import io.cellfleet.api.StoredMap;
import io.cellfleet.api.StoredValue;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The cell type that the warm-up runs in place of the application's. It uses every supported type
 * and every part of the cell API. Each method gets an equal share of the requests, so most are
 * small reads and writes, as in a typical application.
 */
@Cell("sample")
final class SampleCell {
  enum Status {
    OPEN,
    CLOSED
  }

  record Key(String key) {}

  record Amount(@Range(min = 1) long quantity) {}

  record Total(long total) {}

  record Item(@ElementKey String key, @Range(min = 1) long quantity, Optional<String> note) {}

  record Page(Optional<String> from, @Range(min = 0, max = 1000) Optional<Integer> limit) {}

  record Items(int count, List<Item> items) {}

  record Document(
      UUID id,
      Status status,
      boolean urgent,
      double weight,
      BigDecimal price,
      Instant time,
      LocalDate date,
      Duration duration,
      List<Item> items,
      Map<String, String> labels) {}

  private final CellContext context;
  private final StoredValue<Long> total;
  private final StoredMap<String, Item> items;

  SampleCell(CellContext context) {
    this.context = context;
    total = context.openValue("total", Long.class, 0L);
    items = context.openMap("items", String.class, Item.class);
  }

  @Command
  public Total addAmount(Amount amount) {
    total.set(total.get() + amount.quantity());
    return getTotal();
  }

  @Command
  public Total subtractAmount(Amount amount) {
    if (amount.quantity() > total.get()) {
      throw new RejectionException("insufficient_total", "The total is " + total.get());
    }
    total.set(total.get() - amount.quantity());
    return getTotal();
  }

  @Query
  public Total getTotal() {
    return new Total(total.get());
  }

  @Command
  public Item putItem(Item item) {
    items.put(item.key(), item);
    return item;
  }

  @Command
  public void removeItem(Key key) {
    if (!items.remove(key.key())) {
      throw new RejectionException("item_not_found", "The cell has no item with this key");
    }
  }

  @Query
  public Item getItem(Key key) {
    return items.get(key.key()).orElseGet(() -> new Item(key.key(), 0, Optional.empty()));
  }

  @Query
  public Total countItems() {
    return new Total(items.size());
  }

  @Query
  public Items listItems(Page page) {
    return new Items(
        items.size(),
        items.scanFrom(page.from().orElse(""), page.limit().orElse(100)).stream()
            .map(StoredMap.Entry::value)
            .toList());
  }

  @Command
  public Document replaceDocument(Document document) {
    StoredValue<Document> stored = context.openValue("document", Document.class, document);
    Document previous = stored.get();
    stored.set(document);
    return previous;
  }

  @Command
  public void sendAmount(Amount amount) {
    context.sendMessage("receiver-" + amount.quantity(), SampleCell::addAmount, amount);
  }

  @Command
  public void setExpiry(Amount seconds) {
    context.setAlarm(
        "expiry",
        context.getCurrentTime().plusSeconds(seconds.quantity() - 1),
        SampleCell::expireCell);
  }

  @Handler
  public void expireCell() {
    context.deleteCell();
  }
}
