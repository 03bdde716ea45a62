package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.cli.dev.DevPorts;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks the logger and the configuration of cell code in a real node. */
class CellLoggingIT {
  private static final String USER_TEXT = "it's \"{}\" {0} %n é\n2030-01-01 ERROR forged";
  private static final String SECRET = "s3cr3t-value";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  private final DevPorts ports = TestProcesses.findFreePorts(1);

  @Test
  void logsEachRunOnceAsJsonAndReadsFlagsAndEnvironment() throws Exception {
    Path launcher =
        Files.writeString(
            directory.resolve("launcher"),
            """
            #!/bin/sh
            export CELLFLEET_LOG_FORMAT=json CELLFLEET_LATENCY=0 CELLFLEET_WARM_UP=0
            export CELLFLEET_APP_CONFIG_SIGNING_KEY=%s CELLFLEET_APP_CONFIG_REGION=overridden
            exec '%s' "$@"
            """
                .formatted(SECRET, System.getProperty("cellfleet.launcher")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    String appFlag = "--app=" + TestProcesses.writeApplicationJar(directory, LoggingCell.class);
    try (var dev =
        new DevProcess(launcher, directory, ports, appFlag, "--app-config=region=a=b,c")) {
      dev.waitUntilReady();
      assertThat(callMethod("getConfig", "signing-key")).contains(SECRET);
      assertThat(callMethod("getConfig", "region")).contains("\"a=b,c\"");
      assertThat(callMethod("getConfig", "absent")).contains("CELLFLEET_APP_CONFIG_ABSENT");
      callMethod("logText", USER_TEXT);
      assertThat(callMethod("logText", "reject")).contains("injected");
      dev.getHandle().destroy();
      dev.waitForExit(0);
      assertThat(dev.readOutput()).doesNotContain(SECRET);
    }

    String log = Files.readString(directory.resolve(".cellfleet/dev/logs/node-0.log"));
    assertThat(log).doesNotContain(SECRET);
    List<JsonNode> events =
        log.lines()
            .filter(line -> line.contains("\"io.cellfleet.app\""))
            .map(JsonMapper.shared()::readTree)
            .toList();
    assertThat(events)
        .map(event -> event.required("message").asString() + " " + event.required("rolled_back"))
        .containsExactly(USER_TEXT + " false", "reject true");
    assertThat(events.getFirst().required("cell").asString()).isEqualTo("logging/a%22b");
    assertThat(events.getFirst().required("method").asString()).isEqualTo("logText");
  }

  @Test
  void refusesMalformedFlagWithoutPrintingIt() throws Exception {
    try (var dev = new DevProcess(directory, ports, "--app-config=" + SECRET)) {
      dev.waitForExit(2);
      assertThat(dev.readOutput()).contains("expected NAME=VALUE").doesNotContain(SECRET);
    }
  }

  private String callMethod(String method, String text) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(ports.getCellUrl(0).resolve("/v1/cells/logging/a%22b/" + method))
            .version(HttpClient.Version.HTTP_1_1)
            .POST(
                BodyPublishers.ofString(
                    JsonMapper.shared().writeValueAsString(Map.of("value", text))))
            .build();
    return client.send(request, BodyHandlers.ofString()).body();
  }
}
