package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.StoredReply;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.testing.TestEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IdempotencyRecordsTest {
  private static final CellId CELL = new CellId(7, "cart", "a");
  private static final long START_DATE_SECONDS = 1_800_000_000;
  private static final int MAX_EXPIRY_DELAY_SECONDS = 30;

  @Property(seed = "1", tries = 100)
  void findsEveryReplyUntilItExpiresInMemoryOrInMerge(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    long[] dates =
        random
            .longs(random.nextInt(1, 300), START_DATE_SECONDS, START_DATE_SECONDS + 400)
            .toArray();
    long horizon = START_DATE_SECONDS + random.nextInt(450);
    List<CellChange> changes = new ArrayList<>();
    CellState state = CellState.EMPTY;
    for (int index = 0; index < dates.length; index++) {
      CellRequest command = buildCommand(index);
      changes.add(
          state.createChange(CELL, command, TestEnvironment.storeArgument(command), dates[index]));
      state = state.applyChange(changes.getLast());
    }

    CellState expired = state.expireReplies(horizon);

    assertThat(CellChanges.mergeByCell(changes, horizon)).containsExactly(expired.toChange(CELL));
    assertThat(IdempotencyRecords.findReply(expired, buildCommand(dates.length))).isEmpty();
    for (int index = 0; index < dates.length; index++) {
      Optional<StoredReply> reply = IdempotencyRecords.findReply(expired, buildCommand(index));
      if (dates[index] >= horizon) {
        assertThat(reply.map(StoredReply::getVersion)).contains(index + 1L);
        assertThat(reply.map(StoredReply::getBody)).contains(buildCommand(index).getArgument());
      } else if (dates[index] < horizon - MAX_EXPIRY_DELAY_SECONDS) {
        assertThat(reply).isEmpty();
      }
    }
  }

  @Property(seed = "1", tries = 100)
  void keepsVersionAndReplyOfCommandsWithoutWriteInAnyMerge(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    List<CellChange> changes = new ArrayList<>();
    CellState state = CellState.EMPTY;
    long writeCount = 0;
    for (int index = 0; index < 12; index++) {
      CellRequest command = buildCommand(index);
      ExecutionResult.Answered result =
          switch (random.nextInt(3)) {
            case 0 -> TestEnvironment.storeArgument(command);
            case 1 -> new ExecutionResult.Returned(command.getArgument(), Map.of());
            default -> new ExecutionResult.Rejected(command.getArgument());
          };
      writeCount += result.mutations().isEmpty() ? 0 : 1;
      changes.add(state.createChange(CELL, command, result, START_DATE_SECONDS + 10L * index));
      state = state.applyChange(changes.getLast());

      StoredReply reply = IdempotencyRecords.findReply(state, command).orElseThrow();
      assertThat(reply.getVersion()).isEqualTo(writeCount).isEqualTo(state.version());
      assertThat(reply.getRejected()).isEqualTo(result instanceof ExecutionResult.Rejected);
    }

    List<CellChange> layers =
        Lists.partition(changes, random.nextInt(1, 6)).stream()
            .flatMap(layer -> CellChanges.mergeByCell(layer, 0).stream())
            .toList();

    assertThat(CellChanges.mergeByCell(layers, 0)).containsExactly(state.toChange(CELL));
  }

  @Example
  void omitsUnwrittenCellOnceItsRecordsHaveExpired() {
    List<CellChange> changes = List.of(createRejection());

    assertThat(CellChanges.mergeByCell(changes, START_DATE_SECONDS)).isEqualTo(changes);
    assertThat(CellChanges.mergeByCell(changes, START_DATE_SECONDS + MAX_EXPIRY_DELAY_SECONDS))
        .isEmpty();
  }

  @Example
  void storesRejectionUnderAnotherKeyThanSuccess() {
    CellRequest command = buildCommand(0);
    CellChange success =
        CellState.EMPTY.createChange(
            CELL, command, TestEnvironment.storeArgument(command), START_DATE_SECONDS);
    ByteString successKey = SortedRun.openCursor(success.getReplies()).getEntry().getKey();

    assertThat(CellState.EMPTY.applyChange(createRejection()).replies().get(successKey)).isNull();
  }

  @Example
  void findsWriteOfOwnerThatIgnoredRejection() {
    CellRequest command = buildCommand(0);
    CellState state = CellState.EMPTY.applyChange(createRejection());
    for (int offsetSeconds : new int[] {0, 60}) {
      CellChange write =
          state.createChange(
              CELL,
              command,
              TestEnvironment.storeArgument(command),
              START_DATE_SECONDS + offsetSeconds);

      assertThat(
              IdempotencyRecords.findReply(state.applyChange(write), command)
                  .map(StoredReply::getVersion))
          .contains(1L);
    }
  }

  @Example
  void deletionNamesEveryFutureEpochOfItsCell() {
    CellState state = CellState.EMPTY;
    for (int offsetSeconds : new int[] {-60, 300, 301, 3_600}) {
      CellRequest command = buildCommand(offsetSeconds);
      state =
          state.applyChange(
              state.createChange(
                  CELL,
                  command,
                  TestEnvironment.storeArgument(command),
                  START_DATE_SECONDS + offsetSeconds));
    }
    var result =
        new ExecutionResult.Returned(
            ByteString.EMPTY, Map.of(SystemKeys.RANGE_TOMBSTONE, Optional.empty()));

    CellChange deletion = state.createChange(CELL, buildCommand(0), result, START_DATE_SECONDS);

    assertThat(
            IdempotencyRecords.streamDatesSeconds(deletion).map(date -> date - START_DATE_SECONDS))
        .containsExactly(0L, 300L, 3_600L);
  }

  private static CellChange createRejection() {
    return CellState.EMPTY.createChange(
        CELL, buildCommand(0), new ExecutionResult.Rejected(ByteString.EMPTY), START_DATE_SECONDS);
  }

  private static CellRequest buildCommand(int index) {
    return CellRequest.newBuilder()
        .setIdempotencyKey("key" + index)
        .setArgument(ByteString.copyFromUtf8("argument" + index))
        .build();
  }
}
