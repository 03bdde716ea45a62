package io.cellfleet.api;

/**
 * Stands for the outcome {@code O} of a call, a task or a gather. It is valid until the method that
 * created it ends, and can be passed once to {@link CellContext#gatherOutcomes}, {@link
 * CellContext#setHandler} or {@link CellContext#deferReply}. The outcome of an unused future is
 * discarded.
 */
public interface DurableFuture<O> {}
