package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.MethodReference;
import io.cellfleet.api.Query;
import io.cellfleet.api.Replaces;
import io.cellfleet.api.State;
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
      openMap(access).put(1L, createRecord(access, access.amount()));
    }

    /** Reads the stored record, and stores a new instance under another key. */
    @Command
    public void copyAmount(Access access) throws ReflectiveOperationException {
      openMap(access).put(2L, createRecord(access, getAmount(access).amount()));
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

    private Object createRecord(Access access, long amount) throws ReflectiveOperationException {
      var constructor = loadClass(access).getDeclaredConstructors()[0];
      return constructor.newInstance(
          Stream.generate(() -> amount).limit(constructor.getParameterCount()).toArray());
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

    record Shortened(long cents) {}

    record Extended(long cents, long fee, long tax) {}

    Changed(CellContext context) {
      super(context);
    }
  }

  @Cell("account")
  @State(name = "day-*", keyType = Long.class, type = ChangedDays.Annotated.class)
  public static final class ChangedDays extends Account {
    record Renamed(long amountCents, long fee) {}

    record Annotated(@StoredAs("cents") long amountCents, long fee) {}

    ChangedDays(CellContext context) {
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

  @Cell("account")
  @Replaces("account.balance[Long]<Shortened>.fee")
  public static final class Shortening extends Account {
    record Shortened(long cents) {}

    Shortening(CellContext context) {
      super(context);
    }
  }

  @Cell("account")
  public static final class Copying extends Account {
    record Balance(long cents, long fee) {}

    record RenamedCopy(long amountCents, long fee) {}

    Copying(CellContext context) {
      super(context);
    }
  }

  @Cell("account")
  @State(name = "balance", keyType = Long.class, type = Declaring.Balance.class)
  @State(name = "day-*", keyType = long.class, type = Declaring.Balance.class)
  public static final class Declaring extends Account {
    record Balance(long cents, long fee) {}

    Declaring(CellContext context) {
      super(context);
    }
  }

  @Cell("account")
  @Replaces("account.balance[Long]")
  public static final class Abandoning extends Account {
    record Balance(long cents, long fee) {}

    Abandoning(CellContext context) {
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
  private final Version<Copying> copying =
      new Version<>(fleet, Copying.class, Copying::setAmount, Copying::getAmount);
  private final Version<Declaring> declaring =
      new Version<>(fleet, Declaring.class, Declaring::setAmount, Declaring::getAmount);
  private final Version<Abandoning> abandoning =
      new Version<>(fleet, Abandoning.class, Abandoning::setAmount, Abandoning::getAmount);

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
  void refusesAnotherNameForTheState() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Changed.class);

    assertThatThrownBy(() -> changed.getAmount("funds", "Annotated"))
        .hasMessageContaining("account.balance[Long]")
        .hasMessageContaining(
            "@State(name = \"balance\", keyType = Long.class, type = Balance.class)");
    assertThat(changed.getAmount("balance", "Annotated")).isEqualTo(500);
  }

  @Test
  void refusesToStartIfAnotherNameForTheStateIsDeclared() {
    original.setAmount("funds", "Balance");

    assertThatThrownBy(() -> fleet.deployVersion(Declaring.class))
        .hasMessageContaining("@Replaces(\"account.funds[Long]\")");
  }

  @Test
  void acceptsNewNameIfTheRecordedOnesAreDeclared() {
    original.setAmount("balance", "Balance");
    original.setAmount("day-1", "Balance");
    fleet.deployVersion(Declaring.class);

    declaring.setAmount("day-2", "Balance");

    assertThat(declaring.getAmount("day-1", "Balance")).isEqualTo(500);
    assertThat(declaring.getAmount("day-2", "Balance")).isEqualTo(500);
    fleet.deployVersion(Original.class);
    assertThat(original.getAmount("day-2", "Balance")).isEqualTo(500);
  }

  @Test
  void refusesAnotherNameBesideAnOutdatedDeclaration() {
    fleet.deployVersion(Declaring.class);

    assertThatThrownBy(() -> declaring.setAmount("funds", "Balance"))
        .hasMessageContaining("@State(name = \"funds\"");
  }

  @Test
  void acceptsNewNameIfTheRecordedOneIsReplaced() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Abandoning.class);

    abandoning.setAmount("funds", "Balance");

    assertThat(abandoning.getAmount("funds", "Balance")).isEqualTo(500);
  }

  @Test
  void refusesRenamedCopyOfClass() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Copying.class);
    assertThat(copying.getAmount("balance", "Balance")).isEqualTo(500);

    assertThatThrownBy(() -> copying.getAmount("balance", "RenamedCopy"))
        .hasMessageContaining("@StoredAs(\"cents\")");
  }

  @Test
  void refusesRemovalOfFieldWithoutReplaces() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Changed.class);

    assertThatThrownBy(() -> changed.getAmount("balance", "Shortened"))
        .hasMessageContaining("@Replaces(\"account.balance[Long]<Shortened>.fee\")");
  }

  @Test
  void copiesRecordWhoseFieldWasRemovedAsTheRefusalAdvises() {
    original.setAmount("balance", "Balance");
    fleet.deployVersion(Shortening.class);

    TestCell<Shortening> account = fleet.getCell(Shortening.class, "alice");
    var access = new Access("balance", "Shortened", 0);
    account.callMethod(Shortening::copyAmount, access);

    assertThat(account.callMethod(Shortening::getAmount, access).amount()).isEqualTo(500);
  }

  @Test
  void requiresDeclarationOfComputedNamesBeyondTheLimit() {
    for (int index = 0; index < 100; index++) {
      original.setAmount("day-" + index, "Balance");
    }

    assertThatThrownBy(() -> fleet.deployVersion(Changed.class))
        .hasMessageContaining("@State(name = \"day-");
    fleet.deployVersion(Declaring.class);
    assertThat(declaring.getAmount("day-99", "Balance")).isEqualTo(500);
    assertThatThrownBy(() -> declaring.getAmount("date-99", "Balance"))
        .hasMessageContaining("account.date-99[Long] is new");
    fleet.deployVersion(Original.class);
    original.setAmount("day-100", "Balance");
  }

  @Test
  void recordsComputedNamesAsOneStateBeyondTheLimit() {
    for (int index = 0; index < 100; index++) {
      original.setAmount("day-" + index, "Balance");
    }
    fleet.deployVersion(ChangedDays.class);
    var changedDays =
        new Version<>(fleet, ChangedDays.class, ChangedDays::setAmount, ChangedDays::getAmount);

    assertThatThrownBy(() -> changedDays.getAmount("day-99", "Renamed"))
        .hasMessageContaining("account.*[Long].cents was removed");
    assertThat(changedDays.getAmount("day-99", "Annotated")).isEqualTo(500);
  }
}
