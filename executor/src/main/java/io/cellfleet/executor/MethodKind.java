package io.cellfleet.executor;

import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;

/** Whether a cell method may write, and whether clients may call it. */
public enum MethodKind {
  COMMAND(Command.class),
  QUERY(Query.class),
  HANDLER(Handler.class);

  private final Class<? extends Annotation> annotation;

  MethodKind(Class<? extends Annotation> annotation) {
    this.annotation = annotation;
  }

  static List<MethodKind> listAnnotatedKinds(Method method) {
    return Stream.of(values()).filter(kind -> method.isAnnotationPresent(kind.annotation)).toList();
  }
}
