package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cellfleet.cli.dev.DevPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Runs the container of {@code deploy/kubernetes/deployment.yaml} as a local process, with the
 * manifest's command, environment, probes and grace period.
 */
final class LocalPod implements AutoCloseable {
  static final String API_TOKEN = "api-token-of-the-test";
  static final String ADMIN_TOKEN = "admin-token-of-the-test";

  private static final Path ROOT =
      Path.of(System.getProperty("cellfleet.launcher")).getParent().getParent();
  private static final JsonNode POD_SPEC =
      YAMLMapper.shared()
          .readTree(ROOT.resolve("deploy/kubernetes/deployment.yaml"))
          .requiredAt("/spec/template/spec");
  private static final JsonNode CONTAINER = POD_SPEC.requiredAt("/containers/0");

  final URI cellUrl;
  private final URI adminUrl;
  private final Map<String, String> environment = new HashMap<>();
  private final Path logFile;
  private final Process process;

  LocalPod(Path parentDirectory, DevPorts ports, int index, String templateHash, URI storeUrl)
      throws IOException {
    String name = "cellfleet-%s-%d".formatted(templateHash, index);
    Path directory = Files.createDirectory(parentDirectory.resolve(name));
    cellUrl = ports.getCellUrl(index);
    adminUrl = ports.getAdminUrl(index);
    // These stand in for the image, the ConfigMap, the Secret, the volume and the memory limit.
    environment.putAll(
        Map.of(
            "CELLFLEET_LISTEN", cellUrl.getAuthority(),
            "CELLFLEET_PEER_LISTEN", ports.getPeerUrl(index).getAuthority(),
            "CELLFLEET_ADMIN_LISTEN", adminUrl.getAuthority(),
            "CELLFLEET_BUCKET", "s3://cellfleet/fleet",
            "CELLFLEET_ENDPOINT", storeUrl.toString(),
            "CELLFLEET_API_TOKEN", API_TOKEN,
            "CELLFLEET_ADMIN_TOKEN", ADMIN_TOKEN,
            "TMPDIR", directory.toString(),
            "JAVA_OPTS", "-Xmx512m"));
    Map<String, String> fields =
        Map.of(
            "metadata.name",
            name,
            "status.podIP",
            cellUrl.getHost(),
            "metadata.labels['pod-template-hash']",
            templateHash);
    for (JsonNode variable : CONTAINER.required("env")) {
      environment.put(
          variable.required("name").asString(),
          variable.has("value")
              ? variable.get("value").asString()
              : fields.get(variable.requiredAt("/valueFrom/fieldRef/fieldPath").asString()));
    }
    logFile = directory.resolve("node.log");
    process =
        createProcessBuilder("/command", environment).redirectOutput(logFile.toFile()).start();
  }

  static CommandResult runReadinessProbe(Map<String, String> environment)
      throws IOException, InterruptedException {
    Process probe = createProcessBuilder("/readinessProbe/exec/command", environment).start();
    String output = new String(probe.getInputStream().readAllBytes(), UTF_8);
    return new CommandResult(probe.waitFor(), output, "");
  }

  void assertReady() throws IOException, InterruptedException {
    CommandResult result = runReadinessProbe(environment);
    assertThat(result.exitCode()).as("%s%n%s", result, Files.readString(logFile)).isZero();
    assertThat(fetchAdminRoute(CONTAINER.requiredAt("/startupProbe/httpGet/path").asString()))
        .isEqualTo("ok\n");
    assertThat(fetchAdminRoute(CONTAINER.requiredAt("/livenessProbe/httpGet/path").asString()))
        .isEqualTo("ok\n");
  }

  void waitUntilReady() {
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofMillis(250))
        .untilAsserted(this::assertReady);
  }

  /** Returns 0 once the process has exited. */
  int countOwnedShards() throws IOException, InterruptedException {
    try {
      return JsonMapper.shared()
          .readTree(fetchAdminRoute("/v1/node"))
          .required("ownedShardCount")
          .asInt();
    } catch (IOException _) {
      assertExitsWithinGracePeriod();
      return 0;
    }
  }

  void sendSigterm() {
    process.destroy();
    await().pollInterval(Duration.ofMillis(5)).until(() -> !isNodeReady());
  }

  /** Checks {@code /readyz}, which unlike the readiness probe ignores the rollout gate. */
  boolean isNodeReady() {
    try {
      return fetchAdminRoute("/readyz").equals("ok\n");
    } catch (IOException _) {
      return false;
    }
  }

  void assertExitsWithinGracePeriod() throws IOException, InterruptedException {
    assertThat(
            process.waitFor(
                Duration.ofSeconds(POD_SPEC.required("terminationGracePeriodSeconds").asLong())))
        .isTrue();
    assertThat(process.exitValue()).as("%s", Files.readString(logFile)).isZero();
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private String fetchAdminRoute(String path) throws IOException {
    var connection = adminUrl.resolve(path).toURL().openConnection();
    if (path.startsWith("/v1/")) {
      connection.setRequestProperty("Authorization", "Bearer " + ADMIN_TOKEN);
    }
    try (var body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private static ProcessBuilder createProcessBuilder(
      String commandPointer, Map<String, String> environment) {
    var builder =
        new ProcessBuilder(
            CONTAINER
                .requiredAt(commandPointer)
                .valueStream()
                .map(word -> word.asString().replace("/opt/cellfleet", ROOT.toString()))
                .toList());
    builder.environment().putAll(environment);
    return builder.redirectErrorStream(true);
  }
}
