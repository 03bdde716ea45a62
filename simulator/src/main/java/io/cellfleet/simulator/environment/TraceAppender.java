package io.cellfleet.simulator.environment;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import org.slf4j.LoggerFactory;

/**
 * Copies the core's log lines to a trace. The logger is global, so one seed is traced at a time.
 */
public final class TraceAppender extends AppenderBase<ILoggingEvent> {
  private static final Logger CORE_LOGGER = (Logger) LoggerFactory.getLogger("io.cellfleet.core");

  private final Trace trace;

  private TraceAppender(Trace trace) {
    this.trace = trace;
  }

  public static synchronized void enableLogging(Trace trace) {
    var appender = new TraceAppender(trace);
    appender.start();
    CORE_LOGGER.detachAndStopAllAppenders();
    CORE_LOGGER.addAppender(appender);
    CORE_LOGGER.setAdditive(false);
    CORE_LOGGER.setLevel(Level.TRACE);
  }

  public static synchronized void disableLogging() {
    CORE_LOGGER.setLevel(Level.OFF);
  }

  @Override
  protected void append(ILoggingEvent event) {
    String stackTrace =
        event.getThrowableProxy() == null
            ? ""
            : "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy());
    trace.printLogLine("log " + event.getLevel() + " " + event.getFormattedMessage() + stackTrace);
  }
}
