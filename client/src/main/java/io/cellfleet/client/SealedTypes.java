package io.cellfleet.client;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.NopAnnotationIntrospector;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.module.SimpleModule;

/**
 * Maps a value of a sealed interface as a node does: the member {@code @type} has the simple name
 * of its record. Jackson's own annotations take precedence.
 */
final class SealedTypes extends NopAnnotationIntrospector {
  private static final JsonTypeInfo.Value TYPE_INFO =
      JsonTypeInfo.Value.construct(
          JsonTypeInfo.Id.NAME, JsonTypeInfo.As.PROPERTY, "@type", null, false, null, null);

  private SealedTypes() {}

  static SimpleModule createModule() {
    return new SimpleModule(SealedTypes.class.getName()) {
      @Override
      public void setupModule(SetupContext context) {
        context.appendAnnotationIntrospector(new SealedTypes());
      }
    };
  }

  @Override
  public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
      MapperConfig<?> config, Annotated annotated) {
    return isSealedInterface(annotated) ? TYPE_INFO : null;
  }

  @Override
  public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated annotated) {
    return isSealedInterface(annotated)
            && ApplicationAnnotations.findAnnotation(annotated, JsonTypeInfo.class) == null
        ? streamAlternatives(annotated.getRawType())
            .map(type -> new NamedType(type, type.getSimpleName()))
            .toList()
        : null;
  }

  private static boolean isSealedInterface(Annotated annotated) {
    return annotated instanceof AnnotatedClass
        && annotated.getRawType().isInterface()
        && annotated.getRawType().isSealed()
        && streamAlternatives(annotated.getRawType()).allMatch(Class::isRecord);
  }

  private static Stream<Class<?>> streamAlternatives(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(SealedTypes::streamAlternatives)
        : Stream.of(type);
  }
}
