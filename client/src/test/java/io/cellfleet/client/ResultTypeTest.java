package io.cellfleet.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

class ResultTypeTest {
  record Result(
      long count,
      int index,
      double ratio,
      BigDecimal price,
      boolean active,
      String name,
      DayOfWeek day,
      Instant time,
      LocalDate date,
      Duration ttl,
      UUID id,
      Optional<Double> weight,
      List<Long> sizes) {}

  record Balance(long cents, Optional<String> note) {}

  record Statement(List<Balance> balances) {}

  record AliasedBalance(
      @JsonAlias("amountCents") long cents, @JsonAlias("remark") Optional<String> note) {}

  static final class BalanceBean {
    public long cents;
    public Optional<String> note = Optional.empty();

    public boolean isOverdrawn() {
      return cents < 0;
    }
  }

  private static final String VALID_MEMBERS =
      "'count':19,'index':2,'ratio':3,'price':20,'active':true,'name':'','day':'MONDAY',"
          + "'time':'1970-01-01T00:00:00Z','date':'1970-01-01','ttl':'PT1M',"
          + "'id':'00000000-0000-0000-0000-000000000001','weight':1.0E-7,'sizes':[1]";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'count':19.90",
        "'count':''",
        "'count':'19'",
        "'count':true",
        "'index':3000000000",
        "'ratio':12345678901234567.89",
        "'ratio':9007199254740993",
        "'ratio':1e999",
        "'ratio':'NaN'",
        "'price':''",
        "'active':7",
        "'active':'true'",
        "'active':''",
        "'name':7",
        "'name':false",
        "'day':1",
        "'day':'1'",
        "'day':''",
        "'time':1700000000000",
        "'time':'1700000000000'",
        "'date':'2027-01-09T23:00:00Z'",
        "'ttl':60",
        "'id':''",
        "'weight':9007199254740993",
        "'sizes':[0.99]",
        "'count':null",
        "'ratio':null",
        "'name':null"
      })
  void refusesMemberThatDoesNotFit(String member) {
    // The last of two members with one name counts.
    assertThatThrownBy(() -> decodeResult("{" + VALID_MEMBERS + "," + member + "}", Result.class))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void readsMatchingAndWidenedMembers() {
    assertThat(decodeResult("{" + VALID_MEMBERS + "}", Result.class))
        .isEqualTo(
            new Result(
                19,
                2,
                3,
                new BigDecimal(20),
                true,
                "",
                DayOfWeek.MONDAY,
                Instant.EPOCH,
                LocalDate.EPOCH,
                Duration.ofMinutes(1),
                new UUID(0, 1),
                Optional.of(1e-7),
                List.of(1L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesResultWithoutRequiredMember(boolean hasExplicitNulls) {
    assertThatThrownBy(
            () -> decodeResult("{'amountCents':500,'note':null}", Balance.class, hasExplicitNulls))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("'cents'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresMembersOfClassThatIsNoRecord(boolean hasExplicitNulls) {
    assertThatThrownBy(
            () -> decodeResult("{'amountCents':500}", BalanceBean.class, hasExplicitNulls))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("[cents]");
    assertThat(decodeResult("{'cents':500}", BalanceBean.class, hasExplicitNulls).cents)
        .isEqualTo(500);
  }

  @Test
  @ExpectedToFail(
      value = "KI-41: an empty Optional beside a new member has the same bytes",
      withExceptions = AssertionError.class)
  void refusesRenamedOptionalWithoutExplicitNulls() {
    assertThatThrownBy(() ->
            decodeResult(
                "{'cents':5,'remark':'paid'}", Balance.class, /* hasExplicitNulls= */ false))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void refusesAbsentOptionalBesideUnknownMemberInNestedRecord() {
    assertThatThrownBy(
            () -> decodeResult("{'balances':[{'cents':5,'remark':'paid'}]}", Statement.class))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("[note]", "[remark]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'cents':5}|true",
        "{'cents':5,'note':null,'added':{'note':1}}|true",
        "{'cents':5,'added':1}|false"
      })
  void readsEmptyOptionalThatIsNoRename(String body, boolean hasExplicitNulls) {
    assertThat(decodeResult(body, Balance.class, hasExplicitNulls))
        .isEqualTo(new Balance(5, Optional.empty()));
  }

  @Test
  void omitsExplicitNullsFromUntypedParts() {
    record Untyped(
        Map<String, String> texts, List<Map<String, Object>> rows, Object any, JsonNode tree) {}
    String body =
        "{'texts':{'a':'b','note':null},'rows':[{'note':null,'inner':[{'note':null}]}],"
            + "'any':{'note':null},'tree':{'note':null}}";

    assertThat(decodeResult(body, Untyped.class))
        .isEqualTo(
            new Untyped(
                Map.of("a", "b"),
                List.of(Map.of("inner", List.of(Map.of()))),
                Map.of(),
                Json.MAPPER.createObjectNode()));
  }

  @Test
  void readsRenamedMembersThroughAliases() {
    assertThat(decodeResult("{'amountCents':5,'remark':'paid'}", AliasedBalance.class))
        .isEqualTo(new AliasedBalance(5, Optional.of("paid")));
  }

  @Test
  void keepsAllDigitsInMap() {
    Object result = decodeResult("{'price':12345678901234567.80}", Map.class);

    assertThat(result).isEqualTo(Map.of("price", new BigDecimal("12345678901234567.80")));
  }

  private static <T> T decodeResult(String body, Class<T> resultType) {
    return decodeResult(body, resultType, /* hasExplicitNulls= */ true);
  }

  private static <T> T decodeResult(String body, Class<T> resultType, boolean hasExplicitNulls) {
    var request = CellRequest.createQuery("cart", "alice", "getItem", Map.of());
    var response =
        new Outcome.Response(
            200,
            7,
            3,
            "a",
            false,
            false,
            false,
            hasExplicitNulls,
            false,
            "",
            body.replace('\'', '"'));
    return new ReplyDecoder<>(request, resultType, _ -> true).decodeReply(response).value();
  }
}
