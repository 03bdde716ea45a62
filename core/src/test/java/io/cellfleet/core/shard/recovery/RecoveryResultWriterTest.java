package io.cellfleet.core.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import io.cellfleet.core.proto.CellChange;
import io.cellfleet.core.proto.Layer;
import io.cellfleet.core.proto.LogRecord;
import io.cellfleet.core.proto.RecordBlock;
import io.cellfleet.core.storage.bucket.CorruptObjectException;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.storage.bucket.Priority;
import io.cellfleet.core.storage.layer.LayerStore;
import io.cellfleet.core.storage.layer.LogRecords;
import io.cellfleet.core.testing.TestEnvironment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecoveryResultWriterTest {
  private static final LogRecord RECORD =
      LogRecords.wrapChange(CellChange.newBuilder().setHash(5).build());

  private final TestEnvironment environment = new TestEnvironment(1);
  private final LayerStore layers =
      new LayerStore(environment.scope, environment.createBucket(), 1_000);
  private final LogRecord reference =
      LogRecord.newBuilder()
          .setReference(
              environment.loop.awaitResult(
                  layers.writeUnindexed("records/a/large", List.of(RECORD), Priority.RESTORE)))
          .build();

  @Test
  void copiesLargeChangeForOlderRevision() {
    assertThat(decodeAsOlderRevision(writeResult(true, 1_000))).containsExactly(RECORD);
  }

  @ParameterizedTest
  @CsvSource({"false, 1000", "true, 1"})
  void keepsReferenceInBlockThatOlderRevisionRejects(
      boolean hasOlderRevision, long maxCopiedBytes) {
    Layer result = writeResult(hasOlderRevision, maxCopiedBytes);

    assertThat(
            environment.loop.awaitResult(
                layers.readRange(result, Range.closedOpen(5L, 6L), Priority.RECOVERY)))
        .containsExactly(reference);
    assertThatThrownBy(() -> decodeAsOlderRevision(result))
        .isInstanceOf(CorruptObjectException.class);
  }

  @Test
  @ExpectedToFail(withExceptions = CorruptObjectException.class)
  void olderRevisionReadsResultWhoseLargeChangesExceedMemory() {
    assertThat(decodeAsOlderRevision(writeResult(true, 1))).containsExactly(RECORD);
  }

  private Layer writeResult(boolean hasOlderRevision, long maxCopiedBytes) {
    var writer =
        new RecoveryResultWriter(environment.scope, layers, maxCopiedBytes, () -> hasOlderRevision);
    return environment.loop.awaitResult(writer.writeRecords("a", List.of(reference)));
  }

  private List<LogRecord> decodeAsOlderRevision(Layer result) {
    return Frames.decode(
            result.getKey(), environment.store.objects.get(result.getKey()), RecordBlock.parser())
        .getRecordsList();
  }
}
