package io.cellfleet.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ClusterVersionStatus;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellState;
import io.cellfleet.executor.Application;
import io.cellfleet.executor.TransactionRunner;
import io.cellfleet.server.testing.FakeNode;
import io.cellfleet.server.testing.TestConfigs;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client that follows the OpenAPI document gets each decimal as a string. */
final class DecimalResultTest extends HttpServerFixture {
  private static final String HEADER = "Cell-Decimals: string";
  private static final String RESULT = "{\"amount\":12345678901234567.89,\"count\":2}";
  private static final String DEPOSIT = "POST /v1/cells/account/a/deposit";

  @Cell("account")
  record Account(CellContext context) {
    record Balance(BigDecimal amount, long count) {}

    @Command
    public Balance deposit() {
      return getBalance();
    }

    @Query
    public Balance getBalance() {
      return new Balance(BigDecimal.ZERO, 0);
    }

    @Command
    public void setBalance(Balance balance) {}
  }

  @Cell("account")
  record NewAccount(CellContext context) {
    record Receipt(BigDecimal amount, BigDecimal fee) {}

    @Command
    public Receipt deposit() {
      return new Receipt(BigDecimal.ONE, BigDecimal.TEN);
    }
  }

  private final CellResponse result = FakeNode.createReply(ByteString.copyFromUtf8(RESULT));

  @BeforeEach
  void startAccountServer() throws IOException {
    node.clientHandler = _ -> completedFuture(result);
    startServer(
        TestConfigs.HTTP_LIMITS,
        node.createCellApi(
            loop,
            BearerToken.NONE,
            Application.fromClasses(List.of(Account.class)),
            node.createStreams(0)));
  }

  @ParameterizedTest
  @ValueSource(strings = {DEPOSIT, "GET /v1/cells/account/a/getBalance"})
  void quotesDecimalsOnlyOnRequest(String request) throws IOException {
    // The result is that of an owner of 0.3.0.
    node.clusterVersion = ClusterVersionStatus.getDefaultInstance();

    assertThat(fetchResponse(request, "", HEADER).body())
        .isEqualTo("{\"amount\":\"12345678901234567.89\",\"count\":2}");
    assertThat(fetchResponse(request, "").body()).isEqualTo(RESULT);
  }

  @Test
  void doesNotParseFreshResultInFinalizedFleet() throws IOException {
    assertThat(fetchResponse(DEPOSIT, "", HEADER).body()).isEqualTo(RESULT);
  }

  @Test
  void encodesLargeResultOnNoLoop() throws IOException {
    var threadName = new CompletableFuture<String>();
    Supplier<FullHttpResponse> encoder =
        () -> {
          threadName.complete(Thread.currentThread().getName());
          return Responses.createJson(HttpResponseStatus.OK, Unpooled.buffer(0));
        };
    Route.Handler handler =
        _ ->
            new Call(
                /* needsAdmission= */ false,
                _ -> completedFuture(new Call.Result(1 << 20, encoder)));
    startServer(TestConfigs.HTTP_LIMITS, _ -> handler);

    assertThat(fetchResponse("GET /", "").status()).isEqualTo(200);
    assertThat(threadName.join()).startsWith("encoding");
  }

  @Test
  void ownerQuotesDecimalThatOnlyItsVersionDeclares() throws IOException {
    var runner =
        new TransactionRunner(Application.fromClasses(List.of(NewAccount.class)), (_, _) -> {});
    node.clientHandler =
        request ->
            completedFuture(
                FakeNode.createReply(
                    ((ExecutionResult.Returned)
                            runner.runTransaction(request, CellState.EMPTY.data()))
                        .body()));

    assertThat(fetchResponse(DEPOSIT, "", HEADER).body())
        .isEqualTo("{\"amount\":\"1\",\"fee\":\"10\"}");
    assertThat(fetchResponse(DEPOSIT, "").body()).isEqualTo("{\"amount\":1,\"fee\":10}");
  }

  @Test
  void replayWithoutTheHeaderHasNumbers() throws IOException {
    CellResponse.Builder replay = result.toBuilder();
    replay
        .getReplyBuilder()
        .setBody(ByteString.copyFromUtf8("{\"amount\":\"12345678901234567.89\",\"count\":2}"))
        .setReplayed(true);
    node.clientHandler = _ -> completedFuture(replay.build());

    assertThat(fetchResponse(DEPOSIT, "").body()).isEqualTo(RESULT);
  }

  @Test
  @ExpectedToFail(
      value = "KI-43: the entry node's version lacks the member",
      withExceptions = AssertionError.class)
  void quotesReplayedDecimalThatOnlyOwnerDeclares() throws IOException {
    CellResponse.Builder replay = result.toBuilder();
    replay
        .getReplyBuilder()
        .setBody(ByteString.copyFromUtf8("{\"amount\":1,\"fee\":10}"))
        .setReplayed(true);
    node.clientHandler = _ -> completedFuture(replay.build());

    assertThat(fetchResponse(DEPOSIT, "", HEADER).body())
        .isEqualTo("{\"amount\":\"1\",\"fee\":\"10\"}");
  }

  @Test
  void keepsBodyOfRejection() throws IOException {
    CellResponse rejection =
        result.toBuilder().setReply(result.getReply().toBuilder().setRejected(true)).build();
    node.clientHandler = _ -> completedFuture(rejection);

    assertThat(fetchResponse(DEPOSIT, "", HEADER).body()).isEqualTo(RESULT);
  }

  @Test
  void refusesUnknownFormatWithoutCallingNode() throws IOException {
    assertProblem(fetchResponse(DEPOSIT, "", "Cell-Decimals: text"), 400, "invalid_decimal_format");
    assertThat(node.clientRequests).isEmpty();
  }

  @Test
  void documentRequiresHeaderOfEachMethodThatReturnsADecimal() throws IOException {
    var document = fetchResponse("GET /v1/openapi.json", "").parseJson();
    String parameter = "/components/parameters/Cell-Decimals";

    assertThat(document.at(parameter + "/required").asBoolean()).isTrue();
    assertThat(document.get("paths").properties())
        .filteredOn(path -> path.getValue().findValuesAsString("$ref").contains("#" + parameter))
        .extracting(path -> path.getKey().replace("/v1/cells/account/{id}/", ""))
        .containsExactly("deposit", "getBalance");
  }
}
