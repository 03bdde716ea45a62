package io.cellfleet.client;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.annotation.Annotation;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Reads the Jackson annotations of the application's records. The published jar has its own copy of
 * Jackson in another package, which would otherwise ignore them. Thread-safe.
 *
 * <p>Annotations, their elements and their enum constants are matched by name, so the application
 * may have any version of them.
 */
final class ApplicationAnnotations extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  /** Must equal the prefix of the relocations in {@code client/pom.xml}. */
  private static final String RELOCATION_PREFIX = "io.cellfleet.client.shaded.";

  static <A extends Annotation> @Nullable A findAnnotation(Annotated annotated, Class<A> type) {
    A annotation = annotated.getAnnotation(type);
    if (annotation != null) {
      return annotation;
    }
    return annotated
        .annotations()
        .filter(other -> isCounterpart(other.annotationType(), type))
        .findFirst()
        .map(original -> type.cast(convertValue(original, type)))
        .orElse(null);
  }

  /** Jackson 3 has moved {@code JsonNaming} to another package, unlike {@code JsonProperty}. */
  private static boolean isCounterpart(Class<?> original, Class<?> type) {
    return type == JsonNaming.class
        ? original.getName().endsWith(".jackson.databind.annotation.JsonNaming")
        : type.getName().equals(RELOCATION_PREFIX + original.getName());
  }

  @Override
  protected <A extends Annotation> @Nullable A _findAnnotation(Annotated annotated, Class<A> type) {
    return findAnnotation(annotated, type);
  }

  @Override
  protected boolean _hasAnnotation(Annotated annotated, Class<? extends Annotation> type) {
    return findAnnotation(annotated, type) != null;
  }

  @Override
  protected boolean _hasOneOf(Annotated annotated, Class<? extends Annotation>[] types) {
    return Stream.of(types).anyMatch(type -> _hasAnnotation(annotated, type));
  }

  /** Refuses a tree of the application's Jackson, which would be written as its bean properties. */
  @Override
  public @Nullable Object findSerializer(MapperConfig<?> config, Annotated annotated) {
    if (annotated instanceof AnnotatedClass) {
      for (Class<?> type = annotated.getRawType(); type != null; type = type.getSuperclass()) {
        if (type != JsonNode.class && type.getName().endsWith(".jackson.databind.JsonNode")) {
          throw new IllegalArgumentException(
              "argument contains a %s, expected a record or a Map".formatted(type.getName()));
        }
      }
    }
    return super.findSerializer(config, annotated);
  }

  /** The superclass reads the annotations of enum constants without {@link #_findAnnotation}. */
  @Override
  public String[] findEnumValues(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[] names) {
    for (int index = 0; index < constants.length; index++) {
      JsonProperty property = findConstantAnnotation(type, constants[index], JsonProperty.class);
      if (property != null && !property.value().isEmpty()) {
        names[index] = property.value();
      }
    }
    return names;
  }

  @Override
  public void findEnumAliases(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[][] aliases) {
    for (int index = 0; index < constants.length; index++) {
      JsonAlias alias = findConstantAnnotation(type, constants[index], JsonAlias.class);
      if (alias != null) {
        aliases[index] = alias.value();
      }
    }
  }

  private static <A extends Annotation> @Nullable A findConstantAnnotation(
      AnnotatedClass enumType, Enum<?> constant, Class<A> type) {
    for (Annotated field : enumType.fields()) {
      if (field.getName().equals(constant.name())) {
        return findAnnotation(field, type);
      }
    }
    return null;
  }

  /** Converts an annotation, or the value of one of its elements, to the relocated {@code type}. */
  private static Object convertValue(Object value, Class<?> type) {
    if (value instanceof Annotation annotation) {
      return Proxy.newProxyInstance(
          type.getClassLoader(),
          new Class<?>[] {type},
          (proxy, element, arguments) ->
              element.getDeclaringClass() == type
                  ? readElement(annotation, element)
                  : element.invoke(annotation, arguments));
    }
    if (value instanceof Enum<?> constant) {
      return Stream.of(type.getEnumConstants())
          .filter(candidate -> ((Enum<?>) candidate).name().equals(constant.name()))
          .findFirst()
          .orElseThrow(() ->
              new IllegalArgumentException(
                  "The client's Jackson lacks %s.%s".formatted(type.getSimpleName(), constant)));
    }
    if (value instanceof Object[] elements) {
      var converted = (Object[]) Array.newInstance(type.getComponentType(), elements.length);
      Arrays.setAll(converted, index -> convertValue(elements[index], type.getComponentType()));
      return converted;
    }
    return value instanceof Class<?> valueClass ? findRelocatedClass(valueClass) : value;
  }

  private static Object readElement(Annotation annotation, Method element)
      throws ReflectiveOperationException {
    Method original;
    try {
      original = annotation.annotationType().getMethod(element.getName());
    } catch (NoSuchMethodException e) {
      // The application's version of the annotation is older.
      return element.getDefaultValue();
    }
    Object value = original.invoke(annotation);
    return Objects.deepEquals(value, original.getDefaultValue())
        ? element.getDefaultValue()
        : convertValue(value, element.getReturnType());
  }

  /** Returns the client's copy of a class of Jackson, and any other class itself. */
  private static Class<?> findRelocatedClass(Class<?> original) {
    try {
      return Class.forName(
          original.getName().contains(".jackson.databind.PropertyNamingStrateg")
              ? PropertyNamingStrategies.class.getName() + "$" + original.getSimpleName()
              : RELOCATION_PREFIX + original.getName());
    } catch (ClassNotFoundException e) {
      return original;
    }
  }
}
