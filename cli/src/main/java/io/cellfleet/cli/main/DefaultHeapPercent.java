package io.cellfleet.cli.main;

import io.cellfleet.executor.MachineMemory;

/**
 * Prints a node's default {@code -XX:MaxRAMPercentage}. The launcher runs it in a JVM of its own,
 * because no JVM option leaves a number of bytes outside the heap.
 */
public final class DefaultHeapPercent {
  private DefaultHeapPercent() {}

  public static void main(String[] arguments) {
    // Rounding down keeps the heap within the computed size.
    System.out.println(Math.floor(MachineMemory.read().computeDefaultHeapPercent() * 100) / 100);
  }
}
