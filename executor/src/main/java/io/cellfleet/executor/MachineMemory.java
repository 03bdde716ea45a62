package io.cellfleet.executor;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.OptionalLong;

/**
 * The memory of the machine or container, which holds the heap and all that a node needs outside
 * it. {@code journal/memory-plan.md} has the measurements behind the constants.
 */
public record MachineMemory(long totalBytes, int coreCount) {
  /** Classes, compiled code, the collector's tables, and the main threads. */
  private static final long BASE_BYTES = 168L << 20;

  /** Compiler, collector and I/O threads, whose memory grows up to {@link #MAX_COUNTED_CORES}. */
  private static final long BYTES_PER_CORE = 6L << 20;

  private static final int MAX_COUNTED_CORES = 12;

  /** Netty sizes its arenas of network buffers at up to a sixth of the heap. */
  private static final int HEAP_BYTES_PER_NETWORK_BYTE = 6;

  private static final long MAX_NETWORK_BYTES = 512L << 20;

  /** The fixed minimums of the memory plan's shares need this much. */
  private static final long MIN_HEAP_BYTES = 128L << 20;

  /** The JVM rounds the heap's size up to a multiple of this, or of a divisor of it. */
  private static final long HEAP_ALIGNMENT_BYTES = 8L << 20;

  private static final double MAX_DEFAULT_HEAP_PERCENT = 70;

  /** Reads the limits that the JVM also uses: the container's, unless {@code -XX:MaxRAM} is set. */
  public static MachineMemory read() {
    long totalBytes =
        findConfiguredBytes()
            .orElseGet(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    ::getTotalMemorySize);
    return new MachineMemory(totalBytes, Runtime.getRuntime().availableProcessors());
  }

  private static OptionalLong findConfiguredBytes() {
    if (ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .noneMatch(argument -> argument.startsWith("-XX:MaxRAM="))) {
      return OptionalLong.empty();
    }
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return OptionalLong.of(Long.parseLong(diagnostics.getVMOption("MaxRAM").getValue()));
  }

  /** Returns the default of {@code -XX:MaxRAMPercentage}. */
  public double computeDefaultHeapPercent() {
    return Math.min(
        MAX_DEFAULT_HEAP_PERCENT,
        100.0 * Math.max(MIN_HEAP_BYTES, computeMaxHeapBytes()) / totalBytes);
  }

  /** Throws an {@link IllegalArgumentException} that names the sizes if the heap does not fit. */
  void checkHeap(long heapBytes) {
    long outsideBytes = estimateOutsideBytes(heapBytes);
    if (heapBytes + outsideBytes <= totalBytes) {
      return;
    }
    long maxHeapBytes = computeMaxHeapBytes();
    String remedy =
        maxHeapBytes >= MIN_HEAP_BYTES
            ? "add memory, or set -Xmx%dm or less in JAVA_OPTS".formatted(maxHeapBytes >> 20)
            : "a node needs at least %d MiB of memory"
                .formatted(
                    Math.ceilDiv(MIN_HEAP_BYTES + estimateOutsideBytes(MIN_HEAP_BYTES), 1 << 20));
    throw new IllegalArgumentException(
        "The heap of %d MiB and the %d MiB that a node needs outside it exceed the %d MiB of memory of this machine or container; %s"
            .formatted(
                heapBytes >> 20, Math.ceilDiv(outsideBytes, 1 << 20), totalBytes >> 20, remedy));
  }

  private long estimateOutsideBytes(long heapBytes) {
    return getFixedBytes() + Math.min(heapBytes / HEAP_BYTES_PER_NETWORK_BYTE, MAX_NETWORK_BYTES);
  }

  /** Inverts {@link #estimateOutsideBytes}. */
  private long computeMaxHeapBytes() {
    long availableBytes = totalBytes - getFixedBytes();
    long networkBytes = Math.ceilDiv(availableBytes, HEAP_BYTES_PER_NETWORK_BYTE + 1);
    long heapBytes = availableBytes - Math.min(networkBytes, MAX_NETWORK_BYTES);
    return heapBytes / HEAP_ALIGNMENT_BYTES * HEAP_ALIGNMENT_BYTES;
  }

  private long getFixedBytes() {
    return BASE_BYTES + BYTES_PER_CORE * Math.min(coreCount, MAX_COUNTED_CORES);
  }
}
