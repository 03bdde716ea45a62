package io.cellfleet.cli;

import io.cellfleet.cli.dev.DevPorts;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(
    named = "cellfleet.typescript",
    matches = "true",
    disabledReason = "Needs Node.js and the npm registry")
@Timeout(300)
class TypeScriptClientIT {
  @Test
  void clientGeneratedFromOpenApiDocumentCompilesAndRuns(@TempDir Path directory) throws Exception {
    Path checkout = Path.of("..").toRealPath();
    DevPorts ports = TestProcesses.findFreePorts(1);
    try (var dev = new DevProcess(checkout.resolve("bin/cellfleet"), directory, ports)) {
      dev.waitUntilReady();

      // The script checks the responses, and runCommand asserts its exit code.
      ReleaseIT.runCommand(
          checkout, "examples/typescript-client/run", ports.getCellUrl(0).toString());
    }
  }
}
