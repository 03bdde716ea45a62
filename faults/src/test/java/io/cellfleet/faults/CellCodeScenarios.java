package io.cellfleet.faults;

import static io.cellfleet.faults.ProbeClient.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.cellfleet.bench.report.Report;
import io.cellfleet.bench.report.StepReport;
import io.cellfleet.faults.ProbeClient.Response;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Clients keep calling defective cells while a deploy moves them from owner to owner. */
class CellCodeScenarios extends FleetScenario {
  private static final Map<String, Set<String>> OUTCOMES_BY_METHOD =
      Map.of(
          "loopForever",
          Set.of("500 cell_timeout", "500 cell_quarantined"),
          "blockForever",
          Set.of("500 cell_timeout", "500 cell_quarantined"),
          "overflowStack",
          Set.of("500 cell_stack_overflow", "500 cell_quarantined"),
          "growForever",
          Set.of("413 cell_too_large"),
          "allocateForever",
          Set.of("500 cell_memory_exceeded", "500 cell_quarantined"));

  @Test
  @Tag("ci")
  void quarantinesDefectiveCellsThroughDeploy() throws Exception {
    addCellTypes(DefectiveCell.class);
    startFleet();
    var deploy =
        new FutureTask<>(() -> {
          runSteps("steady:1s,deploy,steady:8s");
          return null;
        });
    Thread.startVirtualThread(deploy);
    List<String> methods = List.copyOf(OUTCOMES_BY_METHOD.keySet());
    List<Set<String>> outcomes =
        runConcurrently(
            methods.size(),
            index -> {
              var seen = new HashSet<String>();
              while (!deploy.isDone()) {
                Response response =
                    sendRequest("defective/" + index + "/" + methods.get(index), "{}");
                seen.add(response.status() + " " + response.getCode());
                Thread.sleep(50);
              }
              return seen;
            });
    deploy.get();
    for (int index = 0; index < methods.size(); index++) {
      Set<String> expected = OUTCOMES_BY_METHOD.get(methods.get(index));
      Set<String> seen = outcomes.get(index);
      boolean quarantineExpected =
          expected.contains("500 cell_quarantined") || seen.contains("500 cell_timeout");
      results.recordCheck(
          methods.get(index),
          seen,
          seen.contains("500 cell_quarantined") == quarantineExpected
              && Sets.union(expected, Set.of("500 cell_timeout", "500 cell_quarantined"))
                  .containsAll(seen));
      // Without enough CPU time, a method reaches its timeout before its other limit.
      results.recordTimingCheck(
          "limit that stopped " + methods.get(index), seen, seen.equals(expected));
    }
    fleet.getProcesses().killNodes(fleet.getNodes());
    restartFleet();
    assertThat(
            runConcurrently(
                methods.size(), index -> sendRequest("defective/" + index + "/countEntries", "")))
        .allMatch(
            response -> response.version() == 0 && response.body().required("count").asInt() == 0);
  }

  @Override
  void checkReport(Report report) throws IOException {
    StepReport deploy = report.steps().get(2);
    results.recordTimingCheck(
        "refusals of other cells in the deploy",
        deploy.requests().refusals(),
        deploy.requests().refusals().isEmpty());
    results.recordValue("slowest write of another cell, ms", deploy.requests().writes().maxMs());
    results.recordValue("slowest drain, ms", deploy.nodes().drains().maxMs());
  }
}
