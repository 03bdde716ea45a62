package io.cellfleet.executor;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads an application again after a static initializer has failed. The JVM never repeats one, so a
 * call that overflowed its stack there would leave the class unusable for every other cell.
 *
 * <p>Invariant: each class causes at most one reload, which runs its initializer on an empty stack.
 * Cell code has no mutable static state, so it cannot observe the reload. Thread-safe.
 */
final class ApplicationReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationReloader.class);

  /** HotSpot's message for each later use of a class whose initializer has failed. */
  private static final String MESSAGE_PREFIX = "Could not initialize class ";

  private static final int MAX_CAUSE_COUNT = 16;

  static {
    // Its own initializer would otherwise first run, and fail, on the stack that has overflowed.
    Reflection.initialize(ExceptionInInitializerError.class);
  }

  private final Application application;
  private final Consumer<Application> reloadListener;

  /** By class name. False once the initializer has failed in a reload too. */
  private final Map<String, Boolean> recoverable = new ConcurrentHashMap<>();

  /** The classes that each reload initializes. The monitor guards it. */
  private final List<String> recoveredNames = new ArrayList<>();

  /** {@code reloadListener} gets each reloaded application, on another thread. */
  ApplicationReloader(Application application, Consumer<Application> reloadListener) {
    this.application = application;
    this.reloadListener = reloadListener;
  }

  /**
   * Returns whether a reload, which this starts if necessary, may remove the cause of {@code
   * thrown}.
   */
  boolean tryRecover(Throwable thrown) {
    String className = findUninitializedClass(thrown).orElse(null);
    if (className == null) {
      return false;
    }
    Boolean previous = recoverable.putIfAbsent(className, true);
    if (previous == null) {
      Thread.ofPlatform()
          .name("application-reloader")
          .daemon()
          .start(() -> reloadClasses(className));
    }
    return previous == null || previous;
  }

  private synchronized void reloadClasses(String className) {
    recoveredNames.add(className);
    try {
      reloadListener.accept(application.reloadClasses(recoveredNames));
      LOGGER.warn(
          "Reloaded the application, because a call failed in the initializer of {}", className);
    } catch (RuntimeException | Error e) {
      recoveredNames.removeLast();
      recoverable.put(className, false);
      LOGGER.error("Class {} cannot be initialized until the node restarts", className, e);
    }
  }

  private static Optional<String> findUninitializedClass(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .filter(NoClassDefFoundError.class::isInstance)
        .map(error -> String.valueOf(error.getMessage()))
        .filter(message -> message.startsWith(MESSAGE_PREFIX))
        .map(message -> message.substring(MESSAGE_PREFIX.length()))
        .findFirst();
  }
}
