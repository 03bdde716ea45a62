import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;

/** The scenario's application. Two of its versions have a defect in the rare method. */
@Cell("product")
public final class Product {
  private static final String VERSION = System.getenv("CELLFLEET_APP_VERSION");

  public record Price(long cents) {}

  public record Details(long cents, long viewCount) {}

  private final StoredValue<Long> cents;
  private final StoredValue<Long> viewCount;

  public Product(CellContext context) {
    cents = context.openValue("cents", Long.class, 0L);
    viewCount = context.openValue("viewCount", Long.class, 0L);
  }

  @Command
  public void setPrice(Price price) {
    cents.set(price.cents());
  }

  @Command
  public void recordView() {
    viewCount.set(viewCount.get() + 1);
  }

  @Command
  public Price checkOut() {
    if (VERSION.equals("failing")) {
      throw new IllegalStateException("checkOut fails in version " + VERSION);
    }
    if (VERSION.equals("corrupting")) {
      cents.set(0L);
    }
    return new Price(cents.get());
  }

  @Query
  public Details getDetails() {
    return new Details(cents.get(), viewCount.get());
  }
}
