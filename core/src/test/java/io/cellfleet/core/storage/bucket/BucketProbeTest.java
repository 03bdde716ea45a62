package io.cellfleet.core.storage.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.testing.InMemoryStore;
import io.cellfleet.core.testing.TestEnvironment;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BucketProbeTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final InMemoryStore store = environment.store;

  @Property(seed = "1", tries = 200)
  void acceptsCorrectStoreThatLosesResponses(@ForAll long seed) {
    var unreliable = new TestEnvironment(seed);
    unreliable.store.failureRate = 0.4;
    assertThat(runProbe(unreliable)).isEqualTo("probes/a");
  }

  @Test
  void rejectsStoreThatIgnoresIfNoneMatch() {
    store.handler =
        request ->
            request instanceof StoreRequest.Create create
                ? store.putObject(create.key(), create.body())
                : store.applyRequest(request);
    assertProbeFails("If-None-Match");
  }

  @Test
  void rejectsStoreThatIgnoresIfMatch() {
    store.handler =
        request ->
            request instanceof StoreRequest.Replace replace
                ? store.putObject(replace.key(), replace.body())
                : store.applyRequest(request);
    assertProbeFails("If-Match");
  }

  @ParameterizedTest
  @MethodSource("listRefusals")
  void rejectsStoreThatNeverAppliesIfMatch(StoreResult refusal) {
    store.handler =
        request -> request instanceof StoreRequest.Replace ? refusal : store.applyRequest(request);
    assertProbeFails("If-Match");
  }

  @Test
  void rejectsStoreThatRefusesDeletes() {
    store.handler = _ -> new StoreResult.Refused("AccessDenied");
    var probe = new BucketProbe(environment.createBucket(), "a");

    assertThatThrownBy(() -> environment.loop.awaitResult(probe.checkDeletion()))
        .cause()
        .hasMessageContaining("a batch delete was refused: AccessDenied");
  }

  static List<StoreResult> listRefusals() {
    return List.of(new StoreResult.Refused("501"), new StoreResult.PreconditionFailed());
  }

  private void assertProbeFails(String expectedHeader) {
    assertThatThrownBy(() -> runProbe(environment))
        .cause()
        .isInstanceOf(BucketProbe.UnusableBucketException.class)
        .hasMessageContaining(expectedHeader);
  }

  private static String runProbe(TestEnvironment environment) {
    return environment.loop.awaitResult(
        new BucketProbe(environment.createBucket(), "a").checkBucket());
  }
}
