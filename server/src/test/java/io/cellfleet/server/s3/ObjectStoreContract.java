package io.cellfleet.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.cellfleet.core.spi.ObjectStore;
import io.cellfleet.core.spi.StoreRequest;
import io.cellfleet.core.spi.StoreRequest.Create;
import io.cellfleet.core.spi.StoreRequest.Delete;
import io.cellfleet.core.spi.StoreRequest.Get;
import io.cellfleet.core.spi.StoreRequest.GetRange;
import io.cellfleet.core.spi.StoreRequest.ListKeys;
import io.cellfleet.core.spi.StoreRequest.Replace;
import io.cellfleet.core.spi.StoreResponse;
import io.cellfleet.core.spi.StoreResult;
import io.cellfleet.core.spi.StoreResult.Deleted;
import io.cellfleet.core.spi.StoreResult.Found;
import io.cellfleet.core.spi.StoreResult.Indeterminate;
import io.cellfleet.core.spi.StoreResult.Listed;
import io.cellfleet.core.spi.StoreResult.NotFound;
import io.cellfleet.core.spi.StoreResult.PreconditionFailed;
import io.cellfleet.core.spi.StoreResult.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that the core requires of every {@link ObjectStore}. Each test has its own keys. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ObjectStoreContract {
  static final ByteString FIRST = ByteString.copyFromUtf8("first");
  static final ByteString SECOND = ByteString.copyFromUtf8("second");

  private static final int RACE_ROUND_COUNT = 40;
  private static final int WRITER_COUNT = 16;

  /** Sends the requests concurrently and returns their responses in the same order. */
  abstract List<StoreResponse> sendConcurrently(List<StoreRequest> requests);

  /** Returns the result without its modification date. */
  StoreResult sendRequest(StoreRequest request) {
    StoreResult result = sendConcurrently(List.of(request)).getFirst().result();
    return result instanceof Found found ? new Found(found.body(), found.etag()) : result;
  }

  @Test
  void returnsModificationDate() {
    long startSeconds = sendConcurrently(List.of(new Get("dated"))).getFirst().dateSeconds();
    sendRequest(new Create("dated", FIRST));

    StoreResponse response = sendConcurrently(List.of(new Get("dated"))).getFirst();

    // A store may update its Date header only once a second.
    assertThat(((Found) response.result()).modifiedSeconds())
        .isBetween(startSeconds - 1, response.dateSeconds() + 60);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 131_072, 131_073, 20_000_003})
  void returnsCreatedBodyAndEtag(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    ByteString body =
        ByteString.copyFrom(bytes, 0, size / 3)
            .concat(ByteString.copyFrom(bytes, size / 3, size - size / 3));
    String key = "size/" + size;
    String etag = createObject(key, body);

    assertThat(sendRequest(new Get(key))).isEqualTo(new Found(body, etag));
    assertThat(getRange(key, size / 2, size / 4))
        .isEqualTo(body.substring(size / 2, size / 2 + size / 4));
  }

  @Test
  void reportsAbsentKeyWithDate() {
    assertThat(sendConcurrently(List.of(new Get("absent"), new GetRange("absent", 0, 1))))
        .allSatisfy(response -> {
          assertThat(response.result()).isEqualTo(new NotFound());
          assertThat(response.dateSeconds()).isPositive();
        });
  }

  @ParameterizedTest
  @CsvSource({"0,5,first", "1,3,irs", "3,100,st", "5,1,''", "5000000000,1,''", "2,0,''"})
  void truncatesRangeAtEndOfObject(long offset, int length, String expected) {
    createObject("range/" + offset, FIRST);
    assertThat(getRange("range/" + offset, offset, length).toStringUtf8()).isEqualTo(expected);
  }

  @Test
  void refusesCreateOfExistingKey() {
    String etag = createObject("existing", FIRST);
    for (ByteString body : List.of(FIRST, SECOND, ByteString.EMPTY)) {
      assertThat(sendRequest(new Create("existing", body))).isEqualTo(new PreconditionFailed());
      assertThat(sendRequest(new Get("existing"))).isEqualTo(new Found(FIRST, etag));
    }
  }

  @Test
  void replacesOnlyExpectedVersion() {
    String firstEtag = createObject("replaced", FIRST);
    String secondEtag = getEtag(sendRequest(new Replace("replaced", SECOND, firstEtag)));

    assertThat(sendRequest(new Replace("replaced", FIRST, firstEtag)))
        .isEqualTo(new PreconditionFailed());
    assertThat(sendRequest(new Get("replaced"))).isEqualTo(new Found(SECOND, secondEtag));
  }

  @Test
  void answersReplaceOfAbsentKey() {
    assertThat(sendRequest(new Replace("never-created", FIRST, "\"0\""))).isEqualTo(new NotFound());
    assertThat(sendRequest(new Get("never-created"))).isEqualTo(new NotFound());
  }

  @Test
  void appliesExactlyOneOfConcurrentCreates() {
    for (int round = 0; round < RACE_ROUND_COUNT; round++) {
      String key = "create-race/" + round;
      assertSingleWinner(key, round, body -> new Create(key, body));
    }
  }

  @Test
  void appliesExactlyOneOfConcurrentReplaces() {
    String etag = createObject("replace-race", FIRST);
    for (int round = 0; round < RACE_ROUND_COUNT; round++) {
      String expectedEtag = etag;
      etag =
          assertSingleWinner(
              "replace-race", round, body -> new Replace("replace-race", body, expectedEtag));
    }
  }

  @Test
  void listsKeysWithPrefixAfterStartKey() {
    List.of("list/b/1", "list/c", "list/a", "list0", "lisa")
        .forEach(key -> createObject(key, FIRST));

    assertThat(listAllKeys("list/", "")).containsExactly("list/a", "list/b/1", "list/c");
    assertThat(listAllKeys("list/", "list/a")).containsExactly("list/b/1", "list/c");
    assertThat(listAllKeys("list/", "list/bb")).containsExactly("list/c");
    assertThat(listAllKeys("list/b", "")).containsExactly("list/b/1");
    assertThat(listAllKeys("list/", "list/c")).isEmpty();
  }

  @Test
  void pagesListingAndDeletesFullBatch() {
    List<String> keys = IntStream.range(0, 1010).mapToObj("page/%04d"::formatted).toList();
    for (List<String> batch : Lists.partition(keys, WRITER_COUNT)) {
      sendConcurrently(batch.stream().<StoreRequest>map(key -> new Create(key, FIRST)).toList());
    }
    assertThat(castResult(sendRequest(new ListKeys("page/", "")), Listed.class).keys())
        .isEqualTo(keys.subList(0, 1000));
    assertThat(listAllKeys("page/", keys.getFirst())).isEqualTo(keys.subList(1, 1010));
    assertThat(listAllKeys("page/", "")).isEqualTo(keys);

    assertThat(sendRequest(new Delete(keys.subList(0, 1000)))).isEqualTo(new Deleted());
    assertThat(listAllKeys("page/", "")).isEqualTo(keys.subList(1000, 1010));
  }

  @Test
  void deletesAbsentKeysAndAllowsRecreation() {
    createObject("delete/present", FIRST);

    assertThat(sendRequest(new Delete(List.of("delete/absent", "delete/present"))))
        .isEqualTo(new Deleted());
    assertThat(sendRequest(new Get("delete/present"))).isEqualTo(new NotFound());
    assertThat(sendRequest(new Create("delete/present", SECOND))).isInstanceOf(Stored.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a b+c", "100%25", "?a=b&c;d#e", "<k>&amp;\"'", "~*:@,=", "é日本😀", "a\r\nb"})
  void preservesKeyText(String text) {
    String key = "text/" + text;
    String etag = createObject(key, FIRST);

    assertThat(sendRequest(new Get(key))).isEqualTo(new Found(FIRST, etag));
    assertThat(listAllKeys(key, "")).containsExactly(key);
    assertThat(sendRequest(new Delete(List.of(key)))).isEqualTo(new Deleted());
    assertThat(sendRequest(new Get(key))).isEqualTo(new NotFound());
  }

  /** Returns the ETag of the winning write. Every other write must get 412 or 409. */
  private String assertSingleWinner(
      String key, int round, Function<ByteString, StoreRequest> requestFactory) {
    List<ByteString> bodies =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(writer -> ByteString.copyFromUtf8(round + "/" + writer))
            .toList();
    List<StoreResult> results =
        sendConcurrently(bodies.stream().map(requestFactory).toList()).stream()
            .map(StoreResponse::result)
            .toList();
    List<StoreResult> winners = results.stream().filter(result -> !isConflict(result)).toList();

    assertThat(winners).hasSize(1);
    String etag = getEtag(winners.getFirst());
    assertThat(sendRequest(new Get(key)))
        .isEqualTo(new Found(bodies.get(results.indexOf(winners.getFirst())), etag));
    return etag;
  }

  private static boolean isConflict(StoreResult result) {
    return result instanceof PreconditionFailed
        || (result instanceof Indeterminate(String reason) && reason.contains("409"));
  }

  private List<String> listAllKeys(String prefix, String startAfter) {
    return listAllKeys(new ListKeys(prefix, startAfter));
  }

  private List<String> listAllKeys(ListKeys request) {
    Listed page = castResult(sendRequest(request), Listed.class);
    List<String> keys = new ArrayList<>(page.keys());
    if (page.isTruncated()) {
      keys.addAll(listAllKeys(request.continueAfter(page)));
    }
    return keys;
  }

  private ByteString getRange(String key, long offset, int length) {
    return castResult(sendRequest(new GetRange(key, offset, length)), Found.class).body();
  }

  private String createObject(String key, ByteString body) {
    return getEtag(sendRequest(new Create(key, body)));
  }

  private static String getEtag(StoreResult result) {
    return castResult(result, Stored.class).etag();
  }

  private static <T> T castResult(StoreResult result, Class<T> expectedType) {
    assertThat(result).isInstanceOf(expectedType);
    return expectedType.cast(result);
  }
}
