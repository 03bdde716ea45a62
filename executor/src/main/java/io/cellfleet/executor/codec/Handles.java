package io.cellfleet.executor.codec;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.UndeclaredThrowableException;

/** Method handles to application code, with every parameter and result typed as {@code Object}. */
public final class Handles {
  private Handles() {}

  /** Returns a handle to a method or constructor, whatever its access modifier. */
  public static MethodHandle createHandle(Executable executable) {
    executable.setAccessible(true);
    try {
      MethodHandle handle =
          switch (executable) {
            case Method method -> MethodHandles.lookup().unreflect(method);
            case Constructor<?> constructor ->
                MethodHandles.lookup().unreflectConstructor(constructor);
          };
      // With variable arity, asType would wrap an array argument in another array.
      return handle.asFixedArity().asType(handle.type().generic());
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot access " + executable, e);
    }
  }

  /** Calls a handle that takes one argument and declares no checked exception. */
  static Object invokeUnary(MethodHandle handle, Object argument) {
    try {
      return (Object) handle.invokeExact(argument);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new UndeclaredThrowableException(e);
    }
  }
}
