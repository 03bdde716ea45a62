package io.cellfleet.core.base.tenant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An element's first character is its tenant. */
class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>(/* quantum= */ 2);

  @Test
  void servesTenantsInTurnsAndEachTenantInArrivalOrder() {
    addElements("a1", "a2", "a3", "a4", "a5", "b1", "c1", "b2", "b3");

    assertThat(pollAll()).containsExactly("a1", "a2", "b1", "b2", "c1", "a3", "a4", "b3", "a5");
  }

  @Test
  void discardedElementsDoNotEndTurn() {
    addElements("a1", "a2", "a3", "a4", "a5", "b1");

    assertThat(List.of(queue.discardNext(), queue.discardNext())).containsExactly("a1", "a2");

    assertThat(pollAll()).containsExactly("a3", "a4", "b1", "a5");
  }

  @Test
  void removesTenantWithItsLastElement() {
    addElements("a1", "b1", "b2");

    queue.removeIf(element -> element.endsWith("1"));
    addElements("a2");

    assertThat(pollAll()).containsExactly("b2", "a2");
    assertThat(queue.getTenantCount()).isZero();
  }

  @Test
  void smallTenantDoesNotCompeteWithWholeBacklogOfLargeOne() {
    addElements("a1", "b1", "b2", "b3", "b4", "b5");

    assertThat(queue.estimateCompetingSize()).isEqualTo(2);
    assertThat(queue.findLargeTenants(/* minSize= */ 3)).containsExactly((int) 'b');
  }

  private void addElements(String... elements) {
    Stream.of(elements).forEach(element -> queue.add(element.charAt(0), element));
  }

  private List<String> pollAll() {
    return Stream.generate(queue::poll).limit(queue.getSize()).toList();
  }
}
