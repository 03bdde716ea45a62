package io.cellfleet.executor;

import org.jspecify.annotations.Nullable;

/**
 * Sets the calling thread's context class loader while application code runs, because {@link
 * java.util.ServiceLoader} and many libraries find classes and resources through it.
 */
final class ContextClassLoaderScope implements AutoCloseable {
  private final @Nullable ClassLoader previousLoader =
      Thread.currentThread().getContextClassLoader();

  ContextClassLoaderScope(ClassLoader loader) {
    Thread.currentThread().setContextClassLoader(loader);
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previousLoader);
  }
}
