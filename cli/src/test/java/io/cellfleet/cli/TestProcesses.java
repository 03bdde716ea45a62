package io.cellfleet.cli;

import com.google.common.io.Resources;
import io.cellfleet.cli.dev.DevPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** The command lines, ports and application JARs of the processes that tests start. */
final class TestProcesses {
  private static final int PORTS_PER_FORK = 3_000;

  /** Concurrent test JVMs use disjoint ranges, since a port is free while its node restarts. */
  private static final int FIRST_PORT =
      20_000
          + PORTS_PER_FORK
              * (Integer.parseInt(System.getProperty("cellfleet.forkNumber", "0")) % 4);

  private TestProcesses() {}

  /** Returns the command of a node with the admin port {@code index} of {@code ports}. */
  static ProcessBuilder buildNodeCommand(
      String nodeId, DevPorts ports, int index, String... arguments) {
    var builder =
        new ProcessBuilder(
            System.getProperty("cellfleet.launcher"),
            "node",
            "--node-id=" + nodeId,
            "--peer-listen=0",
            "--admin-listen=" + ports.getAdminUrl(index).getPort());
    builder.command().addAll(List.of(arguments));
    return builder;
  }

  static Path writeApplicationJar(Path directory, Class<?> cellClass) throws IOException {
    Path jar = directory.resolve("application.jar");
    try (var output = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : cellClass.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        output.putNextEntry(new JarEntry(name));
        Resources.copy(Resources.getResource(name), output);
      }
    }
    return jar;
  }

  /** Searches below the ephemeral range, where outgoing connections cannot occupy a port later. */
  static DevPorts findFreePorts(int nodeCount) {
    for (int attempt = 1; ; attempt++) {
      DevPorts ports =
          new DevPorts(
              FIRST_PORT + ThreadLocalRandom.current().nextInt(PORTS_PER_FORK - 500), nodeCount);
      try {
        ports.checkAvailability();
        return ports;
      } catch (CommandException failure) {
        if (attempt == 100) {
          throw failure;
        }
      }
    }
  }
}
