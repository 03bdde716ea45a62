package io.cellfleet.client.jackson.databind.annotation;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** Replaces the annotation of Jackson 2, which also has another package than that of Jackson 3. */
@Retention(RetentionPolicy.RUNTIME)
public @interface JsonNaming {
  Class<?> value();
}
