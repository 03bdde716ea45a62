package io.cellfleet.cli.node;

import io.cellfleet.executor.Application;
import picocli.CommandLine.Option;

/** The flag that limits the attempts of tasks. */
final class TaskOptions extends OptionGroup {
  @Option(
      names = "--task-concurrency",
      paramLabel = "COUNT",
      description =
          "How many attempts of tasks this node runs at once. One method gets at most half.")
  private int concurrency = Application.DEFAULT_TASK_CONCURRENCY;

  int getConcurrency() {
    checkOption(concurrency > 0, "--task-concurrency is %d, expected at least 1", concurrency);
    return concurrency;
  }
}
