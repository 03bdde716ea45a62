package io.cellfleet.bench.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.sun.management.UnixOperatingSystemMXBean;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.NodeAddress;
import io.cellfleet.bench.history.AttemptRecord;
import io.cellfleet.bench.history.AttemptRecord.Reply;
import io.cellfleet.bench.history.HistoryWriter;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.history.Operation;
import io.cellfleet.bench.history.Operation.Origin;
import io.cellfleet.client.Attempt;
import io.cellfleet.client.CellClient;
import io.cellfleet.client.CellRequest;
import io.cellfleet.client.ClientOptions;
import io.cellfleet.client.EndpointSelector;
import io.cellfleet.client.Outcome;
import io.cellfleet.client.OwnerRouter;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends requests to the fleet.
 *
 * <p>Invariant: an operation is in the history, with all its attempts, before its future completes.
 * Thread-safe.
 */
public final class RecordingClient implements AutoCloseable {
  /** Above the promised 10 s, so that a late answer is recorded with its duration. */
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(12);

  private static final int MAX_LITERAL_TEXT_LENGTH = 32;
  private static final int MAX_CONNECTIONS = 65_536;

  private static final int MIN_CONNECTIONS_PER_NODE = 8;
  private static final int MAX_DIRECT_CONNECTIONS = 1_000;
  private static final int REQUEST_RATE_PER_THREAD = 5_000;

  private final CellPopulation population;
  private final Fleet fleet;
  private final HistoryWriter history;
  private final CellClient client;
  private final @Nullable OwnerRouter router;

  /** Has its own connections, because those of the load are all blocked on a paused node. */
  private final CellClient directClient;

  public RecordingClient(
      Workload workload,
      CellPopulation population,
      Fleet fleet,
      HistoryWriter history,
      String apiToken) {
    this(workload.sumRates(), population, fleet, history, apiToken, /* routeToOwner= */ false);
  }

  /** {@code peakRate} is the highest rate that this generator sends, in requests per second. */
  public RecordingClient(
      double peakRate,
      CellPopulation population,
      Fleet fleet,
      HistoryWriter history,
      String apiToken,
      boolean routeToOwner) {
    this.population = population;
    this.fleet = fleet;
    this.history = history;
    long fileLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    int nodeCount = fleet.getNodes().size();
    // A relay in this JVM has two more descriptors for each connection, and the nodes' connections.
    long availableCount = fleet.usesRelay() ? fileLimit * 20 / 100 : fileLimit * 85 / 100;
    long connectionLimit = Math.min(MAX_CONNECTIONS, availableCount - nodeCount);
    // A node's advertised address has a connection pool of its own.
    int poolCount = routeToOwner ? 2 * nodeCount : nodeCount;
    int connectionsPerNode = Math.clamp(connectionLimit / poolCount, 0, 8_192);
    checkArgument(
        connectionsPerNode >= MIN_CONNECTIONS_PER_NODE,
        "The limit of %s open files is too low for %s nodes; raise ulimit -n",
        fileLimit,
        nodeCount);
    // Each thread has its own connections, and a busier thread handles more of them per wake-up.
    int threadCount =
        Math.clamp(
            (long) Math.ceil(peakRate / REQUEST_RATE_PER_THREAD),
            2,
            Math.max(2, Runtime.getRuntime().availableProcessors() / 3));
    var options =
        new ClientOptions(
            apiToken,
            threadCount,
            connectionsPerNode,
            ATTEMPT_TIMEOUT,
            ClientOptions.MAX_RETRY_TIMEOUT);
    client = new CellClient(options);
    var seeds = fleet.getNodes().stream().map(node -> node.getAddress().endpoint()).toList();
    router = routeToOwner ? new OwnerRouter(options, seeds, /* discoversNodes= */ true) : null;
    directClient =
        new CellClient(
            new ClientOptions(
                apiToken,
                1,
                MAX_DIRECT_CONNECTIONS,
                ATTEMPT_TIMEOUT,
                ClientOptions.MAX_RETRY_TIMEOUT));
  }

  /** Sends each attempt to the node that the router selects, or to a random ready node. */
  CompletableFuture<Operation> sendRequest(Request request, Origin origin, long scheduledUs) {
    int cellIndex = request.cellIndex();
    EndpointSelector selector =
        router == null
            ? _ -> fleet.selectEndpoint()
            : router.createSelector(
                population.getType(cellIndex).pathName, population.getId(cellIndex));
    return sendAndRecord(client, selector, request, origin, scheduledUs);
  }

  /** Sends a request that has no schedule. */
  CompletableFuture<Operation> sendRequest(Request request, Origin origin) {
    return sendRequest(request, origin, history.getTimeUs());
  }

  /** Sends the first attempt to {@code node}, ready or not, and the retries to ready nodes. */
  CompletableFuture<Operation> sendDirectRequest(Request request, NodeAddress node) {
    EndpointSelector selector =
        attemptIndex -> attemptIndex == 0 ? node.endpoint() : fleet.selectReadyEndpoint();
    return sendAndRecord(directClient, selector, request, Origin.DIRECT, history.getTimeUs());
  }

