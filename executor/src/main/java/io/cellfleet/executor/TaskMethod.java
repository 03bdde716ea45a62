package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.cellfleet.api.Task;
import io.cellfleet.api.TaskContext;
import io.cellfleet.core.proto.StoredTask;
import io.cellfleet.executor.codec.Handles;
import io.cellfleet.executor.codec.ValueCodec;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One validated {@link Task} method of a cell type. Immutable and thread-safe. */
public final class TaskMethod {
  private static final int MAX_TIMEOUT_SECONDS = 600;
  private static final int MAX_BACKOFF_SECONDS = 3_600;

  private final String typeName;
  private final Method method;
  private final Task limits;
  private final StoredArgument argument;

  /** Takes an argument and a context, and returns the result. */
  private final MethodHandle handle;

  private TaskMethod(String typeName, Method method) {
    this.typeName = typeName;
    this.method = method;
    limits = requireNonNull(method.getAnnotation(Task.class));
    checkSignature(method);
    checkRange("maxAttempts", limits.maxAttempts(), Integer.MAX_VALUE);
    checkRange("timeoutSeconds", limits.timeoutSeconds(), MAX_TIMEOUT_SECONDS);
    checkRange("maxBackoffSeconds", limits.maxBackoffSeconds(), MAX_BACKOFF_SECONDS);
    argument = new StoredArgument(typeName, method, method.getParameterTypes()[0]);
    handle = Handles.createHandle(method);
    var _ = ValueCodec.forOutcome(getResultType());
  }

  /**
   * Returns the tasks that {@code cellClass} declares or inherits, by their stored names.
   *
   * @param methodNames the stored names of its commands and handlers
   * @throws IllegalArgumentException if one is invalid
   */
  static Map<String, TaskMethod> findTasks(
      String typeName, Class<?> cellClass, Set<String> methodNames) {
    Map<String, TaskMethod> tasks = new TreeMap<>();
    for (Class<?> type = cellClass; type != null; type = type.getSuperclass()) {
      for (Method method : type.getDeclaredMethods()) {
        if (method.isAnnotationPresent(Task.class)) {
          try {
            var task = new TaskMethod(typeName, method);
            checkArgument(
                !methodNames.contains(task.getStoredName())
                    && tasks.put(task.getStoredName(), task) == null,
                "another method is also stored as '%s'",
                task.getStoredName());
          } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                "task %s: %s".formatted(method.getName(), e.getMessage()), e);
          }
        }
      }
    }
    return Collections.unmodifiableMap(tasks);
  }

  private static void checkSignature(Method method) {
    checkArgument(
        Modifier.isPublic(method.getModifiers()) && Modifier.isStatic(method.getModifiers()),
        "expected a public static method, because a task cannot use its cell's state");
    List<Class<?>> parameters = List.of(method.getParameterTypes());
    checkArgument(
        parameters.size() == 2
            && parameters.getFirst().isRecord()
            && parameters.getLast() == TaskContext.class,
        "expected a record and a TaskContext as the parameters, got %s",
        parameters);
    checkArgument(
        OutcomeType.isResultType(method.getReturnType()),
        "expected a record as the return type, or a sealed interface of records, got %s",
        method.getReturnType().getName());
  }

  private static void checkRange(String name, int value, int maxValue) {
    checkArgument(
        value >= 1 && value <= maxValue, "%s is %s, expected 1 to %s", name, value, maxValue);
  }

  public String getTypeName() {
    return typeName;
  }

  public String getStoredName() {
    return argument.getStoredName();
  }

  StoredArgument getArgument() {
    return argument;
  }

  Class<?> getResultType() {
    return method.getReturnType();
  }

  /** Returns whether {@code reference} names this method. */
  boolean isNamedBy(ReferencedMethod reference) {
    return method.getName().equals(reference.name())
        && method.getDeclaringClass().isAssignableFrom(reference.cellClass());
  }

  /** Returns a task without an idempotency key and an argument. */
  StoredTask.Builder createTask() {

    return StoredTask.newBuilder()
        .setMethod(getStoredName())
        .setMaxAttempts(limits.maxAttempts())
        .setTimeoutSeconds(limits.timeoutSeconds())
        .setMaxBackoffSeconds(limits.maxBackoffSeconds());
  }

  /** Returns the result of the application's method, or throws what it throws. */
  Object invokeMethod(Object decodedArgument, TaskContext context) throws Throwable {
    return (Object) handle.invokeExact(decodedArgument, (Object) context);
  }

  @Override
  public String toString() {
    return typeName + "." + method.getName();
  }
}
