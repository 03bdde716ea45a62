package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import com.google.protobuf.ByteString;
import io.cellfleet.api.InvalidArgumentException;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.storage.state.Transaction;
import io.cellfleet.executor.codec.ArgumentCodec;
import io.cellfleet.executor.codec.Handles;
import io.cellfleet.executor.codec.Naming;
import io.cellfleet.executor.codec.ResultFormat;
import io.cellfleet.executor.codec.StoredMembers;
import io.cellfleet.executor.codec.ValueCodec;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One method of a cell type, with its prebuilt codecs and method handles. Immutable and
 * thread-safe.
 */
public final class CellMethod {
  private static final int MAX_STORED_ARGUMENT_BYTES = 256 << 10;

  private final String typeName;
  private final String name;
  private final String storedName;
  private final Class<?> argumentType;
  private final Class<?> resultType;
  private final MethodKind kind;
  private final ArgumentCodec argumentCodec;
  private final ArgumentCodec storedArgumentCodec;
  private final ValueCodec<?> resultCodec;

  /** Takes a context and returns a cell instance. */
  private final MethodHandle constructor;

  /** Takes a cell instance and an argument, and returns the result. */
  private final MethodHandle handle;

  /** Throws {@link IllegalArgumentException} if {@code method} has an invalid signature. */
  CellMethod(String typeName, Method method, MethodHandle constructor) {
    this.typeName = typeName;
    this.constructor = constructor;
    name = method.getName();
    storedName = Naming.STORED.getName(method, name);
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
    resultType = method.getReturnType() == void.class ? Empty.class : method.getReturnType();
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
    storedArgumentCodec = ArgumentCodec.forStorage(argumentType);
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
    checkArgument(
        parameters.isEmpty() || (parameters.size() == 1 && parameters.getFirst().isRecord()),
        "expected one record parameter or none, got %s",
        parameters);
    Class<?> result = method.getReturnType();
    checkArgument(
        result == void.class || kind != MethodKind.HANDLER,
        "expected void as the return type of a @Handler, got %s",
        result.getName());
    checkArgument(
        result.isRecord()
            || (result.isInterface() && result.isSealed())
            || (result == void.class && kind != MethodKind.QUERY),
        "expected a record as the return type, or a sealed interface of records, got %s",
        result.getName());
  }

  public String getTypeName() {
    return typeName;
  }

  public String getName() {
    return name;
  }

  /** Returns the name under which alarms and messages store this method. */
  String getStoredName() {
    return storedName;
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
        .setArgument(argumentCodec.encodeArgument(checkArgumentType(argument)));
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

  /** Encodes the argument of an alarm or message, and validates it like that of a client. */
  ByteString encodeStoredArgument(Record argument, StoredMembers members) {
    ByteString json =
        storedArgumentCodec.encodeStoredArgument(
            checkArgumentType(argument), members.forMethod(typeName, storedName));
    try {
      checkArgument(
          json.size() <= MAX_STORED_ARGUMENT_BYTES,
          "expected at most %s bytes of JSON, got %s",
          MAX_STORED_ARGUMENT_BYTES,
          json.size());
      var _ = storedArgumentCodec.decodeArgument(json);
    } catch (IllegalArgumentException e) {
      throw new InvalidArgumentException(
          "Invalid argument for %s: %s".formatted(this, e.getMessage()));
    }
    return json;
  }

  private Object decodeStoredArgument(ByteString json) {
    try {
      return storedArgumentCodec.decodeStoredArgument(json);
    } catch (InvalidArgumentException e) {
      throw new InvalidArgumentException(
          "This version of %s cannot read the argument of an alarm or message: %s"
              .formatted(this, e.getMessage()));
    }
  }

  private Object checkArgumentType(Record argument) {
    return argumentType.cast(checkNotNull(argument, "The argument for %s is null", this));
  }

  /** Returns whether the argument record has any component. */
  boolean hasArgumentMembers() {
    return argumentCodec.hasMembers();
  }

  /** Returns whether {@code request} has the verb and the origin that this method requires. */
  boolean acceptsRequest(CellRequest request) {
    return switch (kind) {
      case QUERY -> !request.getCommand();
      case COMMAND -> request.getCommand();
      case HANDLER -> request.getCommand() && hasTrigger(request);
    };
  }

  static boolean hasTrigger(CellRequest request) {
    return request.getTriggerCase() != CellRequest.TriggerCase.TRIGGER_NOT_SET;
  }

  /**
   * Runs the method on a new cell instance and returns its JSON result, or throws what it throws.
   */
  ByteString invokeMethod(
      TransactionContext context, CellRequest request, Transaction transaction, MemoryMeter meter)
      throws Throwable {
    Object argument =
        hasTrigger(request)
            ? decodeStoredArgument(request.getArgument())
            : argumentCodec.decodeArgument(request.getArgument());

    Object cell = (Object) constructor.invokeExact((Object) context);
    if (kind != MethodKind.QUERY) {
      transaction.allowWrites();
    }
    return resultCodec.encodeResult(
        (Object) handle.invokeExact(cell, argument),
        ResultFormat.fromRequest(request),
        kind == MethodKind.QUERY ? meter::countResultBytes : meter::countCommandResultBytes);
  }

  @Override
  public String toString() {
    return typeName + "." + name;
  }
}
