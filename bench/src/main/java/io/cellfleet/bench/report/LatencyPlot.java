package io.cellfleet.bench.report;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import io.cellfleet.bench.history.EventLog;
import io.cellfleet.bench.history.EventType;
import io.cellfleet.bench.load.Workload;
import io.cellfleet.bench.report.Report.Second;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Draws latency per second on a logarithmic axis, with drains and faults shaded. Single use. */
final class LatencyPlot {
  private static final int WIDTH = 1100;
  private static final int HEIGHT = 470;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 70;
  private static final int BOTTOM = HEIGHT - 70;
  private static final double MIN_MS = 1;
  private static final double MAX_MS = 20_000;
  private static final String DRAIN_COLOR = "#d9ead3";
  private static final String FAULT_COLOR = "#f8d7da";
  private static final String REFUSAL_COLOR = "#000000";

  private record Series(
      String label,
      String color,
      Function<Second, Latency> latency,
      ToDoubleFunction<Latency> percentile) {}

  private static final List<Series> SERIES =
      List.of(
          new Series("write p99.9", "#d55e00", Second::writes, Latency::p999Ms),
          new Series("write p99", "#e69f00", Second::writes, Latency::p99Ms),
          new Series("write p50", "#009e73", Second::writes, Latency::p50Ms),
          new Series("read p99", "#0072b2", Second::reads, Latency::p99Ms));

  private final Report report;
  private final EventLog events;
  private final long firstSecond;
  private final long endSecond;
  private final StringBuilder svg = new StringBuilder();
  private int legendX = LEFT;

  LatencyPlot(Report report, EventLog events) {
    this.report = report;
    this.events = events;
    firstSecond = report.timeSeries().getFirst().second();
    endSecond = report.timeSeries().getLast().second() + 1;
  }

  String renderSvg() {
    appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
        WIDTH, HEIGHT);
    drawRectangle(0, WIDTH, 0, HEIGHT, "#ffffff");
    Workload workload = report.workload();
    drawText(
        LEFT,
        22,
        "start",
        String.format(
            Locale.ROOT,
            "Latency per second: %d nodes, %,d cells, %,.0f requests/s",
            workload.nodeCount(),
            workload.cellCount(),
            workload.sumRates()));
    shadeIntervals(EventType.TERMINATED, EventType.DRAINED, DRAIN_COLOR);
    shadeIntervals(EventType.DRAINING, EventType.DRAINED, DRAIN_COLOR);
    shadeIntervals(EventType.FAULT_STARTED, EventType.FAULT_ENDED, FAULT_COLOR);
    shadeIntervals(EventType.KILLED, EventType.READY, FAULT_COLOR);
    shadeIntervals(EventType.PAUSED, EventType.RESUMED, FAULT_COLOR);
    shadeIntervals(EventType.STORE_CUT, EventType.STORE_RESTORED, FAULT_COLOR);
    shadeIntervals(EventType.STORE_DEGRADED, EventType.STORE_RESTORED, FAULT_COLOR);
    drawAxes();
    drawSteps();
    SERIES.reversed().forEach(this::drawSeries);
    for (Second second : report.timeSeries()) {
      if (second.refusalCount() > 0) {
        drawRectangle(
            toX((double) second.second()),
            toX(second.second() + 1.0),
            BOTTOM - 6,
            BOTTOM,
            REFUSAL_COLOR);
      }
    }
    SERIES.forEach(series -> drawLegendEntry(series.label(), series.color()));
    drawLegendEntry("drain", DRAIN_COLOR);
    drawLegendEntry("fault", FAULT_COLOR);
    drawLegendEntry("refusals", REFUSAL_COLOR);
    return svg.append("</svg>\n").toString();
  }

  private void shadeIntervals(EventType startType, EventType endType, String color) {
    // The SIGKILL before the read-back belongs to no step.
    events.findAll(startType).stream()
        .filter(start -> events.findNext(start, EventType.STEP_ENDED).isPresent())
        .forEach(start ->
            events
                .findNext(start, endType)
                .ifPresent(end ->
                    drawRectangle(
                        toX(start.timeUs() / 1e6), toX(end.timeUs() / 1e6), TOP, BOTTOM, color)));
  }

  private void drawAxes() {
    for (int milliseconds = 1; milliseconds < MAX_MS; milliseconds *= 10) {
      for (int multiple : new int[] {milliseconds, 2 * milliseconds, 5 * milliseconds}) {
        if (multiple < MAX_MS) {
          double y = toY(multiple);
          drawRectangle(
              LEFT, RIGHT, y - 0.3, y + 0.3, multiple == milliseconds ? "#aaaaaa" : "#dddddd");
          drawText(
              LEFT - 8,
              y + 4,
              "end",
              multiple < 1_000 ? multiple + " ms" : multiple / 1_000 + " s");
        }
      }
    }
    long tickInterval = 10 * Math.ceilDiv(endSecond - firstSecond, 150);
    for (long second = Math.ceilDiv(firstSecond, tickInterval) * tickInterval;
        second <= endSecond;
        second += tickInterval) {
      double x = toX((double) second);
      drawRectangle(x - 0.5, x + 0.5, BOTTOM, BOTTOM + 5, "#777777");
      drawText(x, BOTTOM + 19, "middle", second + " s");
    }
  }

  private void drawSteps() {
    for (int index = 0; index < report.steps().size(); index++) {
      StepReport step = report.steps().get(index);
      if (step.requests().count() > 0) {
        double x = toX(step.startSeconds());
        int labelY = TOP - 4 - 14 * (index % 3);
        drawRectangle(x - 0.5, x + 0.5, labelY - 10, BOTTOM, "#777777");
        drawText(x + 4, labelY, "start", step.name());
      }
    }
  }

  private void drawSeries(Series series) {
    appendElement(
        "<polyline fill='none' stroke='%s' stroke-width='1.5' stroke-linejoin='round' points='",
        series.color());
    for (Second second : report.timeSeries()) {
      Latency latency = series.latency().apply(second);
      if (latency.count() > 0) {
        appendElement(
            "%.1f,%.1f",
            toX(second.second() + 0.5), toY(series.percentile().applyAsDouble(latency)));
      }
    }
    appendElement("'/>");
  }

  private void drawLegendEntry(String label, String color) {
    drawRectangle(legendX, legendX + 18, HEIGHT - 26, HEIGHT - 16, color);
    drawText(legendX + 24, HEIGHT - 17, "start", label);
    legendX += 120;
  }

  private void drawRectangle(double left, double right, double top, double bottom, String color) {
    appendElement(
        "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='%s'/>",
        left, top, Math.max(1, right - left), bottom - top, color);
  }

  private void drawText(double x, double y, String anchor, String text) {
    appendElement(
        "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>",
        x, y, anchor, XmlEscapers.xmlContentEscaper().escape(text));
  }

  private double toX(double seconds) {
    return LEFT
        + (RIGHT - LEFT) * Math.clamp((seconds - firstSecond) / (endSecond - firstSecond), 0, 1);
  }

  private static double toY(double milliseconds) {
    return BOTTOM
        - (BOTTOM - TOP)
            * Math.log(Math.clamp(milliseconds, MIN_MS, MAX_MS) / MIN_MS)
            / Math.log(MAX_MS / MIN_MS);
  }

  @FormatMethod
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
