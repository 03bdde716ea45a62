package io.cellfleet.executor;

/** Stands for the argument of a method without parameters, and the result of a void method. */
public record Empty() {}
