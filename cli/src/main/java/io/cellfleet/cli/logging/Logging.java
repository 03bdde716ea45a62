package io.cellfleet.cli.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Configures logback in code, which avoids loading an XML parser at start-up.
 *
 * <p>Invariant: a logging call never waits for stderr. A background thread writes the events, and
 * they are dropped while its queue is full, so a stalled log collector cannot expire a lease.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  public enum Format {
    TEXT,
    JSON
  }

  private static final int QUEUE_CAPACITY = 8192;

  private static final String APPENDER_NAME = "stderr";

  /**
   * Control characters are replaced and stack traces are indented, so that neither a cell id nor an
   * exception's message can forge a log line.
   */
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: "
          + "%replace(%msg%replace( %kvp){'^ $',''}){'\\p{Cc}|\\R',' '}%n"
          + "%replace(%replace(%ex){'[\\p{Cc}&&[^\\x0A\\x09]]',' '}){'(?m)^(?=.)','  '}%nopex";

  private static volatile @Nullable LoggerContext configuredContext;

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(loggerContext);
    console.setTarget("System.err");
    console.setName(APPENDER_NAME);
    console.setEncoder(createEncoder(loggerContext, Format.TEXT));
    console.start();

    AsyncAppender queue = new AsyncAppender();
    queue.setContext(loggerContext);
    queue.setName(APPENDER_NAME);
    queue.setQueueSize(QUEUE_CAPACITY);
    queue.setNeverBlock(true);
    queue.addAppender(console);
    queue.start();

    Logger rootLogger = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    rootLogger.setLevel(Level.WARN);
    rootLogger.addAppender(queue);
    loggerContext
        .getLogger("io.cellfleet")
        .setLevel(Level.toLevel(System.getenv("CELLFLEET_LOG_LEVEL"), Level.INFO));
    loggerContext.addTurboFilter(new NodeLogFilter());
    setConfiguredContext(loggerContext);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Applies to the events that are logged after this call. */
  public static void setFormat(Format format) {
    var rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    var queue = (AsyncAppender) rootLogger.getAppender(APPENDER_NAME);
    ((ConsoleAppender<ILoggingEvent>) queue.getAppender(APPENDER_NAME))
        .setEncoder(createEncoder(rootLogger.getLoggerContext(), format));
  }

  static Encoder<ILoggingEvent> createEncoder(LoggerContext loggerContext, Format format) {
    Encoder<ILoggingEvent> encoder =
        switch (format) {
          case JSON -> new JsonLogEncoder();
          case TEXT -> {
            var text = new PatternLayoutEncoder();
            text.setPattern(PATTERN);
            yield text;
          }
        };
    encoder.setContext(loggerContext);
    encoder.start();
    return encoder;
  }

  /** Writes the queued events, waiting at most one second, and discards later ones. */
  public static void stopLogging() {
    LoggerContext loggerContext = configuredContext;
    if (loggerContext != null) {
      loggerContext.stop();
    }
  }

  private static void setConfiguredContext(LoggerContext loggerContext) {
    configuredContext = loggerContext;
  }
}
