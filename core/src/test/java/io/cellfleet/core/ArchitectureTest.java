package io.cellfleet.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaConstructor;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import io.cellfleet.core.base.async.TaskScope;
import io.cellfleet.core.storage.bucket.DeletionQueue;
import io.cellfleet.core.storage.bucket.Versioned;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Enforces the order of the core's areas, and keeps the core deterministic: time, concurrency, I/O
 * and randomness come only from {@code NodeEnvironment}, so that one simulator seed gives one
 * execution.
 */
class ArchitectureTest {
  private static final JavaClasses CORE_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/io/cellfleet/core/proto/"))
          .importPackages("io.cellfleet.core");

  /** The areas of the core, from the lowest. The root package is above all of them. */
  private static final List<String> AREAS =
      List.of("spi", "base", "storage", "cluster", "log", "shard", "cell", "operations");

  /** Each pattern matches a prefix of a member's full name, such as {@code a.B.method(int)}. */
  enum ForbiddenApi {
    CLOCKS(
        ClockViolations.class,
        """
        java.lang.System.(currentTimeMillis|nanoTime)
        java.time.(Clock|InstantSource|\\w+.now)\\b
        java.util.(Date|Calendar|GregorianCalendar)\\b
        com.google.common.(base.Stopwatch|base.Ticker|cache)\\b
        """),
    THREADS(
        ThreadViolations.class,
        """
        java.lang.(Thread|Process|Runtime\\b|ref.Cleaner)
        java.util.Timer
        java.util.concurrent.(\\w*Executor|ForkJoin)
        java.util.[\\w.]+\\.(parallel|mapConcurrent)
        java.util.concurrent.Complet\\w+.(\\w+Async|orTimeout|completeOnTimeout|\\w+Executor)\\(
        com.google.common.util.concurrent
        """),
    BLOCKING(
        BlockingViolations.class,
        """
        [\\w.$]+\\.wait\\(
        java.util.concurrent.\\w*Future.(get|join)\\(
        java.util.concurrent.(locks|\\w*Blocking|CountDownLatch|CyclicBarrier|Phaser|Semaphore)
        """),
    SOCKETS(
        SocketViolations.class,
        """
        javax?.net.(?!URLEncoder|URLDecoder|URI\\b)
        java.nio.channels
        """),
    FILES(
        FileViolations.class,
        """
        java.io.(File|RandomAccessFile)
        java.nio.file
        java.lang.System.(in|out|err|getenv|getProperty)\\b
        com.google.common.io.(Files|MoreFiles|Resources)
        """),
    UNSEEDED_RANDOMNESS(
        RandomnessViolations.class,
        """
        java.lang.(Strict)?Math.random
        java.security.SecureRandom
        java.util.(Splittable)?Random.<init>\\(\\)
        java.util.Collections.shuffle\\(java.util.List\\)
        java.util.UUID.randomUUID
        java.util.concurrent.ThreadLocalRandom
        java.util.random.[\\w$]+.(getDefault\\(|of\\(|create\\(\\))
        """);

    private final Class<?> violations;
    private final String patterns;

    ForbiddenApi(Class<?> violations, String patterns) {
      this.violations = violations;
      this.patterns = patterns;
    }

    ArchRule createRule() {
      Pattern pattern = Pattern.compile(String.join("|", patterns.lines().toList()));
      return noClasses()
          .should()
          .accessTargetWhere(
              DescribedPredicate.<JavaAccess<?>>describe(
                  "the target belongs to " + this,
                  access -> pattern.matcher(access.getTarget().getFullName()).lookingAt()));
    }
  }

