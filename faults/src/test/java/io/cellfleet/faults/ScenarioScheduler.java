package io.cellfleet.faults;

import static org.junit.platform.engine.discovery.ClassNameFilter.includeClassNamePatterns;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectPackage;

import java.io.IOException;
import java.io.Reader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs the selected scenario methods on {@code faults.fleetCount} fleets at once, longest first.
 *
 * <p>Each method gets its own JVM, because a scenario's clients and relay size their connections by
 * the file descriptor limit, which applies to the whole process.
 */
final class ScenarioScheduler {
  private static final String DURATION_FILE_NAME = "durations.properties";

  private final Queue<MethodSource> pendingMethods;
  private final Queue<String> failedNames = new ConcurrentLinkedQueue<>();

  private ScenarioScheduler(List<MethodSource> methods) {
    pendingMethods = new ConcurrentLinkedQueue<>(methods);
  }

  /**
   * Exits with 1 if a scenario fails, and with 2 if a pattern selects none.
   *
   * @param arguments a JUnit tag expression, and comma-separated patterns {@code CLASS[#METHOD]} in
   *     which {@code *} matches any text
   */
  static void main(String[] arguments) throws Exception {
    List<MethodSource> tagged = discoverMethods(arguments[0]);
    var selected = new ArrayList<MethodSource>();
    for (String pattern : arguments[1].split(",", 0)) {
      String regex = pattern.replace("*", ".*") + "(#.*)?";
      List<MethodSource> matches =
          tagged.stream().filter(method -> getName(method).matches(regex)).toList();
      if (matches.isEmpty()) {
        System.err.printf("No scenario matches pattern=%s and tags=%s%n", pattern, arguments[0]);
        System.exit(2);
      }
      matches.stream().filter(method -> !selected.contains(method)).forEach(selected::add);
    }
    selected.sort(buildLongestFirstOrder());

    Files.createDirectories(Host.RESULT_DIRECTORY);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() ->
                ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    var scheduler = new ScenarioScheduler(selected);
    ProbeClient.runConcurrently(
        Math.max(1, Integer.getInteger("faults.fleetCount", 1)), scheduler::runPendingMethods);
    scheduler.failedNames.forEach(name -> System.out.println("FAILED: " + name));
    int failedCount = scheduler.failedNames.size();
    System.out.printf(
        "scenarios: %d passed, %d failed%n", selected.size() - failedCount, failedCount);
    System.exit(failedCount == 0 ? 0 : 1);
  }

  private static List<MethodSource> discoverMethods(String tagExpression) {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                LauncherDiscoveryRequestBuilder.request()
                    .selectors(selectPackage(ScenarioScheduler.class.getPackageName()))
                    .filters(
                        includeClassNamePatterns(".*Scenarios"),
                        TagFilter.includeTags(tagExpression))
                    .build());
    return plan.getRoots().stream()
        .flatMap(root -> plan.getDescendants(root).stream())
        .flatMap(test -> test.getSource().stream())
        .filter(MethodSource.class::isInstance)
        .map(MethodSource.class::cast)
        .toList();
  }

  /** A method without a recorded duration counts as the longest. */
  private static Comparator<MethodSource> buildLongestFirstOrder() throws IOException {
    var durations = new Properties();
    try (Reader reader =
        Files.newBufferedReader(Host.CHECKOUT.resolve("faults").resolve(DURATION_FILE_NAME))) {
      durations.load(reader);
    }
    return Comparator.comparingDouble((MethodSource method) ->
            Double.parseDouble(durations.getProperty(getName(method), "Infinity")))
        .reversed();
  }

  private static String getName(MethodSource method) {
    return method.getJavaClass().getSimpleName() + "#" + method.getMethodName();
  }

  private Void runPendingMethods(int forkIndex) throws IOException, InterruptedException {
    for (MethodSource method; (method = pendingMethods.poll()) != null; ) {
      runMethod(method, forkIndex);
    }
    return null;
  }

  private void runMethod(MethodSource method, int forkIndex)
      throws IOException, InterruptedException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Dfaults.forkIndex=" + forkIndex,
            "--class-path=" + System.getProperty("java.class.path"),
            ScenarioProcess.class.getName(),
            method.getClassName(),
            method.getMethodName(),
            method.getMethodParameterTypes()));
    String name = getName(method);
    Path outputFile = Host.RESULT_DIRECTORY.resolve(name + ".log");
    long startNanos = System.nanoTime();
    int exitCode =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start()
            .waitFor();
    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    if (exitCode != 0) {
      failedNames.add(name);
    }
    System.out.printf(
        "%s%s: %s after %d s%n",
        Files.readString(outputFile), exitCode == 0 ? "passed" : "FAILED", name, elapsedSeconds);
    Files.writeString(
        Host.RESULT_DIRECTORY.resolve(DURATION_FILE_NAME),
        name + "=" + elapsedSeconds + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
