package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Query;
import io.cellfleet.api.Replaces;
import io.cellfleet.api.StoredAs;
import io.cellfleet.api.StoredMap;
import java.lang.reflect.InvocationTargetException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** State that only reflection opens is recorded at its first open, and checked from then on. */
@SuppressWarnings({"SameNameButDifferent", "UnusedVariable"}) // Versions of reflected records.
class UnscannedStateTest {
  public record Access(String state, String className, long amount) {}

  public record Amount(long amount) {}

  /** Stores an amount in the first component of a record that is nested in the cell class. */
  public abstract static class Account {
    private final CellContext context;

    Account(CellContext context) {
      this.context = context;
    }

    @Command
    public void setAmount(Access access) throws ReflectiveOperationException {
      var constructor = loadClass(access).getDeclaredConstructors()[0];
      Object[] values =
          Stream.generate(access::amount).limit(constructor.getParameterCount()).toArray();
      openMap(access).put(1L, constructor.newInstance(values));
    }

    @Query
    public Amount getAmount(Access access) throws ReflectiveOperationException {
      try {
        Object value = openMap(access).get(1L).orElseThrow();
        return new Amount(
            (Long) value.getClass().getRecordComponents()[0].getAccessor().invoke(value));
      } catch (InvocationTargetException _) {
        // Reflection wraps the error that aborts the call, and cell code may well catch that.
        return new Amount(0);
      }
    }

    @SuppressWarnings("unchecked")
    private StoredMap<Long, Object> openMap(Access access) throws ReflectiveOperationException {
      return (StoredMap<Long, Object>)
          CellContext.class
              .getMethod("openMap", String.class, Class.class, Class.class)
              .invoke(context, access.state(), Long.class, loadClass(access));
    }

    private Class<?> loadClass(Access access) throws ClassNotFoundException {
      return Class.forName(getClass().getName() + "$" + access.className());
    }
  }

  @Cell("account")
  public static final class Original extends Account {
    record Balance(long cents, long fee) {}

    record Bonus(long points) {}

    Original(CellContext context) {
      super(context);
    }
  }

  @Cell("account")
  public static final class Changed extends Account {
    record Renamed(long amountCents, long fee) {}

    record Swapped(long fee, long cents) {}

    record Retyped(String cents, long fee) {}

    record Annotated(@StoredAs("cents") long amountCents, long fee) {}

    record Extended(long cents, long fee, long tax) {}

    Changed(CellContext context) {
      super(context);
    }
  }

  @Cell("account")
  @Replaces("account.balance[Long].fee")
  public static final class Replacing extends Account {
    record Balance(long cents, long tax) {}

    Replacing(CellContext context) {
      super(context);
    }
  }

  private record Version<C>(
      TestFleet fleet,
      Class<C> cellClass,
      MethodReference<C, Access> setter,
      TestCell.ResultReference<C, Access, Amount> getter) {
    void setAmount(String state, String className) {
      fleet.getCell(cellClass, "alice").callMethod(setter, new Access(state, className, 500));
    }

    long getAmount(String state, String className) {
      return fleet
          .getCell(cellClass, "alice")
          .callMethod(getter, new Access(state, className, 0))
          .amount();
    }
  }

  private final TestFleet fleet = new TestFleet(Original.class);
  private final Version<Original> original =
      new Version<>(fleet, Original.class, Original::setAmount, Original::getAmount);
  private final Version<Changed> changed =
      new Version<>(fleet, Changed.class, Changed::setAmount, Changed::getAmount);
  private final Version<Replacing> replacing =
      new Version<>(fleet, Replacing.class, Replacing::setAmount, Replacing::getAmount);

  @Test
  void refusesRenameInStateThatIsOpenedByReflection() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Changed.class);

    assertThatThrownBy(() -> changed.getAmount("balance", "Renamed"))
        .hasMessageContaining("account.balance[Long].cents was removed from class Renamed");
    assertThatThrownBy(() -> changed.setAmount("balance", "Swapped"))
        .hasMessageContaining("account.balance[Long].fee now precedes cents");
    assertThatThrownBy(() -> changed.getAmount("balance", "Retyped"))
        .hasMessageContaining("account.balance[Long].cents is stored as long");
    assertThat(changed.getAmount("balance", "Annotated")).isEqualTo(500);
  }

  @Test
  void acceptsAdditionAndItsRollback() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Changed.class);
    assertThat(changed.getAmount("balance", "Extended")).isEqualTo(500);

    fleet.deployVersion(Original.class);

    assertThat(original.getAmount("balance", "Balance")).isEqualTo(500);
  }

  @Test
  void acceptsEarlierVersionThatOpensTheStateAfterTheLaterOne() {
    fleet.deployVersion(Replacing.class);
    replacing.setAmount("balance", "Balance");

    fleet.deployVersion(Original.class);

    assertThat(original.getAmount("balance", "Balance")).isEqualTo(500);
  }

  @Test
  void acceptsUnrelatedClassesOfOneVersion() {
    original.setAmount("balance", "Balance");
    original.setAmount("balance", "Bonus");

    fleet.deployVersion(Original.class);

    assertThat(original.getAmount("balance", "Balance")).isEqualTo(500);
    assertThat(original.getAmount("balance", "Bonus")).isEqualTo(500);
  }

  @Test
  void recordsComputedNamesAsOneStateBeyondTheLimit() {
    for (int index = 0; index < 100; index++) {
      original.setAmount("day-" + index, "Balance");
    }
    fleet.deployVersion(Changed.class);

    assertThatThrownBy(() -> changed.getAmount("day-99", "Renamed"))
        .hasMessageContaining("account.*[Long].cents was removed");
    assertThat(changed.getAmount("day-99", "Annotated")).isEqualTo(500);
  }
}
