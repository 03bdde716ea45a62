package io.cellfleet.faults;

import java.nio.file.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A gateway before the store answers some requests with its own pages, and drops them. */
@Tag("ci")
class GatewayScenarios extends LedgerScenario {
  /** The pages continue while all nodes are killed and recovered. */
  @Test
  void takesNoGatewayPageForStoreResponse() throws Exception {
    var gateway = resources.register(new StoreGateway(() -> bucket));
    Files.writeString(directory.resolve("endpoint"), gateway.getUrl());
    runFault(
        startLedgerFleet(),
        () -> {
          gateway.pageShare = 0.15;
          runSteps("deploy:1");
          crashLargestOwner(fleet.getNodes());
        });
    results.expectAtLeast("gateway pages", gateway.pageCount.get(), 100);
  }
}
