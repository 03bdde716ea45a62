package io.cellfleet.server.http;

import io.netty.handler.codec.http.HttpMethod;

/**
 * What metrics distinguish about a request. The type and the method are empty unless the
 * application declares them, so a client cannot create labels.
 */
public record RequestLabels(boolean isCommand, String type, String method) {
  public static RequestLabels forNoMethod(boolean isCommand) {
    return new RequestLabels(isCommand, "", "");
  }

  static RequestLabels forRequest(HttpMethod httpMethod, Route route) {
    boolean isCommand = httpMethod.equals(HttpMethod.POST);
    return switch (route) {
      case Route.MethodCall call -> new RequestLabels(isCommand, call.type(), call.method());
      case EventStreamRoute stream ->
          new RequestLabels(
              isCommand, stream.query().request().getType(), stream.query().request().getMethod());
      default -> forNoMethod(isCommand);
    };
  }
}