  /** Sends one ping to a random ready node, on the threads and connections of the load. */
  CompletableFuture<Outcome> sendPing() {
    var selector =
        new EndpointSelector() {
          @Override
          public @Nullable InetSocketAddress selectEndpoint(int attemptIndex) {
            return fleet.selectReadyEndpoint();
          }

          @Override
          public boolean shouldRetry(Attempt attempt) {
            return false;
          }
        };
    return client.sendRequest(CellRequest.PING, selector, _ -> {});
  }

  /** Records a scheduled request that the generator had no capacity to send. */
  void recordDroppedRequest(Request request, long scheduledUs) {
    long nowUs = history.getTimeUs();
    var attempt =
        new AttemptRecord(
            "", nowUs, nowUs, 0, Outcome.FailureKind.NOT_SENT, "too many requests in flight", null);
    recordOperation(request, Origin.LOAD, scheduledUs, List.of(attempt));
  }

  private CompletableFuture<Operation> sendAndRecord(
      CellClient sender,
      EndpointSelector selector,
      Request request,
      Origin origin,
      long scheduledUs) {
    var attempts = new ArrayList<AttemptRecord>(1);
    long submitUs = history.getTimeUs();
    return sender
        .sendRequest(
            encodeRequest(request),
            selector,
            attempt -> attempts.add(toRecord(attempt, fleet, history)))
        .handle((_, error) -> {
          if (error != null) {
            // The request was cancelled or the client failed, so an attempt may have been sent.
            long startUs = attempts.isEmpty() ? submitUs : attempts.getLast().endUs();
            attempts.add(
                new AttemptRecord(
                    "",
                    startUs,
                    history.getTimeUs(),
                    0,
                    Outcome.FailureKind.CONNECTION_LOST,
                    error.toString(),
                    null));
          }
          return recordOperation(request, origin, scheduledUs, attempts);
        });
  }

  private CellRequest encodeRequest(Request request) {
    String type = population.getType(request.cellIndex()).pathName;
    String id = population.getId(request.cellIndex());
    if (request.key() != null) {
      return CellRequest.createCommand(
          type,
          id,
          request.method(),
          Json.MAPPER.writeValueAsString(request.input()),
          request.key());
    }
    var parameters = new HashMap<String, String>();
    request.input().forEachEntry((name, value) -> parameters.put(name, value.asString()));
    return CellRequest.createQuery(type, id, request.method(), parameters);
  }

  private Operation recordOperation(
      Request request, Origin origin, long scheduledUs, List<AttemptRecord> attempts) {
    String cell =
        population.getType(request.cellIndex()).pathName
            + "/"
            + population.getId(request.cellIndex());
    var operation =
        new Operation(
            cell,
            request.method(),
            request.key(),
            digestLongText(request.input().deepCopy()),
            origin,
            scheduledUs,
            attempts);
    history.recordOperation(operation);
    return operation;
  }

  static AttemptRecord toRecord(Attempt attempt, Fleet fleet, HistoryWriter history) {
    String node = attempt.endpoint() == null ? "" : fleet.getNodeId(attempt.endpoint());
    long startUs = history.toTimeUs(attempt.startNanos());
    long endUs = history.toTimeUs(attempt.endNanos());
    return switch (attempt.outcome()) {
      case Outcome.Failure failure ->
          new AttemptRecord(node, startUs, endUs, 0, failure.kind(), failure.detail(), null);
      case Outcome.Response response -> {
        int status = response.status();
        JsonNode body = parseBody(response.body());
        Reply reply =
            status == 200 || status == 409
                ? new Reply(
                    response.version(),
                    response.generation(),
                    response.owner(),
                    response.metHandoff(),
                    response.replayed(),
                    status == 409 && response.outcomeRecorded(),
                    status == 200 ? digestLongText(body) : null)
                : null;
        yield new AttemptRecord(
            node,
            startUs,
            endUs,
            status,
            null,
            status == 200 ? null : body.path("code").asString(""),
            reply,
            Strings.emptyToNull(response.serverTiming()));
      }
    };
  }

  /** Keeps a malformed body as a string, which the checker then reports as a wrong response. */
  static JsonNode parseBody(String body) {
    try {
      return Json.MAPPER.readTree(body);
    } catch (JacksonException e) {
      return Json.MAPPER.stringNode(body);
    }
  }

  /** Replaces long strings by their hash. The model only copies them, so it works on hashes too. */
  public static JsonNode digestLongText(JsonNode node) {
    if (node.isString() && node.stringValue().length() > MAX_LITERAL_TEXT_LENGTH) {
      byte[] text = node.stringValue().getBytes(UTF_8);
      return Json.MAPPER.stringNode(text.length + "#" + Hashing.crc32c().hashBytes(text));
    }
    if (node instanceof ObjectNode object) {
      object.properties().forEach(member -> member.setValue(digestLongText(member.getValue())));
    } else if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        array.set(index, digestLongText(array.get(index)));
      }
    }
    return node;
  }

  @Override
  public void close() {
    client.close();
    directClient.close();
    if (router != null) {
      router.close();
    }
  }
}
