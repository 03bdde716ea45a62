package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.cellfleet.api.CommandReply;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.Continuation;
import io.cellfleet.core.storage.schema.SchemaPaths;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.codec.ArgumentCodec;
import io.cellfleet.executor.codec.Handles;
import io.cellfleet.executor.codec.ResultFormat;
import io.cellfleet.executor.codec.ValueCodec;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One method of a cell type, with its prebuilt codecs and method handles. Immutable and
 * thread-safe.
 */
public final class CellMethod {

  private final String typeName;
  private final String name;

  private final Class<?> argumentType;
  private final Class<?> resultType;
  private final MethodKind kind;
  private final ArgumentCodec argumentCodec;
  private final StoredArgument storedArgument;
  private final @Nullable OutcomeType outcomeType;
  private final boolean canDeferReply;
  private final ValueCodec<?> resultCodec;

  /** Takes a context and returns a cell instance. */
  private final MethodHandle constructor;

  /** Takes a cell instance, an argument and an outcome or null, and returns the result. */
  private final MethodHandle handle;

  /** Throws {@link IllegalArgumentException} if {@code method} has an invalid signature. */
  CellMethod(String typeName, Method method, MethodHandle constructor) {
    this.typeName = typeName;
    this.constructor = constructor;
    name = method.getName();

    List<MethodKind> kinds = MethodKind.listAnnotatedKinds(method);
    checkArgument(
        kinds.size() == 1, "expected one of @Command, @Query and @Handler, got %s", kinds);
    kind = kinds.getFirst();
    checkSignature(method, kind);
    MethodHandle target = Handles.createHandle(method);
    argumentType = method.getParameterCount() == 0 ? Empty.class : method.getParameterTypes()[0];
    if (argumentType == Empty.class) {
      target = MethodHandles.dropArguments(target, 1, Object.class);
    }
    outcomeType =
        method.getParameterCount() == 2
            ? OutcomeType.fromParameter(method.getGenericParameterTypes()[1])
            : null;
    if (outcomeType == null) {
      target = MethodHandles.dropArguments(target, 2, Object.class);
    }
    canDeferReply = method.getReturnType() == CommandReply.class;
    resultType = findResultType(method, kind);
    if (resultType == Empty.class) {
      MethodHandle empty = MethodHandles.constant(Object.class, new Empty());
      target =
          MethodHandles.filterReturnValue(
              target, MethodHandles.dropArguments(empty, 0, Object.class));
    }
    handle = target;
    argumentCodec =
        kind == MethodKind.QUERY
            ? ArgumentCodec.forQueryString(argumentType)
            : ArgumentCodec.forJsonBody(argumentType);
    storedArgument = new StoredArgument(typeName, method, argumentType);
    resultCodec = new ValueCodec<>(resultType);
  }

  static boolean isAnnotated(Method method) {
    return !method.isBridge() && !MethodKind.listAnnotatedKinds(method).isEmpty();
  }

  private static void checkSignature(Method method, MethodKind kind) {
    checkArgument(
        Modifier.isPublic(method.getModifiers()) && !Modifier.isStatic(method.getModifiers()),
        "expected a public instance method");
    List<Class<?>> parameters = List.of(method.getParameterTypes());
    int maxParameterCount = kind == MethodKind.HANDLER ? 2 : 1;
    checkArgument(
        parameters.isEmpty()
            || (parameters.size() <= maxParameterCount && parameters.getFirst().isRecord()),
        "expected one record parameter or none%s, got %s",
        kind == MethodKind.HANDLER ? ", or a record and an outcome" : "",
        parameters);
    checkArgument(
        method.getReturnType() != CommandReply.class || kind != MethodKind.QUERY,
        "a @Query cannot return a CommandReply");
    checkArgument(
        parameters.size() < 2
            || method.getReturnType() == void.class
            || method.getReturnType() == CommandReply.class,
        "expected void or CommandReply as the return type of a @Handler that takes an outcome, got %s",
        method.getReturnType().getName());
  }

  /** Returns the type of the result that a client or caller receives. */
  private static Class<?> findResultType(Method method, MethodKind kind) {
    if (method.getReturnType() == void.class && kind != MethodKind.QUERY) {
      return Empty.class;
    }
    Type result =
        OutcomeType.findTypeArgument(method.getGenericReturnType(), CommandReply.class)
            .orElse(method.getReturnType());
    if (result instanceof Class<?> resultClass && OutcomeType.isResultType(resultClass)) {
      return resultClass;
    }
    throw new IllegalArgumentException(
        "expected a record as the return type, or a sealed interface of records, got "
            + result.getTypeName());
  }

