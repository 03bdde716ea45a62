package io.cellfleet.core.cell.routing;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static io.cellfleet.core.testing.TestFleet.buildQuery;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.PeerRequest;
import io.cellfleet.core.proto.RequestPrincipal;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries for one cell through a node that does not own it, in virtual time. */
class QueryCoalescingTest {
  private static final Duration QUERY_INTERVAL = Duration.ofNanos(100_000);

  private final TestFleet fleet = new TestFleet();
  private final TestNode owner = fleet.startNode("owner");
  private final TestNode entry = fleet.startNode("entry");
  private final List<PeerRequest> forwards = new ArrayList<>();
  private Duration responseDelay = Duration.ofMillis(50);
  private String id;

  @BeforeEach
  void delayResponses() {
    fleet.runSeconds(30);
    id = fleet.findCellOwnedBy("owner", entry);
    var transport = entry.transport;
    entry.transport =
        (target, request) -> {
          if (!request.hasForward()) {
            return transport.apply(target, request);
          }
          forwards.add(request);
          return transport
              .apply(target, request)
              .thenCompose(
                  result -> fleet.environment.scope.sleep(responseDelay).thenApply(_ -> result));
        };
  }

  @AfterEach
  void checkInvariants() {
    assertThat(fleet.environment.invariantViolations).isEmpty();
  }

  @Test
  void forwardsFewOfManyIdenticalQueries() {
    var responses = sendRequests(5_000, index -> buildQuery(id).setTraceId("trace" + index));
    fleet.runSeconds(1);

    assertThat(responses).allMatch(response -> response.resultNow().hasReply());
    assertThat(forwards).hasSizeLessThan(150);
    assertThat(entry.getCounter("queries_coalesced")).isEqualTo(5_000 - forwards.size());
  }

  @Test
  void queryAfterAcknowledgedWriteDoesNotShareEarlierRequestInFlight() {
    responseDelay = Duration.ofSeconds(3);
    var earlier = sendRequests(100, _ -> buildQuery(id));
    fleet.environment.loop.runFor(Duration.ofMillis(500));

    long version = owner.sendRequest(buildCommand(id)).getReply().getVersion();
    assertThat(earlier).noneMatch(CompletableFuture::isDone);
    var later = sendRequests(100, _ -> buildQuery(id));
    fleet.runSeconds(4);

    assertThat(earlier)
        .allMatch(response -> response.resultNow().getReply().getVersion() < version);
    assertThat(later).allMatch(response -> response.resultNow().getReply().getVersion() == version);
  }

  @Test
  void sharesOnlyResultOfEqualArgument() {
    fleet.cellMethod =
        (request, _) -> new ExecutionResult.Returned(request.getArgument(), Map.of());

    var responses = sendRequests(300, index -> buildQuery(id).setArgument(encodeArgument(index)));
    fleet.runSeconds(1);

    for (int index = 0; index < responses.size(); index++) {
      assertThat(responses.get(index).resultNow().getReply().getBody())
          .isEqualTo(encodeArgument(index));
    }
    assertThat(forwards).hasSizeLessThan(100);
  }

  @Test
  void sharesNoResultBetweenPrincipals() {
    List<RequestPrincipal> principals =
        List.of(
            RequestPrincipal.newBuilder().setSubject("alice").build(),
            RequestPrincipal.newBuilder().setSubject("bob").build(),
            RequestPrincipal.newBuilder().setSubject("bob").putAttributes("role", "admin").build());
    fleet.cellMethod =
        (request, _) ->
            new ExecutionResult.Returned(request.getPrincipal().toByteString(), Map.of());

    var responses =
        sendRequests(300, index -> buildQuery(id).setPrincipal(principals.get(index % 3)));
    fleet.runSeconds(1);

    for (int index = 0; index < responses.size(); index++) {
      assertThat(responses.get(index).resultNow().getReply().getBody())
          .isEqualTo(principals.get(index % 3).toByteString());
    }
    assertThat(forwards).hasSizeLessThan(100);
  }

  @Test
  void sharesNeitherExpiredDeadlineNorLongWait() {
    ClientRequest query = ClientRequest.of(buildQuery(id).build());
    var responses = sendRequests(100, _ -> buildQuery(id));

    var expired = entry.node.handleClientRequest(query.withMaxDeadline(1), /* waitedNanos= */ 0);
    responses.addAll(sendRequests(5, _ -> buildQuery(id)));
    responseDelay = Duration.ofSeconds(1);
    var late = entry.node.handleClientRequest(query, Duration.ofSeconds(7).toNanos());
    responses.addAll(sendRequests(100, _ -> buildQuery(id)));
    fleet.runSeconds(3);

    assertThat(expired.resultNow().outcome().getError().getCode()).isEqualTo("request_expired");
    assertThat(late.resultNow().outcome().getError().getCode()).isEqualTo("owner_unavailable");
    assertThat(responses).allMatch(response -> response.resultNow().hasReply());
  }

  @Test
  void forwardsEveryCommand() {
    var responses = sendRequests(20, _ -> buildCommand(id));
    fleet.runSeconds(1);

    assertThat(responses)
        .extracting(response -> response.resultNow().getReply().getVersion())
        .doesNotHaveDuplicates();
    assertThat(forwards).hasSize(20);
  }

  @Test
  void forwardsFewQueriesWhileOwnerPauses() {
    responseDelay = Duration.ofSeconds(1);

    sendRequests(3_000, _ -> buildQuery(id));

    assertThat(forwards).hasSizeLessThan(40);
  }

  private static ByteString encodeArgument(int index) {
    return ByteString.copyFromUtf8("size=" + index % 3);
  }

  private List<CompletableFuture<CellResponse>> sendRequests(
      int count, IntFunction<CellRequest.Builder> requests) {
    List<CompletableFuture<CellResponse>> responses = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      responses.add(entry.node.handleClientRequest(requests.apply(index).build()));
      fleet.environment.loop.runFor(QUERY_INTERVAL);
    }
    return responses;
  }
}
