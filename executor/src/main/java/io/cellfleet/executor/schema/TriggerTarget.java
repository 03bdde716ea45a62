package io.cellfleet.executor.schema;

/**
 * A method that cell code names as the target of an alarm, message or call, by its Java names.
 *
 * @param callee whether the reference has the type that {@code callCell} takes
 */
public record TriggerTarget(String cellClassName, String methodName, boolean callee) {}
