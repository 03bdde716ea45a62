package io.cellfleet.simulator.invariant;

import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.ErrorKind;
import io.cellfleet.simulator.environment.NodeProcess;
import io.cellfleet.simulator.fault.ObjectCorruption;
import io.cellfleet.simulator.fleet.FleetInvariant;
import io.cellfleet.simulator.history.Attempt;
import io.cellfleet.simulator.history.InvariantViolation;
import java.util.List;

/** {@code DATA_CORRUPT} occurs only after an object was damaged, and it names that object. */
public final class AccurateCorruptionErrors implements FleetInvariant {
  private final ObjectCorruption corruption;

  public AccurateCorruptionErrors(ObjectCorruption corruption) {
    this.corruption = corruption;
  }

  @Override
  public void checkResponse(NodeProcess process, Attempt attempt, CellResponse response) {
    if (response.getError().getKind() != ErrorKind.DATA_CORRUPT) {
      return;
    }
    String detail = response.getError().getDetail();
    List<String> keys = corruption.getDamagedKeys();
    if (keys.isEmpty()) {
      throw new InvariantViolation(
          getClass(), "DATA_CORRUPT without corruption", attempt + " detail=" + detail);
    }
    if (keys.stream().noneMatch(detail::contains)) {
      throw new InvariantViolation(
          getClass(),
          "DATA_CORRUPT does not name the damaged object",
          "%s damagedKeys=%s detail=%s".formatted(attempt, keys, detail));
    }
  }
}