  public String getTypeName() {
    return typeName;
  }

  public String getName() {
    return name;
  }

  /** Returns the name under which alarms and messages store this method. */
  String getStoredName() {
    return storedArgument.getStoredName();
  }

  public MethodKind getKind() {
    return kind;
  }

  public Class<?> getArgumentType() {
    return argumentType;
  }

  public Class<?> getResultType() {
    return resultType;
  }

  /** Returns the request that a client would send to call this method with {@code argument}. */
  public CellRequest.Builder createRequest(String cellId, Record argument) {
    return createRequest(cellId)
        .setArgument(argumentCodec.encodeArgument(storedArgument.checkType(argument)));
  }

  private CellRequest.Builder createRequest(String cellId) {
    return CellRequest.newBuilder()
        .setType(typeName)
        .setId(cellId)
        .setMethod(name)
        .setCommand(kind != MethodKind.QUERY);
  }

  CellRequest createSampleRequest(String cellId, RandomGenerator random) {
    return createRequest(cellId).setArgument(argumentCodec.createSample(random)).build();
  }

  StoredArgument getStoredArgument() {
    return storedArgument;
  }

  /** Returns the type of the second parameter, which only the handler of a future has. */
  @Nullable OutcomeType getOutcomeType() {
    return outcomeType;
  }

  /** Returns whether the declared return type is {@link CommandReply}. */
  public boolean canDeferReply() {
    return canDeferReply;
  }

  /**
   * Describes the method that {@code request} requires, such as "query", unless this is one.
   * Pending work of another application version can require another kind than this version has.
   */
  Optional<String> findRequiredKind(CellRequest request) {
    if (request.hasContinuation()) {
      Continuation continuation = request.getContinuation().getInput().getContinuation();
      if (outcomeType == null || outcomeType.gathered() != continuation.getGathered()) {
        return Optional.of(
            continuation.getGathered() ? "handler of gathered outcomes" : "handler of one outcome");
      }
      return continuation.hasReply() && !canDeferReply
          ? Optional.of("handler that returns a CommandReply")
          : Optional.empty();
    }
    if (hasTrigger(request) && outcomeType != null) {
      return Optional.of("command or handler without an outcome parameter");
    }
    if (request.getDelivery().getCall() && canDeferReply) {
      return Optional.of("callee that returns no CommandReply");
    }
    boolean accepted =
        switch (kind) {
          case QUERY -> !request.getCommand();
          case COMMAND -> request.getCommand();
          case HANDLER -> request.getCommand() && hasTrigger(request);
        };
    return accepted ? Optional.empty() : Optional.of(request.getCommand() ? "command" : "query");
  }

  static boolean hasTrigger(CellRequest request) {
    return request.getTriggerCase() != CellRequest.TriggerCase.TRIGGER_NOT_SET;
  }

  /**
   * Runs the method on a new cell instance and returns its JSON result, which is empty if the reply
   * is deferred, or throws what it throws.
   */
  ByteString invokeMethod(
      TransactionContext context, CellRequest request, Transaction transaction, MemoryMeter meter)
      throws Throwable {
    Object argument =
        hasTrigger(request)
            ? storedArgument.decodeArgument(request.getArgument())
            : argumentCodec.decodeArgument(request.getArgument());

    Object outcome =
        outcomeType == null
            ? null
            : outcomeType.decodeOutcomes(
                request.getContinuation().getInput().getOutcomesList(),
                context.getOutcomeCheck(),
                SchemaPaths.formatMethodPath(typeName, getStoredName()));
    Object cell = (Object) constructor.invokeExact((Object) context);
    if (kind != MethodKind.QUERY) {
      transaction.allowWrites();
    }
    Object result = (Object) handle.invokeExact(cell, argument, outcome);
    if (context.checkDeferred(result)) {
      return ByteString.EMPTY;
    }
    if (canDeferReply) {
      checkState(
          result instanceof CommandReply.Completed<?>,
          "Expected the result of CommandReply.of or of this call's deferReply, got %s",
          result);
      result = ((CommandReply.Completed<?>) result).result();
    }
    if (request.getDelivery().getCall()) {
      ByteString json = OutcomeType.encodeResult(resultType, result);
      context.recordCallResult(result);
      return json;
    }
    return resultCodec.encodeResult(
        result,
        ResultFormat.fromRequest(request),
        kind == MethodKind.QUERY ? meter::countResultBytes : meter::countCommandResultBytes);
  }

  @Override
  public String toString() {
    return typeName + "." + name;
  }
}
