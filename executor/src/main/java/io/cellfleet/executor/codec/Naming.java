package io.cellfleet.executor.codec;

import static com.google.common.base.Preconditions.checkArgument;

import io.cellfleet.api.StoredAs;
import java.lang.reflect.AnnotatedElement;
import java.util.regex.Pattern;

/** Which name a record component, enum constant, sealed alternative or method has. */
public enum Naming {
  /** The name in the source code, which clients see. */
  JAVA,
  /** The name in state, alarms and messages, which {@link StoredAs} overrides. */
  STORED;

  private static final Pattern IDENTIFIER =
      Pattern.compile("\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*");

  /** Throws {@link IllegalArgumentException} if {@code element} has an invalid stored name. */
  public String getName(AnnotatedElement element, String javaName) {
    StoredAs storedAs = element.getAnnotation(StoredAs.class);
    if (this == JAVA || storedAs == null) {
      return javaName;
    }
    checkArgument(
        IDENTIFIER.matcher(storedAs.value()).matches(),
        "%s has @StoredAs(\"%s\"); expected a Java identifier",
        javaName,
        storedAs.value());
    return storedAs.value();
  }
}
