package io.cellfleet.server.app;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.cellfleet.api.Command;
import io.cellfleet.api.Query;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.state.Transaction;
import io.cellfleet.server.app.codec.ArgumentCodec;
import io.cellfleet.server.app.codec.Handles;
import io.cellfleet.server.app.codec.ValueCodec;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.random.RandomGenerator;

/** One command or query, with its prebuilt codecs and method handles. Immutable and thread-safe. */
final class CellMethod {
  /** Stands for the argument of a method without parameters, and the result of a void method. */
  private record Empty() {}

  private final MethodKind kind;
  private final ArgumentCodec argumentCodec;
  private final ValueCodec<?> resultCodec;

  /** Takes a context and returns a cell instance. */
  private final MethodHandle constructor;

  /** Takes a cell instance and an argument, and returns the result. */
  private final MethodHandle handle;

  /** Throws {@link IllegalArgumentException} if {@code method} has an invalid signature. */
  CellMethod(Method method, MethodHandle constructor) {
    this.constructor = constructor;
    kind = method.isAnnotationPresent(Command.class) ? MethodKind.COMMAND : MethodKind.QUERY;
    checkSignature(method, kind);
    MethodHandle target = Handles.createHandle(method);
    Class<?> argumentType = Empty.class;
    if (method.getParameterCount() == 0) {
      target = MethodHandles.dropArguments(target, 1, Object.class);
    } else {
      argumentType = method.getParameterTypes()[0];
    }
    Class<?> resultType = method.getReturnType();
    if (resultType == void.class) {
      resultType = Empty.class;
      MethodHandle empty = MethodHandles.constant(Object.class, new Empty());
      target =
          MethodHandles.filterReturnValue(
              target, MethodHandles.dropArguments(empty, 0, Object.class));
    }
    handle = target;
    argumentCodec =
        kind == MethodKind.COMMAND
            ? ArgumentCodec.forJsonBody(argumentType)
            : ArgumentCodec.forQueryString(argumentType);
    resultCodec = new ValueCodec<>(resultType);
  }

  static boolean isAnnotated(Method method) {
    return !method.isBridge()
        && (method.isAnnotationPresent(Command.class) || method.isAnnotationPresent(Query.class));
  }

  private static void checkSignature(Method method, MethodKind kind) {
    checkArgument(
        kind == MethodKind.QUERY || !method.isAnnotationPresent(Query.class),
        "expected either @Command or @Query, got both");
    checkArgument(
        Modifier.isPublic(method.getModifiers()) && !Modifier.isStatic(method.getModifiers()),
        "expected a public instance method");
    List<Class<?>> parameters = List.of(method.getParameterTypes());
    checkArgument(
        parameters.isEmpty() || (parameters.size() == 1 && parameters.getFirst().isRecord()),
        "expected one record parameter or none, got %s",
        parameters);
    Class<?> result = method.getReturnType();
    checkArgument(
        result.isRecord() || (result == void.class && kind == MethodKind.COMMAND),
        "expected a record as the return type, got %s",
        result.getName());
  }

  MethodKind getKind() {
    return kind;
  }

  ByteString createSampleArgument(RandomGenerator random) {
    return argumentCodec.createSample(random);
  }

  /**
   * Runs the method on a new cell instance and returns its JSON result, or throws what it throws.
   */
  ByteString invokeMethod(CellRequest request, Transaction transaction) throws Throwable {
    Object argument = argumentCodec.decodeArgument(request.getArgument());
    Object context = new TransactionContext(request.getId(), transaction);
    Object cell = (Object) constructor.invokeExact(context);
    if (kind == MethodKind.COMMAND) {
      transaction.allowWrites();
    }
    return resultCodec.encodeValue((Object) handle.invokeExact(cell, argument), null);
  }
}
