package io.cellfleet.bench.checkout;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cellfleet.bench.fleet.Fleet;
import io.cellfleet.bench.fleet.Polling;
import io.cellfleet.bench.history.Json;
import io.cellfleet.bench.report.LatencyRecorder;
import io.cellfleet.client.CellClient;
import io.cellfleet.client.CellRequest;
import io.cellfleet.client.ClientOptions;
import io.cellfleet.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Places orders of three products on the example cart, at Poisson arrival times. Half have a
 * payment. Each order has a cart of its own, which is filled a second earlier. A tenth of the
 * products sell out.
 *
 * <p>A dedicated thread owns the schedule, and one other thread calls the public methods.
 */
public final class CheckoutLoad implements AutoCloseable {
  private static final int PRODUCT_COUNT = 500;
  private static final int ITEM_COUNT = 3;
  private static final int CHECK_BATCH_SIZE = 500;
  private static final long FILL_LEAD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(12);
  private static final String ORDER_ID = "order";

  /** A checkout that has been scheduled. {@code reply} fails if it gets no status 200. */
  private record Checkout(
      String cartId,
      Map<String, Long> quantitiesBySku,
      String paymentToken,
      CompletableFuture<JsonNode> reply) {}

  /** The latencies of one step by kind of order, and its checkouts that have no reply yet. */
  private record StepRecorder(
      Map<String, LatencyRecorder> latenciesByKind, AtomicInteger inFlightCount) {
    StepRecorder() {
      this(new ConcurrentSkipListMap<>(), new AtomicInteger());
    }
  }

  private final double rate;
  private final String idPrefix;
  private final RandomGenerator random;
  private final Fleet fleet;
  private final MockPaymentProvider provider;
  private final CellClient client;
  private final Thread thread;

  /** Owned by {@code thread} until it has ended. */
  private final List<Checkout> checkouts = new ArrayList<>();

  private final Map<String, StepRecorder> recordersByStep = new LinkedHashMap<>();

  private volatile StepRecorder currentStep = new StepRecorder();
  private volatile boolean stopped;

  /** Stocks the products, and starts {@code rate} checkouts per second. */
  public CheckoutLoad(
      double rate, long seed, Fleet fleet, MockPaymentProvider provider, String apiToken) {
    this.rate = rate;
    this.idPrefix = "checkout-" + Long.toHexString(seed) + "-";
    this.random = new SplittableRandom(seed);
    this.fleet = fleet;
    this.provider = provider;
    client =
        new CellClient(
            new ClientOptions(
                apiToken, 1, 4_096, ATTEMPT_TIMEOUT, ClientOptions.MAX_RETRY_TIMEOUT));
    mapInBatches(
        listProducts(),
        product ->
            sendCommand(
                "inventory",
                getSku(product),
                "addStock",
                Map.of("quantity", getInitialStock(product))));
    thread = Thread.ofPlatform().name("checkout-generator").daemon().start(this::runSchedule);
  }

  /**
   * Waits for the checkouts of the previous step, so that a fault does not distort its figures.
   * Then attributes further checkouts to {@code step}.
   */
  public void startStep(String step) throws InterruptedException {
    StepRecorder previous = currentStep;
    currentStep = new StepRecorder();
    Polling.waitUntil(
        "the previous step's checkouts have ended",
        ClientOptions.MAX_RETRY_TIMEOUT.multipliedBy(3),
        () -> previous.inFlightCount().get() == 0);
    currentStep = recordersByStep.computeIfAbsent(step, _ -> new StepRecorder());
  }

