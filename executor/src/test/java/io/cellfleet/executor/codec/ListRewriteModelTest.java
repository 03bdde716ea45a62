package io.cellfleet.executor.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.api.ElementKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * An old version applies random edits to a list. The model applies them with the new version's
 * class, which copies the newer field. The write must equal the model's or be refused.
 */
class ListRewriteModelTest {
  record OldLine(@ElementKey int key, int quantity) {}

  record OldLines(List<OldLine> lines) {}

  record NewLine(@ElementKey int key, int quantity, Optional<String> buyer) {}

  record NewLines(List<NewLine> lines) {}

  /** The edits that create no instance come first. */
  enum Edit {
    REMOVE,
    SWAP,
    DUPLICATE,
    READ_AGAIN,
    STORE,
    UPDATE,
    CHANGE_KEY,
    INSERT
  }

  private static final int INSTANCE_EDIT_COUNT = 5;
  private static final int RUN_COUNT = 20_000;
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final ValueCodec<OldLines> OLD_CODEC = ValueCodec.forState(OldLines.class);
  private static final ValueCodec<NewLines> NEW_CODEC = ValueCodec.forState(NewLines.class);

  @Test
  void storesTheFieldsOfTheModelOrRefuses() {
    int acceptedCount = 0;
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      acceptedCount += runCommand(seed, Edit.values().length) ? 1 : 0;
    }

    assertThat(acceptedCount).isBetween(RUN_COUNT / 2, RUN_COUNT - 1);
  }

  @Test
  void acceptsEveryRearrangementOfInstances() {
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      assertThat(runCommand(seed, INSTANCE_EDIT_COUNT)).as("seed=%d", seed).isTrue();
    }
  }

  /** Returns whether the command was accepted. It uses the first {@code editCount} edits. */
  private static boolean runCommand(int seed, int editCount) {
    var random = new Random(seed);
    List<NewLine> model = new ArrayList<>();
    for (int index = random.nextInt(1, 6); index > 0; index--) {
      Optional<String> buyer =
          Optional.of("b" + random.nextInt(4)).filter(_ -> random.nextInt(4) > 0);
      model.add(new NewLine(random.nextInt(3), random.nextInt(2), buyer));
    }
    ByteString json = NEW_CODEC.encodeValue(new NewLines(model), null);
    RecordSources.StateView state =
        RecordSources.forCommand()
            .createView(KEY, OldLines.class, StoredMembers.NONE.forState("cart", "lines", null));
    List<OldLine> lines = new ArrayList<>(OLD_CODEC.decodeState(KEY, json, "lines", state).lines());
    // A new element with the key of a removed one counts as its update, and so does a rebuilt
    // duplicate. The model would differ, so a command has only one of the two kinds of edits.
    boolean reusesKeys = random.nextBoolean();
    try {
      for (int step = 0; step < 4 && !lines.isEmpty(); step++) {
        int index = random.nextInt(lines.size());
        int otherIndex = random.nextInt(lines.size());
        NewLine line = model.get(index);
        Edit edit = Edit.values()[random.nextInt(editCount)];
        switch (edit) {
          case REMOVE -> {
            if (!reusesKeys) {
              lines.remove(index);
              model.remove(index);
            }
          }
          case SWAP -> {
            Collections.swap(lines, index, otherIndex);
            Collections.swap(model, index, otherIndex);
          }
          case DUPLICATE -> {
            if (editCount == INSTANCE_EDIT_COUNT) {
              lines.add(otherIndex, lines.get(index));
              model.add(otherIndex, line);
            }
          }
          case READ_AGAIN -> {
            var _ = OLD_CODEC.decodeState(KEY, json, "lines", state);
          }
          case STORE -> json = OLD_CODEC.encodeState(KEY, new OldLines(lines), json, state);
          case UPDATE, CHANGE_KEY -> {
            int key = edit == Edit.UPDATE || reusesKeys ? line.key() : 10 + step;
            int quantity = random.nextInt(2);
            lines.set(index, new OldLine(key, quantity));
            model.set(index, new NewLine(key, quantity, line.buyer()));
          }
          case INSERT -> {
            int key = reusesKeys ? random.nextInt(3) : 10 + step;
            lines.add(index, new OldLine(key, 0));
            model.add(index, new NewLine(key, 0, Optional.empty()));
          }
        }
      }
      json = OLD_CODEC.encodeState(KEY, new OldLines(lines), json, state);
      state.getAmbiguityCheck().finishCommand((_, _) -> {});
    } catch (NewerStateException _) {
      return false;
    }
    assertThat(NEW_CODEC.decodeValue(json, "lines").lines()).as("seed=%d", seed).isEqualTo(model);
    return true;
  }
}
