package io.cellfleet.executor;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.Acknowledgement;
import io.cellfleet.core.proto.Alarm;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.proto.OutboxEntry;
import io.cellfleet.core.proto.StoredOutcome;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.core.spi.ExecutionResult;
import io.cellfleet.core.storage.state.CellId;
import io.cellfleet.core.storage.state.Continuations;
import io.cellfleet.core.storage.state.Outbox;
import io.cellfleet.core.storage.state.Table;
import io.cellfleet.core.storage.state.Tasks;
import io.cellfleet.core.storage.state.Transaction;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class StateExcerptTest {
  private static final ByteString EMPTY_OBJECT = copyFromUtf8("{}");

  private final StateBuilder builder = new StateBuilder();

  @Test
  void describesValuesMapsAlarmsAndOnlyUndeliveredMessages() {
    builder.addValue("total", copyFromUtf8("9007199254740993.10"));
    builder.addMapEntry("items", "tea", copyFromUtf8("2"));
    builder.addAlarm(
        Alarm.newBuilder()
            .setName("expiry")
            .setDateSeconds(60)
            .setMethod("expire")
            .setArgument(EMPTY_OBJECT)
            .build());
    Table state = addMessages(builder.buildState().data(), 2);
    ByteString firstKey = Outbox.getKey(Outbox.streamEntries(state).findFirst().orElseThrow());
    var delivery = Acknowledgement.newBuilder().addDeliveredKeys(firstKey).build();
    state =
        applyTransaction(
            state,
            writes -> Outbox.applyAcknowledgement(writes, new CellId(0, "sender", "a"), delivery));

    assertThat(describeState(state, ""))
        .isEqualTo(
            JsonMapper.shared()
                .readTree(
                    """
                    {"knownTypes": ["cart"],
                     "values": {"hasMore": false, "entries": [
                       {"name": "total", "json": "9007199254740993.10", "omittedBytes": 0}]},
                     "maps": {"hasMore": false, "entries": [
                       {"name": "items", "size": 1, "hasMore": false, "entries": [
                         {"key": "tea", "omittedKeyBytes": 0, "json": "2", "omittedBytes": 0}]}]},
                     "alarms": {"hasMore": false, "entries": [
                       {"name": "expiry", "time": "1970-01-01T00:01:00Z", "method": "expire",
                        "json": "{}", "omittedBytes": 0}]},
                     "messages": {"hasMore": false, "entries": [
                       {"sequence": 2, "type": "stock", "id": "tea", "method": "reserve",
                        "json": "{}", "omittedBytes": 0}]},
                     "tasks": {"hasMore": false, "entries": []},
                     "handlers": {"hasMore": false, "entries": []}}\
                    """));
  }

  @Test
  void describesTasksAndHandlers() {
    Table state =
        applyTransaction(
            builder.buildState().data(),
            transaction -> {
              Tasks.addTask(
                  transaction,
                  StoredTask.newBuilder()
                      .setMethod("charge")
                      .setAttemptNumber(3)
                      .setArgument(EMPTY_OBJECT));
              Continuations.addContinuation(
                  transaction,
                  Continuation.newBuilder().setMethod("record").setArgument(EMPTY_OBJECT),
                  List.of(
                      StoredOutcome.getDefaultInstance(), Continuations.createFailure("a", "b")));
            });

    JsonNode excerpt = describeState(state, "");

    assertThat(excerpt.at("/tasks/entries").toString())
        .isEqualTo(
            """
            [{"sequence":1,"method":"charge","attemptNumber":3,"json":"{}","omittedBytes":0}]\
            """);
    assertThat(excerpt.at("/handlers/entries").toString())
        .isEqualTo(
            """
            [{"sequence":2,"method":"record","awaitedOutcomeCount":1,"json":"{}","omittedBytes":0}]\
            """);
  }

  @Test
  void startsEachMapAtFromKeyAndReachesValueAfterLargeMaps() {
    for (long index = -500; index < 500; index++) {
      builder.addMapEntry("byNumber", index, EMPTY_OBJECT);
      builder.addMapEntry("byText", Long.toString(index), EMPTY_OBJECT);
    }
    builder.addValue("last", EMPTY_OBJECT);
    Table state = builder.buildState().data();

    JsonNode excerpt = describeState(state, "498");

    assertThat(excerpt.at("/maps/entries/0").findValuesAsString("key"))
        .containsExactly("498", "499");
    assertThat(excerpt.at("/maps/entries/0/hasMore").asBoolean()).isFalse();
    assertThat(excerpt.at("/maps/entries/1").findValuesAsString("key"))
        .startsWith("498", "499", "5", "50")
        .hasSize(StateExcerpt.MAX_MAP_ENTRIES);
    assertThat(excerpt.at("/maps/entries/1/hasMore").asBoolean()).isTrue();
    assertThat(excerpt.at("/maps/entries/1/size").asInt()).isEqualTo(1_000);
    assertThat(excerpt.at("/values/entries/0/name").asString()).isEqualTo("last");
    assertThat(describeState(state, "tea").at("/maps/entries/0/entries/0/key").asString())
        .isEqualTo("-500");
  }

  @Test
  void boundsSizeForLargeCellAndTruncatesBetweenCharacters() {
    ByteString large = copyFromUtf8("[\"" + "€".repeat(30_000) + "\"]");
    for (int index = 0; index < 60; index++) {
      builder.addValue("value" + index, large);
      builder.addAlarm(Alarm.newBuilder().setName("alarm" + index).setArgument(large).build());
      for (int key = 0; key < 30; key++) {
        builder.addMapEntry("map" + index, key + "€".repeat(5_000), large.substring(0, 1_001));
      }
    }
    Table state = addMessages(builder.buildState().data(), 60);

    ByteString encoded = StateExcerpt.encodeState(state, "", List.of());

    assertThat(encoded.size()).isLessThan(512 << 10);
    assertThat(encoded.toStringUtf8()).doesNotContain("\uFFFD");
    JsonNode excerpt = describeState(state, "");
    for (String name : List.of("values", "maps", "alarms", "messages")) {
      assertThat(excerpt.get(name).get("entries").size()).isEqualTo(StateExcerpt.MAX_LIST_ENTRIES);
      assertThat(excerpt.get(name).get("hasMore").asBoolean()).isTrue();
    }
    JsonNode first = excerpt.at("/values/entries/0");
    assertThat(copyFromUtf8(first.get("json").asString()))
        .isEqualTo(large.substring(0, large.size() - first.get("omittedBytes").asInt()));
  }

  private static JsonNode describeState(Table state, String fromKey) {
    return JsonMapper.shared()
        .readTree(StateExcerpt.encodeState(state, fromKey, List.of("cart")).newInput());
  }

  private static Table addMessages(Table state, int count) {
    return applyTransaction(
        state,
        transaction -> {
          for (int index = 0; index < count; index++) {
            Outbox.addMessage(
                transaction,
                OutboxEntry.newBuilder()
                    .setType("stock")
                    .setId("tea")
                    .setMethod("reserve")
                    .setArgument(EMPTY_OBJECT));
          }
        });
  }

  private static Table applyTransaction(Table state, Consumer<Transaction> writer) {
    var transaction = new Transaction(state);
    transaction.allowWrites();
    writer.accept(transaction);
    return state.applyResult(
        new ExecutionResult.Returned(ByteString.EMPTY, transaction.takeMutations()));
  }
}
