package io.cellfleet.core.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityWeightTest {
  @ParameterizedTest
  @CsvSource({"-5,false,1", "19,false,1", "20,false,0", "50,false,0", "600,true,1"})
  void ordersRoleCandidateAgainstFullWeight(long ageSeconds, boolean slow, int expectedSign) {
    int order =
        CapacityWeight.compareForRoles(Double::doubleValue)
            .compare(CapacityWeight.computeWeight(ageSeconds, slow), 1.0);
    assertThat(Integer.signum(order)).isEqualTo(expectedSign);
  }
}
