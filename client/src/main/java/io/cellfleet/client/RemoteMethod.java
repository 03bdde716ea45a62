package io.cellfleet.client;

import io.cellfleet.api.Command;
import io.cellfleet.api.CommandReply;
import io.cellfleet.api.Query;
import java.io.Serializable;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The command or query that a method reference such as {@code Cart::addItem} names.
 *
 * @param resultType {@code Void.class} for a method without a result
 */
record RemoteMethod(String name, boolean isCommand, Class<?> resultType) {
  private static final String EXPECTED_REFERENCE =
      "method is a lambda or another object, expected a reference of the form CellClass::method";

  /** Each method reference expression has a class of its own, so it is analyzed once. */
  private static final ClassValue<AtomicReference<RemoteMethod>> CACHE =
      new ClassValue<>() {
        @Override
        protected AtomicReference<RemoteMethod> computeValue(Class<?> type) {
          return new AtomicReference<>();
        }
      };

  static RemoteMethod resolveReference(Serializable reference) {
    AtomicReference<RemoteMethod> entry = CACHE.get(reference.getClass());
    RemoteMethod method = entry.get();
    if (method == null) {
      method = describeMethod(findMethod(reference));
      entry.set(method);
    }
    return method;
  }

  private static RemoteMethod describeMethod(Method method) {
    boolean isCommand = method.isAnnotationPresent(Command.class);
    if (!isCommand && !method.isAnnotationPresent(Query.class)) {
      throw new IllegalArgumentException(
          "method=%s::%s has neither @Command nor @Query, so a client cannot call it"
              .formatted(method.getDeclaringClass().getName(), method.getName()));
    }
    Class<?> returnType = method.getReturnType();
    if (returnType == CommandReply.class) {
      returnType =
          (Class<?>)
              ((ParameterizedType) method.getGenericReturnType()).getActualTypeArguments()[0];
    }
    return new RemoteMethod(
        method.getName(), isCommand, returnType == void.class ? Void.class : returnType);
  }

  private static Method findMethod(Serializable reference) {
    try {
      Method writeReplace = reference.getClass().getDeclaredMethod("writeReplace");
      writeReplace.setAccessible(true);
      if (!(writeReplace.invoke(reference) instanceof SerializedLambda lambda)
          || lambda.getCapturedArgCount() > 0
          || lambda.getImplMethodKind() == MethodHandleInfo.REF_invokeStatic) {
        throw new IllegalArgumentException(EXPECTED_REFERENCE);
      }
      ClassLoader loader = reference.getClass().getClassLoader();
      // The receiver's type, because it may override the method of the declaring class.
      Class<?> cellClass =
          MethodType.fromMethodDescriptorString(lambda.getInstantiatedMethodType(), loader)
              .parameterType(0);
      return cellClass.getMethod(
          lambda.getImplMethodName(),
          MethodType.fromMethodDescriptorString(lambda.getImplMethodSignature(), loader)
              .parameterArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(EXPECTED_REFERENCE + " to a public method", e);
    }
  }
}
