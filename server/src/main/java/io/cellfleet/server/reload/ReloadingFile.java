package io.cellfleet.server.reload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value of type {@code V} that is parsed again when the content {@code C} of its files changes.
 *
 * <p>Invariant: the value is that of the last content that was valid, so a file that is half
 * written interrupts nothing.
 *
 * <p>Thread-safe. A background thread makes all reads after the first.
 */
public final class ReloadingFile<C, V> implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingFile.class);

  /**
   * Polling, because a file watch misses the symbolic link swap that renews a Kubernetes secret.
   */
  private static final long POLL_INTERVAL_SECONDS = 2;

  /** Returns a content that equals the previous one unless the files have changed. */
  @FunctionalInterface
  public interface Reader<C> {
    C readContent() throws IOException;
  }

  @FunctionalInterface
  public interface Parser<C, V> {
    V parseContent(C content) throws IOException;
  }

  private final String name;
  private final Path file;
  private final Reader<C> reader;
  private final Parser<C, V> parser;
  private final ScheduledExecutorService poller;

  private volatile V value;
  private C loadedContent;
  private String reportedFailure = "";

  /** Reads the value, or throws. {@code name} and {@code file} identify it in the log. */
  public ReloadingFile(String name, Path file, Reader<C> reader, Parser<C, V> parser)
      throws IOException {
    this.name = name;
    this.file = file;
    this.reader = reader;
    this.parser = parser;
    loadedContent = reader.readContent();
    value = parser.parseContent(loadedContent);
    poller =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name(name + "-poller").factory());
    var _ =
        poller.scheduleWithFixedDelay(
            this::reloadIfChanged, POLL_INTERVAL_SECONDS, POLL_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  public V getValue() {
    return value;
  }

  public synchronized void reloadIfChanged() {
    try {
      C content = reader.readContent();
      if (!content.equals(loadedContent)) {
        value = parser.parseContent(content);
        loadedContent = content;
        LOG.atInfo()
            .addKeyValue("event", name + "_reload")
            .log("Loaded the new {} in {}", name, file);
      }
      reportedFailure = "";
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(reportedFailure)) {
        reportedFailure = e.toString();
        LOG.atWarn()
            .addKeyValue("event", name + "_reload_failure")
            .log("The previous {} stays in use: {}", name, e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    poller.shutdown();
  }
}
