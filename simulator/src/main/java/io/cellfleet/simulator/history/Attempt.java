package io.cellfleet.simulator.history;

/**
 * One delivery of an operation to a node.
 *
 * @param id unique within a simulation
 * @param priorVersion the cell's highest version in any reply before this attempt started
 * @param priorGeneration the cell's highest generation in any reply before this attempt started
 * @param isLate whether the reply to an earlier attempt may have expired
 */
public record Attempt(
    int id, Operation operation, long priorVersion, long priorGeneration, boolean isLate) {
  @Override
  public String toString() {
    return "attempt=" + id + " " + operation;
  }
}
