package io.cellfleet.simulator.scale;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.io.PrintStream;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Counts the core's log lines, with identifiers and numbers masked. Thread-safe. */
final class LogSummary extends AppenderBase<ILoggingEvent> {
  private static final Pattern WORD_WITH_DIGIT = Pattern.compile("\\w*\\d\\w*");

  private final Multiset<String> lines = TreeMultiset.create();

  /** Makes this instance the only destination of the core's log. */
  void captureLog() {
    var logger = (Logger) LoggerFactory.getLogger("io.cellfleet.core");
    start();
    logger.addAppender(this);
    logger.setAdditive(false);
    logger.setLevel(Level.INFO);
  }

  synchronized void printAndReset(PrintStream output) {
    lines.forEachEntry((line, count) -> output.printf("  log %15d %s%n", count, line));
    lines.clear();
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    lines.add(WORD_WITH_DIGIT.matcher(event.getFormattedMessage()).replaceAll("#"));
  }
}
