package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.cellfleet.core.proto.CellError;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.spi.ExecutionResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Plays the core's part: calls the executor on an event loop and applies the mutations. */
final class TestHost implements AutoCloseable {
  final ResultBudget budget = new ResultBudget(100 << 20);
  boolean dateUnconfirmed;

  private final ScheduledExecutorService eventLoop = Executors.newSingleThreadScheduledExecutor();
  private final Map<List<String>, MemoryState> states = new HashMap<>();
  private final Application application;
  final ApplicationExecutor executor;

  TestHost(Application application, ExecutionLimits limits) {
    this.application = application;
    executor = new ApplicationExecutor(application, eventLoop, budget, limits);
  }

  /** Returns the response body, or for a failure its kind, code and detail. */
  String callMethod(String path, String argument) {
    return formatResult(submitRequest(path, argument).join());
  }

  static String formatResult(ExecutionResult result) {
    return switch (result) {
      case ExecutionResult.Returned returned -> returned.body().toStringUtf8().replace('"', '\'');
      case ExecutionResult.Rejected rejected -> rejected.body().toStringUtf8().replace('"', '\'');
      case ExecutionResult.HandlerRejected _ ->
          throw new IllegalStateException("The executor returned " + result);
      case ExecutionResult.Failed(CellError error) ->
          error.getKind() + " " + error.getCode() + " " + error.getDetail();
    };
  }

  /** Calls {@code type/id/method}. Single quotes in {@code argument} stand for double quotes. */
  CompletableFuture<ExecutionResult> submitRequest(String path, String argument) {
    return submitRequest(createRequest(path, argument));
  }

  /** Runs one batch of commands on an empty cell. */
  List<String> callBatch(String path, String... arguments) {
    return callBatch(Stream.of(arguments).map(argument -> createRequest(path, argument)).toList());
  }

  List<String> callBatch(List<CellRequest> commands) {
    return CompletableFuture.completedFuture(new RecordingSequence(commands))
        .thenComposeAsync(
            sequence -> executor.executeCommands(sequence).thenApply(sequence::listResults),
            eventLoop)
        .join()
        .stream()
        .map(TestHost::formatResult)
        .toList();
  }

  CellRequest createRequest(String path, String argument) {
    List<String> parts = Splitter.on('/').splitToList(path);
    MethodKind kind =
        application
            .findMethod(parts.get(0), parts.get(2))
            .map(CellMethod::getKind)
            .orElse(MethodKind.QUERY);
    return CellRequest.newBuilder()
        .setDateUnconfirmed(dateUnconfirmed)
        .setType(parts.get(0))
        .setId(parts.get(1))
        .setMethod(parts.get(2))
        .setCommand(kind != MethodKind.QUERY)
        .setArgument(ByteString.copyFromUtf8(argument.replace('\'', '"')))
        .build();
  }

  CompletableFuture<ExecutionResult> submitRequest(CellRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::executeRequest, eventLoop)
        .orTimeout(60, TimeUnit.SECONDS);
  }

  private CompletableFuture<ExecutionResult> executeRequest(CellRequest request) {
    Thread eventLoopThread = Thread.currentThread();
    List<String> cell = List.of(request.getType(), request.getId());
    MemoryState state = states.getOrDefault(cell, MemoryState.EMPTY);
    CompletableFuture<ExecutionResult> future = executor.execute(request, state);
    assertThat(future).isNotDone();
    return future.thenApply(result -> {
      assertThat(Thread.currentThread()).isSameAs(eventLoopThread);
      if (request.getCommand() && result instanceof ExecutionResult.Returned returned) {
        states.put(cell, state.applyMutations(returned.mutations()));
      }
      return result;
    });
  }

  void runOnEventLoop(Runnable task) {
    CompletableFuture.runAsync(task, eventLoop).join();
  }

  @Override
  public void close() {
    executor.close();
    eventLoop.close();
  }
}