  @Test
  void constructorsStartNoTimers() {
    noClasses()
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                "a constructor starts a timer",
                call ->
                    call.getOrigin() instanceof JavaConstructor
                        && !call.isDeclaredInLambda()
                        && call.getTargetOwner().isEquivalentTo(TaskScope.class)
                        && call.getName().matches("repeat.*|schedule.*")))
        .check(CORE_CLASSES);
  }

  /** {@code KeyFileSweeper} deletes by a file's expiry date, whatever a record lists. */
  @Test
  void shardsDeleteFilesOnlyThroughShardFiles() {
    noClasses()
        .that()
        .resideInAnyPackage(
            getPackagePattern("shard"), getPackagePattern("cell"), getPackagePattern("operations"))
        .and()
        .doNotHaveSimpleName("KeyFileSweeper")
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the access deletes a file", ArchitectureTest::deletesFile))
        .check(CORE_CLASSES);
  }

  private static boolean deletesFile(JavaAccess<?> access) {
    return access.getTargetOwner().isEquivalentTo(DeletionQueue.class)
        && access.getName().startsWith("enqueue");
  }

  /** The two exceptions pass on a version that the bucket has confirmed to a peer. */
  @Test
  void onlyStorageCreatesConfirmedVersions() {
    noClasses()
        .that()
        .resideOutsideOfPackage(getPackagePattern("storage"))
        .and()
        .haveNameNotMatching(".*\\.(HandoffReceiver|HeartbeatMonitor)")
        .should()
        .callConstructor(Versioned.class, Object.class, String.class)
        .check(CORE_CLASSES);
  }

  @Test
  void areasDependOnlyOnEarlierAreas() {
    for (int index = 0; index < AREAS.size(); index++) {
      String[] laterPackages =
          Stream.concat(
                  AREAS.stream().skip(index + 1).map(ArchitectureTest::getPackagePattern),
                  Stream.of("io.cellfleet.core"))
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(getPackagePattern(AREAS.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(laterPackages)
          .check(CORE_CLASSES);
    }
  }

  @Test
  void everyPackageBelongsToAnArea() {
    classes()
        .that()
        .resideOutsideOfPackage("io.cellfleet.core")
        .should()
        .resideInAnyPackage(
            AREAS.stream().map(ArchitectureTest::getPackagePattern).toArray(String[]::new))
        .check(CORE_CLASSES);
  }

  private static String getPackagePattern(String area) {
    return "io.cellfleet.core." + area + "..";
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.cellfleet.(**)").should().beFreeOfCycles().check(CORE_CLASSES);
  }

  @ParameterizedTest
  @EnumSource
  void coreDoesNotUse(ForbiddenApi api) {
    api.createRule().check(CORE_CLASSES);
  }

  @ParameterizedTest
  @EnumSource
  void ruleReportsEveryDeliberateViolation(ForbiddenApi api) {
    JavaClasses classes = new ClassFileImporter().importClasses(api.violations);

    String report = api.createRule().evaluate(classes).getFailureReport().toString();

    assertThat(classes.get(api.violations).getMethods())
        .isNotEmpty()
        .allSatisfy(method -> assertThat(report).contains(method.getFullName()));
  }

  static final class ClockViolations {
    Instant readWallClock() {
      return Instant.now();
    }

    LongSupplier referenceMonotonicClock() {
      return System::nanoTime;
    }

    Stopwatch startStopwatch() {
      return Stopwatch.createStarted();
    }
  }

  static final class ThreadViolations {
    Object startThread(Runnable task) {
      return Thread.startVirtualThread(task);
    }

    Object createExecutor() {
      return Executors.newSingleThreadExecutor();
    }

    Object createParallelStream(List<String> values) {
      return values.parallelStream();
    }

    CompletableFuture<String> continueOnCommonPool(CompletableFuture<String> future) {
      return future.thenApplyAsync(String::strip);
    }

    CompletableFuture<String> addTimeout(CompletableFuture<String> future) {
      return future.orTimeout(1, TimeUnit.SECONDS);
    }
  }

  static final class BlockingViolations {
    String getResult(CompletableFuture<String> future) throws Exception {
      return future.get();
    }

    String joinFuture(CompletableFuture<String> future) {
      return future.join();
    }
  }

  static final class SocketViolations {
    Socket createSocket() {
      return new Socket();
    }
  }

  static final class FileViolations {
    String readFile(Path path) throws IOException {
      return Files.readString(path);
    }

    Object openFile(String path) throws IOException {
      return new FileInputStream(path);
    }
  }

  static final class RandomnessViolations {
    Random createUnseededRandom() {
      return new Random();
    }

    Random createSecureRandom() {
      return new SecureRandom();
    }

    UUID createUuid() {
      return UUID.randomUUID();
    }

    void shuffleValues(List<String> values) {
      Collections.shuffle(values);
    }
  }
}
