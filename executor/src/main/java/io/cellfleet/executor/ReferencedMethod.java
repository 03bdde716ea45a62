package io.cellfleet.executor;

import static com.google.common.base.Preconditions.checkArgument;

import io.cellfleet.api.TaskReference;
import io.cellfleet.executor.schema.ClassFiles;
import io.cellfleet.executor.schema.ReferenceAdapters;
import java.io.Serializable;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;

/** The two parts of a method reference such as {@code Cart::addItem}. */
record ReferencedMethod(Class<?> cellClass, String name) {
  private static final String EXPECTED_REFERENCE =
      "Expected a method reference of the form CellClass::method, got a lambda or another object";

  /** Each method reference expression has a class of its own, so it is analyzed once. */
  private static final ClassValue<AtomicReference<ReferencedMethod>> CACHE =
      new ClassValue<>() {
        @Override
        protected AtomicReference<ReferencedMethod> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  static ReferencedMethod of(Serializable reference) {
    return CACHE
        .get(reference.getClass())
        .updateAndGet(cached -> cached == null ? analyzeReference(reference) : cached);
  }

  /** Returns the declaring class and the name of the static method that {@code reference} names. */
  static ReferencedMethod ofTask(TaskReference<?, ?> reference) {
    return CACHE
        .get(reference.getClass())
        .updateAndGet(cached -> cached == null ? analyzeTaskReference(reference) : cached);
  }

  private static ReferencedMethod analyzeTaskReference(Serializable reference) {
    SerializedLambda lambda = serializeLambda(reference);
    String className = lambda.getImplClass().replace('/', '.');
    try {
      return new ReferencedMethod(
          Class.forName(className, false, reference.getClass().getClassLoader()),
          lambda.getImplMethodName());
    } catch (ClassNotFoundException e) {
      throw new IllegalArgumentException("Cannot load the task's class " + className, e);
    }
  }

  private static SerializedLambda serializeLambda(Serializable reference) {
    SerializedLambda lambda;
    try {
      Method writeReplace = reference.getClass().getDeclaredMethod("writeReplace");
      writeReplace.setAccessible(true);
      lambda = (SerializedLambda) writeReplace.invoke(reference);
    } catch (ReflectiveOperationException | ClassCastException e) {
      throw new IllegalArgumentException(EXPECTED_REFERENCE, e);
    }
    checkArgument(!lambda.getImplMethodName().startsWith("lambda$"), EXPECTED_REFERENCE);
    return lambda;
  }

  private static ReferencedMethod analyzeReference(Serializable reference) {
    SerializedLambda lambda = serializeLambda(reference);
    // The receiver's type, because the declaring class of an inherited method is not the cell
    // class.
    MethodType type =
        MethodType.fromMethodDescriptorString(
            lambda.getInstantiatedMethodType(), reference.getClass().getClassLoader());
    return new ReferencedMethod(
        type.parameterType(0), getTargetName(lambda, reference.getClass().getClassLoader()));
  }

  private static String getTargetName(SerializedLambda lambda, ClassLoader loader) {
    if (lambda.getImplMethodKind() != MethodHandleInfo.REF_invokeStatic) {
      return lambda.getImplMethodName();
    }
    checkArgument(lambda.getCapturedArgCount() == 0, EXPECTED_REFERENCE);
    return ReferenceAdapters.findTargetName(
            new ClassFiles(),
            loader,
            lambda.getImplClass(),
            lambda.getImplMethodName(),
            lambda.getImplMethodSignature())
        .orElseThrow(() -> new IllegalArgumentException(EXPECTED_REFERENCE));
  }
}
