package io.cellfleet.client;

import io.cellfleet.client.Outcome.Failure;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An attempt that has yet to be sent.
 *
 * @param isDiscovered whether {@code endpoint} comes from a route table instead of from the caller
 * @param withdrawalCheck is called just before the write, and returns why it must not take place
 */
record Transmission(
    InetSocketAddress endpoint,
    boolean isDiscovered,
    CellRequest request,
    Map<String, String> headers,
    Supplier<Optional<Failure>> withdrawalCheck) {}
