package io.cellfleet.core.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ApplicationStateTest {
  @Test
  void replacesKeysAndAlarmsButNoMessageState() {
    Table backup = addActivity(BTree.EMPTY, "old");
    Table current = addActivity(addActivity(BTree.EMPTY, "new"), "newer");

    Table restored = current.applyResult(restoreRun(current, extractRun(backup)));

    assertThat(restored.get(ByteString.copyFromUtf8("old"))).isNotNull();
    assertThat(restored.get(ByteString.copyFromUtf8("new"))).isNull();
    assertThat(Alarms.listDueAlarms(restored, Long.MAX_VALUE, 10))
        .extracting(Alarm::getName)
        .containsExactly("old");
    assertThat(listMessageEntries(restored)).hasSize(5).isEqualTo(listMessageEntries(current));
    assertThat(restoreRun(restored, extractRun(backup)).mutations()).isEmpty();
  }

  @Test
  void writesNoMoreThanBackupToCellThatHasGrown() {
    Table backup = addRows(BTree.EMPTY, 10);
    Table current = addRows(addActivity(BTree.EMPTY, "new"), 10_000);
    ByteString run = extractRun(backup);

    var result = (ExecutionResult.Returned) restoreRun(current, run);

    assertThat(result.mutations().size()).isEqualTo(11);
    // The rows, the key "new", and the two keys of its alarm.
    assertThat(result.body().toStringUtf8()).isEqualTo("9993");
    Table restored = current.applyResult(result);
    assertThat(extractRun(restored)).isEqualTo(run);
    assertThat(listMessageEntries(restored)).isEqualTo(listMessageEntries(current));
    assertThat(restoreRun(restored, run).mutations()).isEmpty();
    assertThat(ApplicationState.countDifferences(current, run))
        .isEqualTo(new ExecutionResult.Returned(result.body(), Map.of()));
  }

  @Test
  void writesOnlyDifferencesIfTheyAreSmallerThanBackup() {
    ByteString run = extractRun(addRows(addActivity(BTree.EMPTY, "old"), 1_000));
    Table current = addRows(addActivity(BTree.EMPTY, "new"), 1_002);

    ExecutionResult result = restoreRun(current, run);

    assertThat(result.mutations()).hasSize(8);
    assertThat(extractRun(current.applyResult(result))).isEqualTo(run);
  }

  @Test
  void rejectsReservedKeysAndMalformedRuns() {
    Table data = addActivity(BTree.EMPTY, "old");
    ByteString run = extractRun(data);

    assertThat(
            List.of(
                data.toRun(),
                run.concat(run),
                run.substring(0, run.size() - 1),
                ByteString.copyFromUtf8("{}")))
        .allSatisfy(invalid ->
            assertThat(restoreRun(data, invalid)).isInstanceOf(ExecutionResult.Failed.class));
  }

  private static List<Map.Entry<ByteString, ByteString>> listMessageEntries(Table data) {
    return Streams.stream(data.scanFrom(ByteString.EMPTY))
        .filter(entry -> entry.getKey().byteAt(0) <= SystemKeys.RECEIPT_PREFIX.byteAt(0))
        .toList();
  }

  private static ByteString extractRun(Table data) {
    return ApplicationState.extractRun(new CellState(1, data, BTree.EMPTY, 0));
  }

  private static ExecutionResult restoreRun(Table data, ByteString run) {
    return ApplicationState.computeReplacement(data, run);
  }

  private static Table addRows(Table data, int rowCount) {
    Map<ByteString, Optional<ByteString>> rows = new HashMap<>();
    for (int index = 0; index < rowCount; index++) {
      rows.put(ByteString.copyFromUtf8("row" + index), Optional.of(ByteString.copyFromUtf8("1")));
    }
    return data.applyResult(new ExecutionResult.Returned(ByteString.EMPTY, rows));
  }

  private static Table addActivity(Table data, String name) {
    var transaction = new Transaction(data);
    transaction.allowWrites();
    transaction.writeKey(ByteString.copyFromUtf8(name), ByteString.copyFromUtf8("1"));
    Alarms.setAlarm(transaction, Alarm.newBuilder().setName(name).build());
    Outbox.addMessage(transaction, OutboxEntry.newBuilder().setId(name));
    Inbox.addReceipt(transaction, name);
    return data.applyResult(
        new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations()));
  }
}
