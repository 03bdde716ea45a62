package io.cellfleet.simulator.mutation;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.environment.TraceAppender;
import io.cellfleet.simulator.mutation.MutantLoader.SeedRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks that the simulator detects the removal of each safety rule.
 *
 * <p>A seed counts only if it breaks an expected invariant with the mutation, and passes without.
 */
@Command(
    name = "simulator/mutate",
    description = "Removes one rule at a time from the core. Exits with 1 if no seed detects one.",
    showDefaultValues = true,
    sortOptions = false)
final class MutationCommand implements Callable<Integer> {
  private static final Path REPOSITORY = Path.of("");
  private static final String SEED_FILE = "simulator/mutation-seeds.txt";

  private record Detection(long seed, String summary) {}

  /** A missed deadline may be unrelated to the mutation, so by default only these count. */
  private static final List<String> SAFETY_INVARIANTS =
      List.of(
          "TotalOrder",
          "RealTimeOrder",
          "StateMatchesModel",
          "ExactlyOnce",
          "RefusalsNeverApplied",
          "LateRepeats",
          "FailuresAreFinal",
          "PreconditionsHold",
          "MonotonicGenerations",
          "AccurateCorruptionErrors",
          "ReferencedObjectsNeverDeleted",
          "CommittedHistory",
          "ScriptModel",
          "MessageDelivery",
          "NoUnexpectedException");

  @Parameters(paramLabel = "NAME", description = "Mutations to check. The default is all.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--seed-budget", description = "The maximum number of seeds for each mutation.")
  private int seedBudget = 3_000;

  @Option(
      names = "--detections",
      description = "Continue until this many seeds fail, to measure the detection rate.")
  private int detectionTarget = 1;

  @Option(
      names = "--record-seeds",
      description = "Store each detecting seed in " + SEED_FILE + ", where later runs start.")
  private boolean recordsSeeds;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this message.")
  boolean helpRequested;

  private final int threadCount = Runtime.getRuntime().availableProcessors();
  private final ExecutorService workers = Executors.newFixedThreadPool(threadCount);

  static void main(String[] arguments) {
    System.exit(new CommandLine(new MutationCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    List<Mutation> mutations = Mutation.readDefinitions(REPOSITORY);
    List<String> knownNames = mutations.stream().map(Mutation::name).toList();
    if (!knownNames.containsAll(names)) {
      System.err.println("Unknown mutation in " + names + ", expected some of " + knownNames);
      return CommandLine.ExitCode.USAGE;
    }
    // Logging must be initialized before several copies of the simulator use it at once.
    TraceAppender.disableLogging();
    var seeds = new RecordedSeeds(REPOSITORY.resolve(SEED_FILE), knownNames);
    List<Boolean> detected =
        mutations.stream()
            .filter(mutation -> names.isEmpty() || names.contains(mutation.name()))
            .gather(
                Gatherers.mapConcurrent(
                    mutations.size(), mutation -> checkMutation(mutation, seeds)))
            .toList();
    long missedCount = detected.stream().filter(result -> !result).count();
    System.out.printf("mutations=%d missed=%d%n", detected.size(), missedCount);
    return missedCount == 0 ? 0 : 1;
  }

  private boolean checkMutation(Mutation mutation, RecordedSeeds seeds) {
    try {
      Path classDirectory = Files.createTempDirectory("cellfleet-mutant");
      try (var loader = new MutantLoader(classDirectory)) {
        mutation.compileInto(REPOSITORY, classDirectory);
        return searchSeeds(mutation, loader.createRunner(), seeds);
      } finally {
        MoreFiles.deleteRecursively(classDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException
        | ReflectiveOperationException
        | ExecutionException
        | InterruptedException e) {
      throw new IllegalStateException("Cannot check mutation " + mutation.name(), e);
    }
  }

  private boolean searchSeeds(Mutation mutation, SeedRunner mutant, RecordedSeeds recordedSeeds)
      throws InterruptedException, ExecutionException, IOException {
    // A recorded seed would bias a measurement of the detection rate.
    LongStream firstSeeds =
        detectionTarget == 1
            ? recordedSeeds.findSeed(mutation.name()).stream()
            : LongStream.empty();
    long[] seeds =
        LongStream.concat(firstSeeds, LongStream.range(0, seedBudget)).distinct().toArray();
    var detections = new ArrayList<Detection>();
    int seedCount = 0;
    while (seedCount < seeds.length && detections.size() < detectionTarget) {
      // Most mutations fail within a few seeds, so batches start small.
      int endIndex =
          Math.min(seeds.length, seedCount + Math.clamp(seedCount / 4, 1, 4 * threadCount));
      List<Future<Optional<Detection>>> batch =
          Arrays.stream(seeds, seedCount, endIndex)
              .mapToObj(seed -> workers.submit(() -> detectMutation(mutation, mutant, seed)))
              .toList();
      for (Future<Optional<Detection>> result : batch) {
        result.get().ifPresent(detections::add);
      }
      seedCount = endIndex;
    }
    System.out.printf(
        "%-34s %2d of %4d seeds  %s%n",
        mutation.name(),
        detections.size(),
        seedCount,
        detections.isEmpty()
            ? "MISSED"
            : "seed=" + detections.getFirst().seed() + " " + detections.getFirst().summary());
    if (recordsSeeds && !detections.isEmpty()) {
      recordedSeeds.recordSeed(mutation.name(), detections.getFirst().seed());
    }
    return !detections.isEmpty();
  }

  private static Optional<Detection> detectMutation(
      Mutation mutation, SeedRunner mutant, long seed) {
    String modeName = mutation.mode().name();
    List<String> focusNames = mutation.focus().stream().map(Choice::name).toList();
    return mutant
        .runSeed(seed, modeName, focusNames)
        .filter(summary ->
            mutation.invariant().filter(summary::startsWith).isPresent()
                || SAFETY_INVARIANTS.stream().anyMatch(summary::startsWith))
        .filter(
            _ -> new MutantLoader.LocalSeedRunner().runSeed(seed, modeName, focusNames).isEmpty())
        .map(summary -> new Detection(seed, summary));
  }
}
