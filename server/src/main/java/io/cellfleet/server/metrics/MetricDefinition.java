package io.cellfleet.server.metrics;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/**
 * How a gauge or counter of a node report is exported. Prometheus expects base units, whereas a
 * report holds integers.
 *
 * @param divisor converts the report's value to the unit in {@code name}
 */
record MetricDefinition(String name, double divisor, String help) {
  static final String PREFIX = "cellfleet_";
  private static final Properties HELP_TEXTS = loadHelpTexts();

  static MetricDefinition forReportName(String reportName) {
    double divisor =
        reportName.endsWith("_milliseconds") ? 1e3 : reportName.endsWith("_microseconds") ? 1e6 : 1;
    return new MetricDefinition(
        PREFIX + reportName.replaceFirst("_(milli|micro)seconds$", "_seconds"),
        divisor,
        HELP_TEXTS.getProperty(reportName, ""));
  }

  private static Properties loadHelpTexts() {
    try (InputStream input =
        Resources.getResource(MetricDefinition.class, "help.properties").openStream()) {
      var texts = new Properties();
      texts.load(input);
      return texts;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
