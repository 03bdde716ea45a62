package io.cellfleet.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The ports, files and commands that scenarios use on this machine. Thread-safe. */
final class Host {
  static final Path LAUNCHER = Path.of(System.getProperty("cellfleet.launcher"));
  static final Path CHECKOUT = LAUNCHER.getParent().getParent();

  private static final int PORTS_PER_NODE = 3;
  private static final int MIN_NODE_COUNT = 6;

  private static final int PORTS_PER_FORK = 250;

  /** All scenarios of a run share the directory. */
  static final Path RESULT_DIRECTORY =
      CHECKOUT.resolve("results/faults-" + System.getProperty("faults.runId", "latest"));

  /** Below the ephemeral range, where a connection could occupy the port of a restarting node. */
  private static final int FIRST_PORT =
      Integer.getInteger("faults.basePort", 15_000)
          + PORTS_PER_FORK * Integer.getInteger("faults.forkIndex", 0);

  private static int nextPortOffset;

  private Host() {}

  /** Returns the first of enough consecutive free ports for a store and six nodes. */
  static int allocatePorts() {
    return allocatePorts(MIN_NODE_COUNT);
  }

  /** The same for {@code nodeCount} nodes, if that is more. */
  static synchronized int allocatePorts(int nodeCount) {
    int portCount = 2 + PORTS_PER_NODE * Math.max(MIN_NODE_COUNT, nodeCount);
    for (int attempt = 0; attempt < PORTS_PER_FORK; attempt++) {
      if (nextPortOffset + portCount > PORTS_PER_FORK) {
        nextPortOffset = 0;
      }
      int basePort = FIRST_PORT + nextPortOffset;
      nextPortOffset += portCount;
      if (IntStream.range(basePort, basePort + portCount).allMatch(Host::isPortFree)) {
        return basePort;
      }
    }
    throw new IllegalStateException(
        "No %d consecutive ports are free among the %d from port=%d"
            .formatted(portCount, PORTS_PER_FORK, FIRST_PORT));
  }

  static Path createOutputDirectory(String scenarioName) throws IOException {
    return Files.createDirectories(RESULT_DIRECTORY.resolve(scenarioName));
  }

  /** Returns a launcher that applies the faults of {@link NodeClock}. */
  static Path installLauncher(Path directory) throws IOException, InterruptedException {
    for (String name : List.of("launcher.sh", "preload.c")) {
      Files.write(directory.resolve(name), Resources.toByteArray(Host.class.getResource(name)));
    }
    runCommand(
        "gcc",
        "-O2",
        "-shared",
        "-fPIC",
        "-o",
        directory + "/preload.so",
        directory + "/preload.c");
    Files.createSymbolicLink(directory.resolve("cellfleet"), LAUNCHER);
    return Files.setPosixFilePermissions(
        directory.resolve("launcher.sh"), PosixFilePermissions.fromString("rwx------"));
  }

  /** Writes the scenario's JAR, with {@code types} and their nested classes. */
  static Path createJar(Path directory, Class<?>... types) throws IOException {
    Path jar = directory.resolve("cells.jar");
    // Running nodes keep the unlinked file.
    Files.deleteIfExists(jar);
    try (var output = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> member :
          Stream.of(types).flatMap(type -> Stream.of(type.getNestMembers())).toList()) {
        String name = member.getName().replace('.', '/') + ".class";
        output.putNextEntry(new JarEntry(name));
        Resources.copy(Resources.getResource(name), output);
      }
    }
    return jar;
  }

  /** Returns the output of a command, which must succeed. */
  static String runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit code of %s: %s", List.of(command), output).isZero();
    return output;
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
