package io.cellfleet.core.storage.lease;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.testing.TestFleet;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeaseVersionCountTest {
  /** On versioned MinIO, a node with 82,800 versions of its lease failed 7 of 80 probes. */
  private static final int MAX_VERSION_COUNT = 40_000;

  @Test
  @ExpectedToFail(
      value = "KI-29: An incarnation renews one key for its whole life",
      withExceptions = AssertionError.class)
  void boundsVersionsOfEachKey() {
    var fleet = new TestFleet();
    Multiset<String> replacedKeys = HashMultiset.create();
    fleet.environment.store.handler =
        request -> {
          if (request instanceof StoreRequest.Replace replace) {
            replacedKeys.add(replace.key());
          }
          return fleet.environment.store.applyRequest(request);
        };
    TestFleet.TestNode node = fleet.startNode("node");

    fleet.runSeconds(Duration.ofHours(12).toSeconds());

    checkState(node.node.isReady(), "The node is not ready");
    assertThat(replacedKeys.entrySet()).allMatch(entry -> entry.getCount() <= MAX_VERSION_COUNT);
  }
}
