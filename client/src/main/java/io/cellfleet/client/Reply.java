package io.cellfleet.client;

/**
 * The result of a command or query.
 *
 * @param version the number of writes to the cell, this one included. Alarms, messages and their
 *     bookkeeping count too.
 * @param generation the ownership generation that served the request
 * @param owner the node id of the cell's owner
 * @param replayed whether an earlier attempt with the idempotency key produced the result. {@code
 *     generation} and {@code owner} are then those of the replay.
 */
public record Reply<T>(T value, long version, long generation, String owner, boolean replayed) {}
