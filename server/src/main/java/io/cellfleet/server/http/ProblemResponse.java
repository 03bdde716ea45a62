package io.cellfleet.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpVersion;

/**
 * A response that keeps its {@link Problem}, so that the reason is known without parsing the body.
 * One instance can refuse any number of requests.
 */
final class ProblemResponse extends DefaultFullHttpResponse implements Route {
  final Problem problem;

  ProblemResponse(Problem problem, ByteBuf body) {
    super(HttpVersion.HTTP_1_1, problem.status(), body);
    this.problem = problem;
  }
}
