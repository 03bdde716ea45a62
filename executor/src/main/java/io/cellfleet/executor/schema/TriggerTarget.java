package io.cellfleet.executor.schema;

/** A method that cell code names as the target of an alarm or message, by its Java names. */
public record TriggerTarget(String cellClassName, String methodName) {}
