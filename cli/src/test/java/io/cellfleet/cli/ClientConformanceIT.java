package io.cellfleet.cli;

import io.cellfleet.cli.dev.DevPorts;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link ClientConformanceSuite} for each client library, against one real node. */
@TestInstance(Lifecycle.PER_CLASS)
@Timeout(300)
class ClientConformanceIT {
  @TempDir private static Path directory;

  @AutoClose private DevProcess dev;
  private URI nodeUrl;

  @BeforeAll
  void startNode() throws IOException {
    DevPorts ports = TestProcesses.findFreePorts(1);
    nodeUrl = ports.getCellUrl(0);
    dev =
        new DevProcess(
            Path.of(System.getProperty("cellfleet.launcher")),
            directory,
            ports,
            Map.of("CELLFLEET_LATENCY", "0", "CELLFLEET_API_TOKEN", ClientDriver.API_TOKEN),
            "--app=" + TestProcesses.writeApplicationJar(directory, ConformanceCell.class));
    dev.waitUntilReady();
  }

  @Nested
  class JavaClient extends ClientConformanceSuite {
    JavaClient() {
      super(Language.JAVA, new JavaClientDriver(), nodeUrl);
    }
  }

  @Nested
  class JavaSubscriptions extends SubscriptionConformanceSuite {
    JavaSubscriptions() {
      super(new JavaClientDriver(), nodeUrl);
    }
  }

  @Nested
  class JavaMapValues extends ValueConformanceSuite {
    JavaMapValues() {
      super(createEcho(new JavaClientDriver(), nodeUrl));
    }
  }

  @Nested
  class JavaRecordValues extends ValueConformanceSuite {
    JavaRecordValues() {
      super(createEcho(new JavaRecordDriver(), nodeUrl));
    }
  }

  @Nested
  @EnabledIfEnvironmentVariable(named = "JAVA_17_HOME", matches = ".+")
  @TestInstance(Lifecycle.PER_CLASS)
  class Java17 {
    @AutoClose private ProcessClientDriver driver;

    @BeforeAll
    void startDriver() throws Exception {
      Path tools = Path.of(System.getenv("JAVA_17_HOME"), "bin");
      Path sources = Path.of("src/test/java/io/cellfleet/cli").toRealPath();
      Path classes = Files.createDirectory(directory.resolve("java-17"));
      String classPath = classes + File.pathSeparator + System.getProperty("java.class.path");
      ReleaseIT.runCommand(
          directory,
          Path.of(System.getProperty("java.home"), "bin/javac").toString(),
          "--release=17",
          "--class-path=" + classPath,
          "-d",
          classes.toString(),
          sources.resolve("ConformanceCell.java").toString(),
          sources.resolve("ClientDriver.java").toString(),
          sources.resolve("JavaRecordDriver.java").toString());
      driver =
          new ProcessClientDriver(
              directory,
              tools.resolve("java").toString(),
              "--class-path=" + classPath,
              JavaRecordDriver.class.getName());
    }

    @Nested
    class RecordValues extends ValueConformanceSuite {
      RecordValues() {
        super(createEcho(driver, nodeUrl));
      }
    }
  }

  @Nested
  @EnabledIfSystemProperty(
      named = "cellfleet.clients",
      matches = "true",
      disabledReason = "Needs Node.js, Python, mypy and their registries")
  @TestInstance(Lifecycle.PER_CLASS)
  class InstalledPackages {
    @AutoClose private ProcessClientDriver typeScriptDriver;
    @AutoClose private ProcessClientDriver pythonDriver;

    @BeforeAll
    void installPackages() throws Exception {
      Path script = Path.of("../clients/install-conformance-drivers").toRealPath();
      ReleaseIT.runCommand(
          directory, script.toString(), nodeUrl.toString(), ClientDriver.API_TOKEN);
      typeScriptDriver = new ProcessClientDriver(directory, "node", "driver.js");
      pythonDriver =
          new ProcessClientDriver(
              directory, directory.resolve("venv/bin/python").toString(), "driver.py");
    }

    @Nested
    class TypeScriptClient extends ClientConformanceSuite {
      TypeScriptClient() {
        super(Language.TYPESCRIPT, typeScriptDriver, nodeUrl);
      }
    }

    @Nested
    class PythonClient extends ClientConformanceSuite {
      PythonClient() {
        super(Language.PYTHON, pythonDriver, nodeUrl);
      }
    }

    @Nested
    class TypeScriptValues extends ValueConformanceSuite {
      TypeScriptValues() {
        super(createEcho(typeScriptDriver, nodeUrl));
      }
    }

    @Nested
    class PythonValues extends ValueConformanceSuite {
      PythonValues() {
        super(createEcho(pythonDriver, nodeUrl));
      }
    }

    @Nested
    class TypeScriptSubscriptions extends SubscriptionConformanceSuite {
      TypeScriptSubscriptions() {
        super(typeScriptDriver, nodeUrl);
      }
    }

    @Nested
    class PythonSubscriptions extends SubscriptionConformanceSuite {
      PythonSubscriptions() {
        super(pythonDriver, nodeUrl);
      }
    }
  }
}
