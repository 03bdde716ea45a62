package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Query;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The compiler gives a public class a bridge to each public method of a non-public superclass. */
public class InheritanceTest {
  public record Count(int count) {}

  abstract static class Base implements Supplier<Count> {
    @Query
    @Override
    public Count get() {
      return new Count(1);
    }

    @Command
    public Count echoCount(Count count) {
      return count;
    }

    @Command
    public void resetCount() {}

    @Handler
    public void expireCount() {}
  }

  @Cell("derived")
  public static final class Derived extends Base {
    Derived(CellContext context) {}

    /** Is not annotated, and so is not exposed. */
    @Override
    public void resetCount() {}

    @Query
    public Count getZero() {
      return new Count(0);
    }
  }

  abstract static class InvalidBase {
    @Command
    void resetCount() {}
  }

  @Cell("invalid")
  public static final class Invalid extends InvalidBase {
    Invalid(CellContext context) {}

    @Command
    public void doNothing() {}
  }

  @Test
  void servesMethodsOfNonPublicSuperclass() {
    Application application = Application.fromClasses(List.of(Derived.class));
    assertThat(application.listClientMethods())
        .map(CellMethod::getName)
        .containsExactly("echoCount", "get", "getZero");
    MethodReference.WithoutArgument<Derived> handler = Derived::expireCount;
    assertThat(application.resolveReference(handler).getKind()).isEqualTo(MethodKind.HANDLER);
    try (var host = new TestHost(application, ExecutionLimits.DEFAULT)) {
      assertThat(host.callMethod("derived/1/echoCount", "{'count':7}")).isEqualTo("{'count':7}");
    }
  }

  @Test
  void refusesAnnotatedNonPublicMethodOfSuperclass() {
    assertThatThrownBy(() -> Application.fromClasses(List.of(Invalid.class)))
        .hasMessageContaining("method resetCount: expected a public instance method");
  }
}