  /** Schedules no more checkouts. Those in flight are still retried. */
  public void stopSchedule() {
    stopped = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  /** Waits for every reply, reads all orders and products back, and checks them. */
  public CheckoutReport checkOrders() {
    stopSchedule();
    List<PlacedOrder> orders = mapInBatches(checkouts, this::readOrder);
    List<JsonNode> stocks =
        mapInBatches(
            listProducts(),
            product ->
                sendRequest(
                    CellRequest.createQuery("inventory", getSku(product), "getStock", Map.of())));
    Map<String, Long> soldBySku = new TreeMap<>();
    for (int product : listProducts()) {
      soldBySku.put(
          getSku(product),
          getInitialStock(product) - stocks.get(product).required("available").asLong());
    }
    List<CheckoutReport.Row> rows = new ArrayList<>();
    recordersByStep.forEach((step, stepRecorder) ->
        stepRecorder
            .latenciesByKind()
            .forEach((kind, recorder) ->
                rows.add(new CheckoutReport.Row(step, kind, recorder.toLatency()))));
    return new CheckoutReport(
        orders.size(),
        provider.getRequestCount(),
        rows,
        CheckoutChecker.listViolations(orders, soldBySku));
  }

  private CompletableFuture<PlacedOrder> readOrder(Checkout checkout) {
    CellRequest query =
        CellRequest.createQuery("cart", checkout.cartId(), "getOrder", Map.of("orderId", ORDER_ID));
    return checkout
        .reply()
        .thenCompose(reply ->
            sendRequest(query)
                .thenApply(stored ->
                    new PlacedOrder(
                        checkout.cartId(),
                        checkout.quantitiesBySku(),
                        checkout.paymentToken(),
                        reply,
                        stored,
                        provider.getKeys(checkout.cartId()))));
  }

  private void runSchedule() {
    long fillNanos = System.nanoTime();
    while (!stopped) {
      if (System.nanoTime() - fillNanos >= 0) {
        startCheckout(fillNanos + FILL_LEAD_NANOS);
        fillNanos += (long) (random.nextExponential() * 1e9 / rate);
      } else {
        LockSupport.parkNanos(Math.min(fillNanos - System.nanoTime(), FILL_LEAD_NANOS));
      }
    }
  }

  private void startCheckout(long scheduledNanos) {
    String cartId = idPrefix + "cart" + checkouts.size();
    Map<String, Long> quantitiesBySku = new TreeMap<>();
    while (quantitiesBySku.size() < ITEM_COUNT) {
      // The first product is about 45 times as popular as the last.
      quantitiesBySku.put(
          getSku((int) (Math.pow(random.nextDouble(), 2) * PRODUCT_COUNT)), random.nextLong(1, 4));
    }
    String paymentToken =
        random.nextBoolean()
            ? ""
            : random.nextInt(20) == 0 ? MockPaymentProvider.DECLINED_TOKEN : "card";
    Map<String, ?> argument =
        paymentToken.isEmpty()
            ? Map.of("orderId", ORDER_ID)
            : Map.of("orderId", ORDER_ID, "paymentToken", paymentToken);
    CompletableFuture<?>[] additions =
        quantitiesBySku.entrySet().stream()
            .map(item ->
                sendCommand(
                    "cart",
                    cartId,
                    "addItem",
                    Map.of("sku", item.getKey(), "quantity", item.getValue())))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture<Void> due =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, scheduledNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    CompletableFuture<JsonNode> reply =
        due.thenCompose(_ ->
            recordLatency(
                scheduledNanos,
                CompletableFuture.allOf(additions)
                    .thenCompose(_ -> sendCommand("cart", cartId, "placeOrder", argument))));
    checkouts.add(new Checkout(cartId, quantitiesBySku, paymentToken, reply));
  }

  private CompletableFuture<JsonNode> recordLatency(
      long scheduledNanos, CompletableFuture<JsonNode> reply) {
    StepRecorder step = currentStep;
    step.inFlightCount().incrementAndGet();
    return reply.whenComplete((order, _) -> {
      if (order != null) {
        step.latenciesByKind()
            .computeIfAbsent(classifyOrder(order), _ -> new LatencyRecorder())
            .recordDuration((System.nanoTime() - scheduledNanos) / 1_000);
      }
      step.inFlightCount().decrementAndGet();
    });
  }

  private static String classifyOrder(JsonNode order) {
    if (order.has("rejectionCode")) {
      return "rejected";
    }
    return order.has("paymentId") ? "with payment" : "without payment";
  }

  private CompletableFuture<JsonNode> sendCommand(
      String type, String id, String method, Map<String, ?> argument) {
    return sendRequest(
        CellRequest.createCommand(type, id, method, Json.MAPPER.writeValueAsString(argument)));
  }

  private CompletableFuture<JsonNode> sendRequest(CellRequest request) {
    return client
        .sendRequest(request, _ -> fleet.selectEndpoint(), _ -> {})
        .thenApply(outcome -> {
          if (outcome instanceof Outcome.Response response && response.status() == 200) {
            return Json.MAPPER.readTree(response.body());
          }
          throw new IllegalStateException("A request of a checkout has ended with " + outcome);
        });
  }

  /** Throws {@link IllegalStateException} if an operation fails. */
  private static <I, O> List<O> mapInBatches(
      List<I> inputs, Function<I, CompletableFuture<O>> operation) {
    List<O> results = new ArrayList<>();
    for (List<I> batch : Lists.partition(inputs, CHECK_BATCH_SIZE)) {
      try {
        batch.stream().map(operation).toList().forEach(future -> results.add(future.join()));
      } catch (CompletionException failure) {
        throw new IllegalStateException("The checkouts did not complete", failure.getCause());
      }
    }
    return results;
  }

  private static List<Integer> listProducts() {
    return IntStream.range(0, PRODUCT_COUNT).boxed().toList();
  }

  private String getSku(int product) {
    return idPrefix + "product" + product;
  }

  private static long getInitialStock(int product) {
    return product % 10 == 9 ? 10 : 1_000_000_000;
  }

  @Override
  public void close() {
    stopSchedule();
    client.close();
  }
}
