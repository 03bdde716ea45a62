package io.cellfleet.client;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Times open-loop queries through the JDK's HTTP client and through {@link FleetClient},
 * alternately. The arguments are the cell URLs of a fleet with the example types. Round 0 is the
 * warm-up.
 */
final class ClientBenchmark {
  private static final int ROUND_SECONDS = 3;

  record Description(String description) {}

  record Variant(String name, Function<String, CompletableFuture<Description>> query) {}

  private ClientBenchmark() {}

  public static void main(String[] urls) {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        FleetClient unrouted = FleetClient.builder(urls).routeToOwner(false).build();
        FleetClient routed = FleetClient.builder(urls).build()) {
      var plainHttp =
          new Variant(
              "HttpClient",
              id -> {
                URI url =
                    URI.create(
                        selectRandom(List.of(urls))
                            + "/v1/cells/inventory/"
                            + id
                            + "/getDescription");
                return http.sendAsync(
                        HttpRequest.newBuilder(url).build(), BodyHandlers.ofByteArray())
                    .thenApply(response ->
                        JsonMapper.shared().readValue(response.body(), Description.class));
              });
      List<Variant> variants =
          List.of(plainHttp, createVariant("unrouted", unrouted), createVariant("routed", routed));
      compareVariants(variants, routed, /* textLength= */ 100, /* rate= */ 3_000);
      compareVariants(variants, routed, /* textLength= */ 1 << 20, /* rate= */ 50);
    }
  }

  private static Variant createVariant(String name, FleetClient client) {
    return new Variant(
        name,
        id ->
            client
                .getCell("inventory", id)
                .sendQueryAsync("getDescription", Description.class)
                .thenApply(Reply::value));
  }

  private static void compareVariants(
      List<Variant> variants, FleetClient writer, int textLength, int rate) {
    var expected = new Description("x".repeat(textLength));
    List<String> ids = Stream.generate(() -> UUID.randomUUID().toString()).limit(60).toList();
    ids.forEach(
        id -> writer.getCell("inventory", id).sendCommand("setDescription", expected, Void.class));
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    for (int round = 0; round <= 3; round++) {
      for (Variant variant : variants) {
        long startCpuNanos = system.getProcessCpuTime();
        long[] micros =
            measureLatencies(
                variant, ids, expected, rate, round == 0 ? 2 * ROUND_SECONDS : ROUND_SECONDS);
        System.out.printf(
            "bytes=%d round=%d %-10s p50=%d us p99=%d us clientCpu=%d us%n",
            textLength,
            round,
            variant.name(),
            micros[micros.length / 2],
            micros[micros.length * 99 / 100],
            (system.getProcessCpuTime() - startCpuNanos) / 1_000 / micros.length);
      }
    }
  }

  /** Returns sorted microseconds, counted from each query's scheduled time. */
  private static long[] measureLatencies(
      Variant variant, List<String> ids, Description expected, int rate, int seconds) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < rate * seconds; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000L / rate;
      while (System.nanoTime() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      String id = selectRandom(ids);
      latencies.add(
          variant
              .query()
              .apply(id)
              .thenApply(actual -> {
                if (!actual.equals(expected)) {
                  throw new AssertionError(
                      "inventory/%s has an unexpected description".formatted(id));
                }
                return (System.nanoTime() - scheduledNanos) / 1_000;
              }));
    }
    return latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
  }

  private static String selectRandom(List<String> values) {
    return values.get(ThreadLocalRandom.current().nextInt(values.size()));
  }
}
