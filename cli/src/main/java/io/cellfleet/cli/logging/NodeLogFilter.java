package io.cellfleet.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.cellfleet.server.eventloop.FatalErrors;
import io.cellfleet.server.warmup.WarmUp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/**
 * Hides the events of the warm-up's temporary fleet unless the level is debug, and escalates the
 * fatal errors that Netty catches, which it reports only to its log. Runs on the caller's thread.
 */
final class NodeLogFilter extends TurboFilter {
  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object @Nullable [] arguments,
      @Nullable Throwable failure) {
    if (failure != null && logger.getName().startsWith("io.netty.")) {
      FatalErrors.escalateIfFatal(failure);
    }
    boolean hidden =
        WarmUp.isWarmUpThread()
            && logger.getEffectiveLevel().isGreaterOrEqual(Level.INFO)
            && !logger.getName().equals(WarmUp.class.getName());
    return hidden ? FilterReply.DENY : FilterReply.NEUTRAL;
  }
}
