package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.cellfleet.api.Cell;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Query;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TypedCellReferenceTest {
  public record Amount(long quantity) {}

  public record Stock(long available) {}

  abstract static class Base {
    @Query
    public Stock getStock() {
      throw new AssertionError("The client ran cell code");
    }
  }

  @Cell("depot")
  public abstract static class Depot extends Base {
    @Command
    public abstract Stock addStock(Amount amount);

    @Command
    public abstract void setStock(Amount amount);

    @Command
    public abstract void clearStock();

    @Query
    public abstract Stock previewRemoval(Amount amount);

    @Handler
    public abstract void expireStock();
  }

  private static final Amount AMOUNT = new Amount(2);
  private static final Stock STOCK = new Stock(5);

  @AutoClose private final FakeNode node = new FakeNode();

  @AutoClose
  private final FleetClient client =
      FleetClient.builder(node.getUrl()).hedgeDelay(Duration.ofSeconds(60)).build();

  private final TypedCellReference<Depot> depot = client.getCell(Depot.class, "a");

  TypedCellReferenceTest() throws IOException {
    node.setResponses(new FakeNode.Response(200, "{\"available\":5}"));
  }

  @Test
  void sendsCommandsWithBodyAndRandomKey() {
    assertThat(depot.callMethod(Depot::addStock, AMOUNT).value()).isEqualTo(STOCK);
    assertThat(depot.callMethodAsync(Depot::addStock, AMOUNT).join().value()).isEqualTo(STOCK);

    assertThat(node.requests)
        .hasSize(2)
        .allMatch(request -> request.target().equals("/v1/cells/depot/a/addStock"))
        .allMatch(request -> request.body().equals("{\"quantity\":2}"))
        .extracting(request -> request.headers().getFirst("Idempotency-Key"))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }

  @Test
  void sendsDeclaredAndInheritedQueriesWithoutKey() {
    var keyed = depot.withIdempotencyKey("order-17");

    assertThat(keyed.callMethod(Depot::previewRemoval, AMOUNT).value()).isEqualTo(STOCK);
    assertThat(keyed.callMethod(Depot::getStock).value()).isEqualTo(STOCK);
    assertThat(keyed.callMethodAsync(Depot::getStock).join().value()).isEqualTo(STOCK);

    assertThat(node.requests)
        .noneMatch(request -> request.headers().containsKey("Idempotency-Key"))
        .extracting(FakeNode.Request::target)
        .containsExactly(
            "/v1/cells/depot/a/previewRemoval?quantity=2",
            "/v1/cells/depot/a/getStock",
            "/v1/cells/depot/a/getStock");
  }

  @Test
  void returnsVersionOfCommandsWithoutResult() {
    node.setResponses(FakeNode.Response.OK);

    assertThat(depot.callMethod(Depot::setStock, AMOUNT).version()).isEqualTo(7);
    assertThat(depot.callMethod(Depot::clearStock).value()).isNull();
    assertThat(depot.callMethodAsync(Depot::setStock, AMOUNT).join().value()).isNull();
    assertThat(depot.callMethodAsync(Depot::clearStock).join().version()).isEqualTo(7);
  }

  @Test
  void combinesKeyAndPreconditionInEitherOrder() {
    depot.withIdempotencyKey("k").withExpectedVersion(6).callMethod(Depot::clearStock);
    depot.withExpectedVersion(6).withIdempotencyKey("k").callMethodAsync(Depot::clearStock).join();
    depot.withIdempotencyKey("k").withExpectedAbsence().callMethod(Depot::clearStock);

    assertThat(node.requests)
        .allMatch(request -> "k".equals(request.headers().getFirst("Idempotency-Key")))
        .extracting(request -> request.headers().getFirst("If-Match"))
        .containsExactly("\"6\"", "\"6\"", null);
    assertThat(node.requests.getLast().headers().getFirst("If-None-Match")).isEqualTo("*");
  }

  @Test
  void refusesLambdaHandlerAndClassWithoutAnnotation() {
    MethodReference.WithoutArgument<Depot> lambda = cell -> cell.setStock(AMOUNT);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> depot.callMethod(lambda))
        .withMessageContaining("CellClass::method");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> depot.callMethod(Depot::expireStock))
        .withMessageContaining("expireStock has neither @Command nor @Query");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.getCell(Base.class, "a"))
        .withMessageContaining("no @Cell");
    assertThat(node.requests).isEmpty();
  }
}
