package io.cellfleet.simulator.environment;

/** One machine. Its processes share its clock and its faults. */
public record Host(String name, HostClock clock, FaultScope faults) {}
