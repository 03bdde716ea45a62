package io.cellfleet.client;

import static java.util.Objects.requireNonNullElse;

import io.cellfleet.client.Outcome.Failure;
import io.cellfleet.client.Outcome.FailureKind;
import io.cellfleet.client.Outcome.Response;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sends one attempt on an acquired connection.
 *
 * <p>Invariants: nothing waits between the withdrawal check and the write. The token goes to a
 * discovered address only on a connection that a node of the fleet has answered, since any server
 * may have taken that address. Owned by the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
final class AttemptSender {
  /** A stopping node ends each connection with its first response. */
  static final Failure CLOSED_AFTER_PING =
      new Failure(FailureKind.NOT_SENT, "the node closed the connection after GET /v1/ping");

  /** Bounds the rate of new connections and TLS handshakes while every backend answers 503. */
  private static final Duration MIN_RECONNECT_INTERVAL = Duration.ofSeconds(1);

  private static final AttributeKey<Boolean> NODE_CONFIRMED =
      AttributeKey.valueOf(AttemptSender.class, "nodeConfirmed");

  private final ClientOptions options;
  private final Transmission transmission;
  private final Channel channel;
  private final Consumer<Attempt> callback;

  AttemptSender(
      ClientOptions options,
      Transmission transmission,
      Channel channel,
      Consumer<Attempt> callback) {
    this.options = options;
    this.transmission = transmission;
    this.channel = channel;
    this.callback = callback;
  }

  /** Calls the callback exactly once. */
  void startAttempt() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null || tls.handshakeFuture().isSuccess()) {
      confirmNode();
      return;
    }
    // An earlier write would wait in the handler, however long the handshake takes.
    tls.handshakeFuture()
        .addListener(handshake -> {
          if (handshake.isSuccess()) {
            confirmNode();
          } else {
            closeUnsent(describeHandshakeFailure(handshake.cause()));
          }
        });
  }

  private void confirmNode() {
    if (!transmission.isDiscovered()
        || options.apiToken().isEmpty()
        || channel.hasAttr(NODE_CONFIRMED)) {
      writeAttempt();
      return;
    }
    findHandler()
        .ifPresentOrElse(
            handler ->
                handler.sendRequest(
                    encodeRequest(CellRequest.PING), getTimeout(), this::handlePingOutcome),
            this::failOnClosedConnection);
  }

  private void handlePingOutcome(Outcome outcome) {
    if (!(outcome instanceof Response response)) {
      closeUnsent(
          new Failure(FailureKind.NOT_SENT, "GET /v1/ping: " + ((Failure) outcome).detail()));
    } else if (response.isFromAnotherFleet()) {
      closeUnsent(response);
    } else if (!isConfirmation(response)) {
      closeUnsent(
          new Failure(
              FailureKind.NOT_SENT,
              "GET /v1/ping got status=%d, expected a node's answer".formatted(response.status())));
    } else if (channel.isOpen()) {
      channel.attr(NODE_CONFIRMED).set(true);
      writeAttempt();
    } else {
      closeUnsent(CLOSED_AFTER_PING);
    }
  }

  private boolean isConfirmation(Response response) {
    return response.status() == 200
        && response
            .parseBody()
            .path("fleetId")
            .asString("")
            .equals(transmission.headers().get(FleetDirectory.FLEET_HEADER));
  }

  private void writeAttempt() {
    Optional<ConnectionHandler> handler = findHandler();
    if (handler.isEmpty()) {
      failOnClosedConnection();
      return;
    }
    Optional<Failure> withdrawal = transmission.withdrawalCheck().get();
    if (withdrawal.isPresent()) {
      // The release hands the connection to the next waiting attempt, which may be withdrawn too.
      // Thousands of them must not nest on the stack.
      channel
          .eventLoop()
          .execute(() ->
              callback.accept(Attempt.createUnsent(transmission.endpoint(), withdrawal.get())));
      return;
    }
    FullHttpRequest encoded = encodeRequest(transmission.request());
    if (!options.apiToken().isEmpty()) {
      encoded.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + options.apiToken());
    }
    long startNanos = System.nanoTime();
    handler
        .get()
        .sendRequest(
            encoded,
            getTimeout(),
            outcome -> {
              if (isStatus503OfSeed(outcome)) {
                handler.get().closeIfOlderThan(MIN_RECONNECT_INTERVAL);
              }
              callback.accept(
                  new Attempt(transmission.endpoint(), startNanos, System.nanoTime(), outcome));
            });
  }

  /** A seed may balance connections, and the pool would reuse this one for every retry. */
  private boolean isStatus503OfSeed(Outcome outcome) {
    return !transmission.isDiscovered()
        && outcome instanceof Response response
        && response.status() == 503;
  }

  private Optional<ConnectionHandler> findHandler() {
    return Optional.ofNullable(channel.pipeline().get(ConnectionHandler.class))
        .filter(handler -> channel.isOpen());
  }

  private Duration getTimeout() {
    return requireNonNullElse(transmission.request().attemptTimeout, options.attemptTimeout());
  }

  private void failOnClosedConnection() {
    closeUnsent(new Failure(FailureKind.NOT_SENT, "the pooled connection is closed"));
  }

  private void closeUnsent(Outcome outcome) {
    channel.close();
    callback.accept(Attempt.createUnsent(transmission.endpoint(), outcome));
  }

  private static Failure describeHandshakeFailure(Throwable exception) {
    for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return new Failure(FailureKind.CERTIFICATE_REJECTED, cause.toString());
      }
    }
    return new Failure(FailureKind.NOT_SENT, exception.toString());
  }

  /** Returns the request without the token. */
  private FullHttpRequest encodeRequest(CellRequest request) {
    HttpMethod verb = request.idempotencyKey == null ? HttpMethod.GET : HttpMethod.POST;
    var encoded =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, verb, request.target, Unpooled.wrappedBuffer(request.body));
    HttpHeaders headers = encoded.headers();
    InetSocketAddress endpoint = transmission.endpoint();
    headers.set(
        HttpHeaderNames.HOST,
        NetUtil.toSocketAddressString(endpoint.getHostString(), endpoint.getPort()));
    transmission.headers().forEach(headers::set);
    request.headers.forEach(headers::set);
    if (request.idempotencyKey != null) {
      headers.set("Idempotency-Key", request.idempotencyKey);
      headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, request.body.length);
    }
    return encoded;
  }
}
