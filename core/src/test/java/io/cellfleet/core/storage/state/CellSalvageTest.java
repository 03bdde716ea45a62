package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.OutboxEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CellSalvageTest {
  private static final CellId CELL = new CellId(7, "type", "id");
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final long FLOOR = VersionFloor.getFloor(VersionFloor.getNextFloorGeneration(1));

  private final CellSalvage salvage = new CellSalvage(CELL);

  @Test
  void reportsNoLossIfChangeAfterGapContinuesAtEarlierVersion() {
    salvage.addChange(buildWrite(0, 2));
    salvage.addGap();
    salvage.addChange(buildWrite(2, 3));

    assertThat(salvage.buildResult(FLOOR).loss()).isEmpty();
    assertState(3, "3");
  }

  @Test
  void reusesNoVersionAndNoSequenceNumberAfterPossibleLoss() {
    salvage.addChange(buildWrite(0, 2));
    salvage.addChange(buildChange(2, 3, SystemKeys.OUTBOX_SEQUENCE, SystemKeys.encodeLong(5)));
    salvage.addGap();

    assertThat(salvage.buildResult(FLOOR).loss()).contains(createLoss(3, /* certain= */ false));
    assertState(FLOOR, "2");
    assertThat(buildState().data().get(SystemKeys.OUTBOX_SEQUENCE))
        .isEqualTo(SystemKeys.encodeLong(FLOOR));
  }

  @Test
  void discardsChangesThatFollowLostOne() {
    salvage.addChange(buildWrite(0, 2));
    salvage.addGap();
    salvage.addChange(buildWrite(4, 5));
    salvage.addChange(buildWrite(5, 6));

    assertThat(salvage.buildResult(FLOOR).loss()).contains(createLoss(2, /* certain= */ true));
    assertState(FLOOR, "2");
  }

  @Test
  void keepsDeletionThatFollowsLostChange() {
    salvage.addChange(buildWrite(0, 2));
    salvage.addGap();
    salvage.addChange(buildChange(4, 5, SystemKeys.RANGE_TOMBSTONE, ByteString.EMPTY));

    assertThat(salvage.buildResult(FLOOR).loss()).contains(createLoss(5, /* certain= */ true));
    assertThat(buildState().data().get(KEY)).isNull();
  }

  @Test
  void reachesLatestVersionThroughOverlappingChangesInAnyOrder() {
    Stream.of(List.of(7, 8), List.of(0, 2), List.of(3, 7), List.of(0, 5), List.of(2, 3))
        .map(versions -> buildWrite(versions.getFirst(), versions.getLast()))
        .sorted(CellSalvage.REPLAY_ORDER)
        .forEach(salvage::addChange);

    assertThat(salvage.buildResult(FLOOR).loss()).isEmpty();
    assertState(8, "8");
  }

  @Test
  void replacesDumpedStateByLaterWholeState() {
    salvage.addChange(buildWrite(0, 2));
    salvage.addChange(buildChange(0, 5, KEY.concat(KEY), ByteString.EMPTY));

    assertThat(buildState().version()).isEqualTo(5);
    assertThat(buildState().data().get(KEY)).isNull();
  }

  @Test
  void sendsNoMessageAgainThatDiscardedChangeHasMarkedAsDelivered() {
    OutboxEntry sent = OutboxEntry.newBuilder().setSequence(1).build();
    OutboxEntry delivered = sent.toBuilder().setDelivered(true).build();
    salvage.addChange(buildChange(0, 1, Outbox.getKey(sent), sent.toByteString()));
    salvage.addGap();
    salvage.addChange(buildChange(2, 3, Outbox.getKey(sent), delivered.toByteString()));

    assertThat(Outbox.streamEntries(buildState().data())).containsExactly(delivered);
  }

  private void assertState(long version, String value) {
    assertThat(buildState().version()).isEqualTo(version);
    assertThat(buildState().data().get(KEY)).isEqualTo(ByteString.copyFromUtf8(value));
  }

  private CellState buildState() {
    return CellState.EMPTY.applyChange(salvage.buildResult(FLOOR).change().orElseThrow());
  }

  private static CellSalvage.Loss createLoss(long retainedVersion, boolean certain) {
    return new CellSalvage.Loss(CELL, retainedVersion, certain, /* pendingWork= */ false);
  }

  private static CellChange buildWrite(long previousVersion, long version) {
    return buildChange(
        previousVersion, version, KEY, ByteString.copyFromUtf8(Long.toString(version)));
  }

  private static CellChange buildChange(
      long previousVersion, long version, ByteString key, ByteString value) {
    return CellChange.newBuilder()
        .setType(CELL.type())
        .setId(CELL.id())
        .setHash(CELL.hash())
        .setPreviousVersion(previousVersion)
        .setVersion(version)
        .setData(ByteString.copyFrom(SortedRun.encode(Map.of(key, Optional.of(value)))))
        .build();
  }
}
