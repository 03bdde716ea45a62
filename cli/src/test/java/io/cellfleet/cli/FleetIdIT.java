package io.cellfleet.cli;

import static io.cellfleet.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.cellfleet.cli.dev.DevPorts;
import io.cellfleet.core.proto.FleetRecord;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.store.LocalStore;
import io.cellfleet.store.LocalStoreConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code init}, and nodes with its tokens on the right prefix and on others. */
@Timeout(240)
class FleetIdIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String API_TOKEN = "CELLFLEET_API_TOKEN";
  private static final String SECONDARY_TOKEN = "CELLFLEET_API_TOKEN_SECONDARY";

  private record Node(Process process, DevPorts ports, Path logFile) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AutoClose private LocalStore store;
  private final List<Node> nodes = new ArrayList<>();
  private List<String> nodeFlags = List.of();

  @BeforeEach
  void startStore() throws IOException {
    store = LocalStore.start(LocalStoreConfig.createDefault());
  }

  @AfterEach
  void killNodes() {
    nodes.forEach(node -> node.process().destroyForcibly().onExit().join());
  }

  @Test
  void refusesMistypedPrefixAndOtherFleet() throws Exception {
    Map<String, String> tokens = initializeFleet("shop");
    String stagingToken = initializeFleet("staging").get(API_TOKEN);

    assertRefusal("shpo", tokens, "s3://cellfleet/shpo has no fleet id");
    assertRefusal("staging", tokens, "holds fleet " + getFleetId(stagingToken));
    assertRefusal(
        "shop",
        Map.of(API_TOKEN, tokens.get(API_TOKEN), SECONDARY_TOKEN, stagingToken),
        SECONDARY_TOKEN + " is a token of fleet " + getFleetId(stagingToken));

    URI listing = store.getEndpoint().resolve("/cellfleet?list-type=2&prefix=shpo");
    assertThat(client.send(HttpRequest.newBuilder(listing).build(), BodyHandlers.ofString()).body())
        .contains("ListBucketResult")
        .doesNotContain("<Key>");
    assertThat(runOnPrefix(tokens, "doctor", "shpo").stderr()).contains("failed checks: fleet id");
    assertThat(runOnPrefix(tokens, "doctor", "shop").exitCode()).isZero();
  }

  @Test
  void existingFleetRotatesToTokensWithId() throws Exception {
    Node first = startNode("shop", Map.of(API_TOKEN, "old-token"));
    assertThat(addItem(first, "old-token").statusCode()).isEqualTo(200);
    String newToken = initializeFleet("shop").get(API_TOKEN);

    Node second = startNode("shop", Map.of(API_TOKEN, "old-token", SECONDARY_TOKEN, newToken));

    assertThat(addItem(second, "old-token").headers().firstValue("Cell-Version")).hasValue("2");
    assertThat(addItem(second, newToken).headers().firstValue("Cell-Version")).hasValue("3");
    String laterToken = initializeFleet("shop").get(API_TOKEN);
    assertThat(getFleetId(laterToken)).isEqualTo(getFleetId(newToken));
    assertThat(addItem(second, laterToken).statusCode()).isEqualTo(401);
  }

  @Test
  void backupAcceptsTokensOfItsFleetOnlyAfterItHasAdoptedTheId() throws Exception {
    Map<String, String> tokens = initializeFleet("shop");
    String token = tokens.get(API_TOKEN);
    assertThat(addItem(startNode("shop", tokens), token).statusCode()).isEqualTo(200);
    assertThat(runOnPrefix(tokens, "backup", "shop", "--to=s3://cellfleet/copy").exitCode())
        .isZero();
    killNodes();

    assertRefusal("copy", tokens, "has no fleet id");
    assertThat(runOnPrefix(tokens, "doctor", "copy").exitCode()).isZero();
    String idFlag = "--fleet-id=" + getFleetId(token);
    assertThat(runOnPrefix(tokens, "init", "cpoy", idFlag).stderr())
        .contains("holds no fleet or backup");
    assertThat(runOnPrefix(tokens, "init", "copy", "--fleet-id=" + token).stderr())
        .contains("16 hexadecimal digits")
        .doesNotContain(token);
    assertThat(runOnPrefix(tokens, "init", "copy", idFlag).exitCode()).isZero();

    assertThat(addItem(startNode("copy", tokens), token).headers().firstValue("Cell-Version"))
        .hasValue("32000000000002");
    assertThat(runOnPrefix(tokens, "init", "copy", "--fleet-id=0123456789abcdef").stderr())
        .contains("already has fleet id " + getFleetId(token));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--listen", "--peer-listen", "--admin-listen"})
  void refusesListenerBeyondLoopbackWithoutFleetId(String flag) throws IOException {
    nodeFlags = List.of(flag + "=0.0.0.0:0");

    assertRefusal(
        "shop",
        Map.of(API_TOKEN, "plain-secret", "CELLFLEET_ADMIN_TOKEN", "plain-secret"),
        flag + " 0.0.0.0 is not a loopback address, so " + API_TOKEN + " must be a token from");
  }

  @Test
  void plainCopyWithSameNameServesOnlyAfterInit() throws Exception {
    Map<String, String> tokens = initializeFleet("shop");
    String token = tokens.get(API_TOKEN);
    assertThat(addItem(startNode("shop", tokens), token).statusCode()).isEqualTo(200);
    killNodes();

    moveToOtherStore();

    assertRefusal("shop", tokens, "is a copy of the bucket of fleet " + getFleetId(token));
    assertThat(runOnPrefix(tokens, "init", "shop", "--fleet-id=" + getFleetId(token)).exitCode())
        .isZero();
    assertThat(runOnPrefix(tokens, "tasks", "shop", "status").stdout()).contains("is a copy");
    assertThat(addItem(startNode("shop", tokens), token).headers().firstValue("Cell-Version"))
        .hasValue("2");
    assertThat(runOnPrefix(tokens, "tasks", "shop", "resume").stdout()).contains("enabled");
  }

  @Test
  void initGivesPlainCopyAnotherId() throws Exception {
    String id = getFleetId(initializeFleet("shop").get(API_TOKEN));

    moveToOtherStore();

    String copyId = getFleetId(initializeFleet("shop").get(API_TOKEN));
    assertThat(copyId).isNotEqualTo(id);
    assertThat(getFleetId(initializeFleet("shop").get(API_TOKEN))).isEqualTo(copyId);
  }

  @Test
  void nodeAddsOriginToIdOfPreviousRelease() throws Exception {
    String id = "0123456789abcdef";
    Map<String, String> tokens = Map.of(API_TOKEN, "cf_" + id + "_secret");
    ByteString record = Frames.encode("fleet", FleetRecord.newBuilder().setId(id).build());
    putObject("shop/fleet", record.toByteArray());
    startNode("shop", tokens);
    killNodes();

    moveToOtherStore();

    assertRefusal("shop", tokens, "is a copy of the bucket of fleet " + id);
  }

  /** Replaces {@code store} by one that has a copy of each object. */
  private void moveToOtherStore() throws Exception {
    try (LocalStore original = store) {
      startStore();
      URI bucketUrl = original.getEndpoint().resolve("/cellfleet/");
      var listing = HttpRequest.newBuilder(bucketUrl.resolve("/cellfleet?list-type=2")).build();
      Matcher keys =
          Pattern.compile("<Key>(.*?)</Key>")
              .matcher(client.send(listing, BodyHandlers.ofString()).body());
      while (keys.find()) {
        var request = HttpRequest.newBuilder(bucketUrl.resolve(keys.group(1))).build();
        putObject(keys.group(1), client.send(request, BodyHandlers.ofByteArray()).body());
      }
    }
  }

  private void putObject(String key, byte[] body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(store.getEndpoint().resolve("/cellfleet/" + key))
            .PUT(BodyPublishers.ofByteArray(body))
            .build();
    assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
  }

  private Map<String, String> initializeFleet(String prefix) {
    CommandResult result = runOnPrefix(Map.of(), "init", prefix);
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    return Splitter.on('\n').omitEmptyStrings().withKeyValueSeparator('=').split(result.stdout());
  }

  private static String getFleetId(String token) {
    return Splitter.on('_').splitToList(token).get(1);
  }

  private CommandResult runOnPrefix(
      Map<String, String> environment, String command, String prefix, String... flags) {
    String[] arguments = {
      command, "--bucket=s3://cellfleet/" + prefix, "--endpoint=" + store.getEndpoint()
    };
    return runCommand(environment, ObjectArrays.concat(arguments, flags, String.class));
  }

  private void assertRefusal(String prefix, Map<String, String> tokens, String expectedMessage)
      throws IOException {
    Node node = launchNode(prefix, tokens);
    await().atMost(TIMEOUT).until(() -> !node.process().isAlive());
    assertThat(node.process().exitValue()).isEqualTo(1);
    assertThat(Files.readString(node.logFile()))
        .contains(expectedMessage)
        .doesNotContain(tokens.values());
  }

  private Node startNode(String prefix, Map<String, String> tokens) throws IOException {
    Node node = launchNode(prefix, tokens);
    var request = HttpRequest.newBuilder(node.ports().getAdminUrl(0).resolve("/readyz")).build();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> client.send(request, BodyHandlers.discarding()).statusCode() == 200);
    return node;
  }

  private Node launchNode(String prefix, Map<String, String> tokens) throws IOException {
    String nodeId = "n" + nodes.size();
    DevPorts ports = TestProcesses.findFreePorts(1);
    ProcessBuilder builder =
        TestProcesses.buildNodeCommand(
            nodeId,
            ports,
            0,
            "--bucket=s3://cellfleet/" + prefix,
            "--endpoint=" + store.getEndpoint(),
            "--listen=" + ports.getCellUrl(0).getPort(),
            "--advertise-host=127.0.0.1",
            "--warm-up=0");
    for (String flag : nodeFlags) {
      String name = flag.substring(0, flag.indexOf('=') + 1);
      builder.command().replaceAll(argument -> argument.startsWith(name) ? flag : argument);
    }
    builder.environment().putAll(tokens);
    builder.environment().put("JAVA_OPTS", "-Xmx128m");
    Path logFile = directory.resolve(nodeId + ".log");
    builder.redirectErrorStream(true).redirectOutput(logFile.toFile());
    nodes.add(new Node(builder.start(), ports, logFile));
    return nodes.getLast();
  }

  private HttpResponse<String> addItem(Node node, String token) throws Exception {
    return client.send(
        HttpRequest.newBuilder(node.ports().getCellUrl(0).resolve("/v1/cells/cart/a/addItem"))
            .header("Authorization", "Bearer " + token)
            .POST(BodyPublishers.ofString("{\"sku\": \"tea\", \"quantity\": 1}"))
            .build(),
        BodyHandlers.ofString());
  }
}
