package io.cellfleet.core.cluster.membership;

import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerTransport;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@link PeerTransport#call}, without the target.
 *
 * @param heartbeat whether the peer answers {@code request} without waiting for anything
 */
record PeerCall(
    PeerTransport.Channel channel,
    ByteString request,
    Duration timeout,
    @Nullable ByteString overloadResponse,
    boolean heartbeat) {}
