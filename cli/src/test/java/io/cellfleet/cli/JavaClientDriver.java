package io.cellfleet.cli;

import io.cellfleet.client.CellException;
import io.cellfleet.client.CellFailedException;
import io.cellfleet.client.CellReference;
import io.cellfleet.client.CellRejectedException;
import io.cellfleet.client.CellSubscription;
import io.cellfleet.client.FleetClient;
import io.cellfleet.client.FleetUnavailableException;
import io.cellfleet.client.InvalidRequestException;
import io.cellfleet.client.OutcomeUnknownException;
import io.cellfleet.client.PreconditionFailedException;
import io.cellfleet.client.Reply;
import io.cellfleet.client.ResultExpiredException;
import io.cellfleet.client.SubscriptionEvent;
import java.time.Duration;
import java.util.Map;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Drives the Java client in this process. */
final class JavaClientDriver implements ClientDriver {
  @Override
  public Outcome invokeMethod(Invocation invocation) {
    ObjectNode json = MAPPER.createObjectNode();
    Duration attemptTimeout = Duration.ofMillis(invocation.attemptTimeoutMs);
    // Without hedging, the attempts meet a test's faults in their order.
    try (FleetClient client =
        FleetClient.builder(invocation.url)
            .apiToken(invocation.apiToken)
            .routeToOwner(false)
            .retryTimeout(Duration.ofMillis(invocation.retryTimeoutMs))
            .attemptTimeout(attemptTimeout)
            .hedgeDelay(attemptTimeout)
            .build()) {
      CellReference cell = client.getCell("conformance", invocation.cellId);
      if (invocation.lastEventVersion >= 0) {
        collectEvents(cell, invocation, json.putArray("events"));
        return new Outcome(json.put("kind", Kind.SUCCESS.name()));
      }
      Reply<?> reply = sendRequest(cell, invocation);
      json.put("kind", Kind.SUCCESS.name())
          .put("version", reply.version())
          .put("replayed", reply.replayed())
          .set("value", MAPPER.valueToTree(reply.value()));
    } catch (CellException e) {
      json.put("kind", classifyException(e).name())
          .put("code", e.getCode())
          .put("message", e.getMessage());
      if (e instanceof OutcomeUnknownException unknown) {
        json.put("idempotencyKey", unknown.getIdempotencyKey());
      }
    } catch (IllegalArgumentException e) {
      json.put("kind", Kind.ILLEGAL_ARGUMENT.name()).put("message", e.getMessage());
    } catch (InterruptedException e) {
      throw new IllegalStateException("The test was interrupted", e);
    }
    return new Outcome(json);
  }

  private static void collectEvents(CellReference cell, Invocation invocation, ArrayNode events)
      throws InterruptedException {
    try (CellSubscription<?> subscription =
        cell.subscribeToQuery(invocation.method, invocation.argument, Map.class)) {
      SubscriptionEvent<?> event;
      do {
        event = subscription.awaitEvent().orElseThrow();
        ObjectNode json = events.addObject().put("version", event.getVersion());
        if (event.getRejection().isPresent()) {
          json.put("code", event.getRejection().get().getCode());
        } else {
          json.set("value", MAPPER.valueToTree(event.getValue()));
        }
      } while (event.getVersion() < invocation.lastEventVersion);
    }
  }

  private static Reply<?> sendRequest(CellReference cell, Invocation invocation) {
    if (invocation.expectedVersion >= 0) {
      cell = cell.withExpectedVersion(invocation.expectedVersion);
    } else if (invocation.expectsAbsence) {
      cell = cell.withExpectedAbsence();
    }
    if (!invocation.isCommand) {
      return cell.sendQuery(invocation.method, invocation.argument, Map.class);
    }
    return invocation.idempotencyKey.isEmpty()
        ? cell.sendCommand(invocation.method, invocation.argument, Map.class)
        : cell.sendCommand(
            invocation.method, invocation.argument, Map.class, invocation.idempotencyKey);
  }

  private static Kind classifyException(CellException exception) {
    return switch (exception) {
      case ResultExpiredException _ -> Kind.APPLIED_WITHOUT_RESULT;
      case OutcomeUnknownException _ -> Kind.UNKNOWN;
      case PreconditionFailedException _ -> Kind.PRECONDITION_FAILED;
      case CellRejectedException _ -> Kind.REJECTED;
      case InvalidRequestException _ -> Kind.INVALID;
      case CellFailedException _ -> Kind.FAILED;
      case FleetUnavailableException _ -> Kind.UNAVAILABLE;
    };
  }
}
