package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.cellfleet.client.CellReference;
import io.cellfleet.client.CellRejectedException;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.Reply;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.SpringBootConfiguration;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** Uses the client beside the Netty and Jackson of WebFlux, on a fleet that runs the starter. */
@Timeout(60)
class SpringBootServiceTest {
  @SpringBootConfiguration
  @EnableAutoConfiguration
  @Import(AccountController.class)
  static class Service {
    @Bean
    FleetClient fleetClient() {
      return FleetClient.builder(System.getProperty("cellfleet.url")).build();
    }
  }

  @RestController
  record AccountController(FleetClient client) {
    @PostMapping("/accounts/{id}/deposits")
    Mono<Account.Balance> depositFunds(
        @PathVariable("id") String id, @RequestBody Account.Amount amount) {
      return Mono.fromFuture(
              () -> client.getCell(Account.class, id).callMethodAsync(Account::depositFunds, amount))
          .map(Reply::value);
    }
  }

  record Deposit(
      @JsonProperty("cents") @JsonFormat(shape = JsonFormat.Shape.NUMBER) int amount,
      @JsonIgnore String note) {}

  record AliasedBalance(@JsonAlias("cents") long total) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  @JsonSubTypes({@JsonSubTypes.Type(Cents.class), @JsonSubTypes.Type(Points.class)})
  sealed interface Funds {}

  record Cents(long cents) implements Funds {}

  record Points(long points) implements Funds {}

  enum Receiver {
    @JsonProperty("savings")
    SAVINGS
  }

  private static final ConfigurableApplicationContext CONTEXT =
      SpringApplication.run(Service.class, "--server.address=127.0.0.1", "--server.port=0");

  private final FleetClient client = CONTEXT.getBean(FleetClient.class);
  private final String id = UUID.randomUUID().toString();

  @AfterAll
  static void stopService() {
    CONTEXT.close();
  }

  @Test
  void callsCellFromWebFluxController() {
    String port = CONTEXT.getEnvironment().getProperty("local.server.port");

    Account.Balance balance =
        WebClient.create("http://127.0.0.1:" + port)
            .post()
            .uri("/accounts/{id}/deposits", id)
            .bodyValue(new Account.Amount(7))
            .retrieve()
            .bodyToMono(Account.Balance.class)
            .block();

    assertEquals(new Account.Balance(7), balance);
    assertEquals(balance, client.getCell(Account.class, id).callMethod(Account::getBalance).value());
  }

  @Test
  void replaysKeyedCommandAndReportsRejection() {
    var account = client.getCell(Account.class, id);
    var keyedAccount = account.withIdempotencyKey("deposit-1");

    keyedAccount.callMethod(Account::depositFunds, new Account.Amount(7));
    assertTrue(keyedAccount.callMethod(Account::depositFunds, new Account.Amount(7)).replayed());

    var rejection =
        assertThrows(CellRejectedException.class, () -> account.callMethod(Account::closeAccount));
    assertEquals("balance_not_zero", rejection.getCode());
  }

  @Test
  void appliesJacksonAnnotationsOfApplication() {
    CellReference account = client.getCell("account", id);

    assertEquals(
        new AliasedBalance(7),
        account.sendCommand("depositFunds", new Deposit(7, "a"), AliasedBalance.class).value());
    assertEquals(new Cents(7), account.sendQuery("getBalance", Funds.class).value());
  }

  @Test
  void refusesJsonNodeOfApplication() throws ReflectiveOperationException {
    String jacksonPackage =
        SpringBootVersion.getVersion().startsWith("3.") ? "com.fasterxml.jackson" : "tools.jackson";
    Object node =
        Class.forName(jacksonPackage + ".databind.node.IntNode")
            .getConstructor(int.class)
            .newInstance(7);
    CellReference account = client.getCell("account", id);

    var refusal =
        assertThrows(
            IllegalArgumentException.class,
            () -> account.sendCommand("depositFunds", Map.of("cents", node), Void.class));
    assertTrue(refusal.getMessage().contains("JsonNode, expected a record or a Map"));
  }

  @Test
  void appliesJacksonAnnotationOfEnumConstant() {
    CellReference account = client.getCell("account", id);
    account.sendCommand("depositFunds", Map.of("cents", 7), Void.class);

    // The fleet replays a key only for the same body.
    account.sendCommand("transferFunds", Map.of("to", "savings", "cents", 1), Void.class, "k");
    assertTrue(
        account
            .sendCommand(
                "transferFunds", Map.of("to", Receiver.SAVINGS, "cents", 1), Void.class, "k")
            .replayed());
  }
}
