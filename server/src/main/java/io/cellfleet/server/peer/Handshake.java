package io.cellfleet.server.peer;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.PeerAddress;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;

/**
 * The inputs of one connection's mutual challenge-response authentication.
 *
 * <p>A proof is an HMAC-SHA256, keyed with the target's secret, of the prover's role, both nonces,
 * the hash of the target's TLS certificate and the target incarnation. It is therefore valid on one
 * connection and in one direction. An intermediary that terminates TLS must present another
 * certificate, so the caller rejects the target's proof and never sends its own (the {@code
 * tls-server-end-point} binding of RFC 5929).
 */
record Handshake(
    PeerAddress target,
    ByteString targetCertificate,
    ByteString callerNonce,
    ByteString targetNonce) {
  static final int NONCE_BYTES = 16;

  private static final SecureRandom RANDOM = new SecureRandom();

  /** The names are part of the protocol. */
  enum Role {
    CALLER,
    TARGET
  }

  static ByteString createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  /** Returns the nonce at the start of a {@code HELLO} or {@code CHALLENGE}. */
  static ByteString readNonce(Frame frame) {
    if (frame.payload().size() < NONCE_BYTES) {
      throw new CorruptedFrameException(
          "%s has length=%d, expected at least %d"
              .formatted(frame.type(), frame.payload().size(), NONCE_BYTES));
    }
    return frame.payload().substring(0, NONCE_BYTES);
  }

  ByteString computeProof(Role prover) {
    return ByteString.copyFrom(
        Hashing.hmacSha256(target.secret().toByteArray())
            .newHasher()
            .putString(prover.name(), StandardCharsets.UTF_8)
            .putBytes(callerNonce.toByteArray())
            .putBytes(targetNonce.toByteArray())
            .putBytes(Hashing.sha256().hashBytes(targetCertificate.toByteArray()).asBytes())
            .putString(target.incarnation(), StandardCharsets.UTF_8)
            .hash()
            .asBytes());
  }

  void verifyProof(Role prover, ByteString proof) {
    if (!MessageDigest.isEqual(computeProof(prover).toByteArray(), proof.toByteArray())) {
      throw new CorruptedFrameException(
          "Authentication failed: the proof of role=%s does not match the secret of %s"
              .formatted(prover, target));
    }
  }
}
