package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The new version widens a price to {@code Optional}, and adds an optional note. */
@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class WidenedOptionalTest {
  @Cell("product")
  record OldProduct(CellContext context) {
    record Offer(long stock, long price) {}

    @Command
    public void setOffer(Offer offer) {
      openOffer().set(offer);
    }

    @Command
    public void sendOffer(Offer offer) {
      context.sendMessage(context.getCellId(), OldProduct::setOffer, offer);
    }

    @Command
    public void decrementStock() {
      Offer offer = openOffer().get();
      openOffer().set(new Offer(offer.stock() - 1, offer.price()));
    }

    private StoredValue<Offer> openOffer() {
      return context.openValue("offer", Offer.class, new Offer(0, 0));
    }
  }

  @Cell("product")
  record NewProduct(CellContext context) {
    record Offer(long stock, Optional<Long> price, Optional<String> note) {}

    @Command
    public void setOffer(Offer offer) {
      openOffer().set(offer);
    }

    @Command
    public void sendOffer(Offer offer) {
      context.sendMessage(context.getCellId(), NewProduct::setOffer, offer);
    }

    @Command
    public void decrementStock() {}

    @Query
    public Offer getOffer() {
      return openOffer().get();
    }

    private StoredValue<Offer> openOffer() {
      return context.openValue("offer", Offer.class, createOffer(0, Optional.empty()));
    }
  }

  /** One version reads a state with a class whose price is optional, and one whose price is not. */
  @Cell("product")
  record ProductWithView(CellContext context) {
    record Offer(Optional<Long> price) {}

    record View(long price) {}

    @Command
    public View clearPrice() {
      var offer = new Offer(Optional.empty());
      context.openValue("offer", Offer.class, offer).set(offer);
      return context.openValue("offer", View.class, new View(1)).get();
    }
  }

  /** The scan does not find this state. */
  @SuppressWarnings("unchecked")
  private static <T> StoredValue<T> openByReflection(CellContext context, T defaultValue)
      throws ReflectiveOperationException {
    return (StoredValue<T>)
        CellContext.class
            .getMethod("openValue", String.class, Class.class, Object.class)
            .invoke(context, "offer", defaultValue.getClass(), defaultValue);
  }

  @Cell("product")
  record OldUnscannedProduct(CellContext context) {
    record Offer(long price) {}

    @Command
    public Offer touchOffer() throws ReflectiveOperationException {
      return openByReflection(context, new Offer(990)).get();
    }
  }

  @Cell("product")
  record NewUnscannedProduct(CellContext context) {
    record Offer(Optional<Long> price) {}

    @Command
    public void touchOffer() throws ReflectiveOperationException {
      var offer = new Offer(Optional.empty());
      openByReflection(context, offer).set(offer);
    }
  }

  private final TestFleet fleet = new TestFleet(OldProduct.class);

  @Test
  void oldVersionFailsInsteadOfReadingEmptyAsZero() {
    deployProduct(NewProduct.class)
        .callMethod(NewProduct::setOffer, createOffer(5, Optional.empty()));

    assertThatThrownBy(() -> deployProduct(OldProduct.class).callMethod(OldProduct::decrementStock))
        .hasMessageContaining("price: expected a 64-bit integer, got null");
    assertThat(getOfferAfterUpgrade()).isEqualTo(createOffer(5, Optional.empty()));
  }

  @Test
  void oldVersionUpdatesValueWithPrice() {
    deployProduct(NewProduct.class)
        .callMethod(NewProduct::setOffer, createOffer(5, Optional.of(990L)));

    deployProduct(OldProduct.class).callMethod(OldProduct::decrementStock);

    assertThat(getOfferAfterUpgrade()).isEqualTo(createOffer(4, Optional.of(990L)));
  }

  @Test
  void messageWithEmptyPriceWaitsForNewVersion() {
    deployProduct(NewProduct.class)
        .callMethod(NewProduct::sendOffer, createOffer(5, Optional.empty()));
    fleet.deployVersion(OldProduct.class);

    assertThatThrownBy(fleet::deliverMessages).hasMessageContaining("price: expected");
    assertThat(getOfferAfterUpgrade()).isEqualTo(createOffer(5, Optional.empty()));
  }

  /** A null for the note, which was always optional, would be an unknown member. */
  @Test
  void oldVersionAcceptsMessageWithPriceAndEmptyNote() {
    deployProduct(NewProduct.class)
        .callMethod(NewProduct::sendOffer, createOffer(5, Optional.of(990L)));
    fleet.deployVersion(OldProduct.class);

    fleet.deliverMessages();

    assertThat(getOfferAfterUpgrade()).isEqualTo(createOffer(5, Optional.of(990L)));
  }

  @Test
  void oldVersionFailsForEmptyPriceInUnscannedState() {
    var unscannedFleet = new TestFleet(OldUnscannedProduct.class);
    TestCell<OldUnscannedProduct> product =
        unscannedFleet.getCell(OldUnscannedProduct.class, "tea");
    assertThat(product.callMethod(OldUnscannedProduct::touchOffer).price()).isEqualTo(990);
    unscannedFleet.deployVersion(NewUnscannedProduct.class);
    unscannedFleet
        .getCell(NewUnscannedProduct.class, "tea")
        .callMethod(NewUnscannedProduct::touchOffer);

    unscannedFleet.deployVersion(OldUnscannedProduct.class);

    assertThatThrownBy(() -> product.callMethod(OldUnscannedProduct::touchOffer))
        .hasMessageContaining("price: expected a 64-bit integer, got null");
  }

  @Test
  void restartDoesNotChangeWhatAClassOfTheSameVersionReads() {
    var viewFleet = new TestFleet(ProductWithView.class);
    TestCell<ProductWithView> product = viewFleet.getCell(ProductWithView.class, "tea");
    assertThat(product.callMethod(ProductWithView::clearPrice).price()).isZero();

    viewFleet.deployVersion(ProductWithView.class);

    assertThat(product.callMethod(ProductWithView::clearPrice).price()).isZero();
  }

  private <C> TestCell<C> deployProduct(Class<C> cellClass) {
    fleet.deployVersion(cellClass);
    return fleet.getCell(cellClass, "tea");
  }

  private NewProduct.Offer getOfferAfterUpgrade() {
    TestCell<NewProduct> product = deployProduct(NewProduct.class);
    fleet.deliverMessages();
    return product.callMethod(NewProduct::getOffer);
  }

  private static NewProduct.Offer createOffer(long stock, Optional<Long> price) {
    return new NewProduct.Offer(stock, price, Optional.empty());
  }
}
