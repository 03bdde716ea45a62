package io.cellfleet.cli.repair;

import static io.cellfleet.cli.repair.RepairBucket.PRIORITY;

import com.google.protobuf.ByteString;
import io.cellfleet.core.base.config.Tuning;
import io.cellfleet.core.proto.KeyBlock;
import io.cellfleet.core.proto.LayerFile;
import io.cellfleet.core.proto.LayerRun;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.StoredKeys;
import io.cellfleet.core.storage.bucket.FrameScanner;
import io.cellfleet.core.storage.keyfile.KeyFileFormat;
import io.cellfleet.core.storage.keyfile.KeyFileStore;
import io.cellfleet.core.storage.keyfile.KeyRetention;
import io.cellfleet.core.storage.ownership.ShardId;
import io.cellfleet.core.storage.settings.SettingsStore;
import java.util.List;
import java.util.stream.Stream;

/** Gives a rewritten ownership record the idempotency keys that remain. Not thread-safe. */
final class KeySalvage {
  private final RepairBucket store;
  private final LostObjects lost;
  private final KeyFileStore files;

  KeySalvage(RepairBucket store, LostObjects lost) {
    this.store = store;
    this.lost = lost;
    this.files = new KeyFileStore(store.scope(), store.bucket(), Tuning.DEFAULT.blockBytes());
  }

  static Stream<LayerFile> streamFiles(OwnershipRecord record) {
    return record.getKeys().getRunsList().stream().flatMap(run -> run.getFilesList().stream());
  }

  /** Returns the key files of {@code record} that are accepted and damaged. */
  List<String> listLostFiles(OwnershipRecord record) {
    return streamFiles(record)
        .filter(file -> lost.isAccepted(file.getKey()))
        .filter(file ->
            lost.readUnlessLost(() -> store.await(() -> files.readVerifiedFile(file, PRIORITY)))
                .isEmpty())
        .map(LayerFile::getKey)
        .toList();
  }

  /**
   * Replaces the files {@code lostKeys} of {@code record} by the entries of their intact blocks.
   */
  void replaceFiles(OwnershipRecord.Builder record, List<String> lostKeys) {
    if (lostKeys.isEmpty()) {
      return;
    }
    StoredKeys.Builder keys = record.getKeys().toBuilder().clearRuns();
    for (LayerRun run : record.getKeys().getRunsList()) {
      List<LayerFile> intact =
          run.getFilesList().stream().filter(file -> !lostKeys.contains(file.getKey())).toList();
      if (!intact.isEmpty()) {
        keys.addRuns(run.toBuilder().clearFiles().addAllFiles(intact));
      }
    }
    record.setKeys(keys);
    lostKeys.forEach(key -> addFile(record, key));
  }

  /**
   * Only the lost record listed its key files, so this reads those of the whole fleet, oldest
   * first.
   */
  void addAllFiles(OwnershipRecord.Builder record) {
    store
        .await(() -> store.bucket().listKeys(KeyFileFormat.PREFIX, "", PRIORITY))
        .forEach(key -> addFile(record, key));
  }

  /** Adds those of the encoded {@code entries} that belong to the shard of {@code record}. */
  void addEntries(OwnershipRecord.Builder record, ByteString entries) {
    var shard = new ShardId(record.getShard());
    ByteString selected = KeyFileStore.selectEntries(entries, shard);
    if (selected.isEmpty()) {
      return;
    }
    var retention =
        new KeyRetention(SettingsStore.getKeyRetention(store.readSettings()).toSeconds(), 0);
    record.setKeys(
        store
            .await(() ->
                files.addEntries(
                    record.getKeys(),
                    selected,
                    shard,
                    retention,
                    files.getMaxTransferEntryCount(),
                    PRIORITY))
            .keys());
  }

  /** The file's last frame is its index, which would also parse as a block. */
  private void addFile(OwnershipRecord.Builder record, String key) {
    ByteString body = store.readBody(key);
    addEntries(
        record,
        ByteString.copyFrom(
            FrameScanner.streamFrames(key, body, KeyBlock.parser())
                .filter(frame -> frame.endOffset() < body.size())
                .map(frame -> frame.message().getEntries())
                .toList()));
  }
}
