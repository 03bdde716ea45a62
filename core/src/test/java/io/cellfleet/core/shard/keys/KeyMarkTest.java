package io.cellfleet.core.shard.keys;

import static io.cellfleet.core.testing.TestFleet.buildCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.OwnershipRecord;
import io.cellfleet.core.proto.SplitState;
import io.cellfleet.core.proto.VersionMark;
import io.cellfleet.core.storage.bucket.Frames;
import io.cellfleet.core.testing.TestFleet;
import io.cellfleet.core.testing.TestFleet.TestNode;
import java.util.EnumSet;
import java.util.NavigableMap;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A record's version mark is the only other copy of its inline key entries. */
class KeyMarkTest {
  private final TestFleet fleet = new TestFleet();
  private final NavigableMap<String, ByteString> objects = fleet.environment.store.objects;
  private final Set<SplitState> checkedStates = EnumSet.noneOf(SplitState.class);

  @Test
  void copiesInlineEntriesAfterCheckpointsSplitsAndMoves() {
    TestNode first = fleet.startNode("first");
    for (int index = 0; index < 20; index++) {
      assertThat(
              first.sendRequest(buildCommand("cell" + index).setIdempotencyKey("key")).hasReply())
          .isTrue();
    }
    assertMarksAfterCheckpoints();
    fleet.startNode("second");
    assertMarksAfterCheckpoints();
    first.kill();
    assertMarksAfterCheckpoints();

    assertThat(checkedStates).contains(SplitState.LEAF, SplitState.NEW_LEAF);
  }

  private void assertMarksAfterCheckpoints() {
    fleet.runSeconds(90);
    objects
        .subMap("shards/", "shards0")
        .forEach((key, frame) -> {
          OwnershipRecord record = Frames.decode(key, frame, OwnershipRecord.parser());
          if (!record.getKeys().getInlineEntries().isEmpty()) {
            checkedStates.add(record.getSplitState());
            String markKey = "versions/" + key;
            assertThat(objects).containsKey(markKey);
            assertThat(
                    Frames.decode(
                            markKey,
                            objects.getOrDefault(markKey, ByteString.EMPTY),
                            VersionMark.parser())
                        .getInlineKeyEntries())
                .isEqualTo(record.getKeys().getInlineEntries());
          }
        });
  }
}
