package io.cellfleet.core.storage.keyfile;

import com.google.common.hash.Hashing;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.IdempotencyRecords;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * What a shard remembers of a client's command after its reply has expired.
 *
 * <p>Entries outlive the erasure of a deleted cell. The fingerprint is therefore masked with secret
 * bits that derive from the idempotency key, so without that key it confirms no guessed argument.
 *
 * @param dateSeconds when the outcome was recorded
 * @param fingerprint 31 bits that tell a repeat from another use of the key
 * @param applied whether the command succeeded, instead of being rejected or failing
 */
public record KeyEntry(SortKey key, long dateSeconds, int fingerprint, boolean applied) {
  public static KeyEntry create(
      CellId cell, CellRequest command, long dateSeconds, boolean applied) {
    String name = cell.type() + '\0' + cell.id() + '\0' + command.getIdempotencyKey();
    ByteBuffer digest =
        ByteBuffer.wrap(Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asBytes());
    SortKey key = SortKey.create(cell.hash(), digest.getInt(), digest.getLong());
    int fingerprint = (int) IdempotencyRecords.computeFingerprint(command) ^ digest.getInt();
    return new KeyEntry(key, dateSeconds, fingerprint >>> 1, applied);
  }
}
