package io.cellfleet.faults;

import io.cellfleet.bench.fleet.FleetOptions;
import io.cellfleet.bench.load.Workload;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The fleet and load of one scenario. */
final class FleetSettings {
  int nodeCount = 4;
  int cellCount = 1_000;
  int requestRate = 400;
  double sizeScale = 0.5;
  String maxHeap = "768m";

  /** At the default rate, the optimizing compiler would take more CPU time than the requests. */
  boolean optimizesCode;

  boolean proxiesPeers;
  boolean usesZones;
  URI upstream;
  final List<String> nodeArguments = new ArrayList<>();

  Workload toWorkload(String name) {
    return new Workload(
        name, nodeCount, cellCount, requestRate, 0, 0, 0.5, sizeScale, 0, 0, 3_500, 5_500);
  }

  FleetOptions.Local toOptions(Path launcher, int basePort) {
    var arguments = new ArrayList<>(nodeArguments);
    if (!optimizesCode) {
      arguments.add("--warm-up=0");
    }
    return new FleetOptions.Local(
        launcher,
        launcher,
        launcher,
        basePort,
        List.of(),
        upstream,
        0,
        "-Djava.net.preferIPv4Stack=true -Xmx"
            + maxHeap
            + (optimizesCode ? "" : " -XX:TieredStopAtLevel=1"),
        arguments,
        null,
        0,
        proxiesPeers,
        usesZones);
  }
}
