package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Query;
import io.cellfleet.api.StoredValue;
import java.time.Duration;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // Two versions of the same classes.
class UpgradeTest {
  @Cell("user")
  record OldUser(CellContext context) {
    enum Plan {
      FREE
    }

    record Address(String city) {}

    record Profile(Plan plan, Address address) {}

    @Command
    public void setProfile(Profile profile) {
      openProfile().set(profile);
    }

    @Command
    public void sendProfile(Profile profile) {
      context.sendMessage(context.getCellId(), OldUser::setProfile, profile);
    }

    @Query
    public Profile getProfile() {
      return openProfile().get();
    }

    private StoredValue<Profile> openProfile() {
      return context.openValue("profile", Profile.class, createOldProfile(""));
    }
  }

  @Cell("user")
  record NewUser(CellContext context) {
    enum Plan {
      FREE,
      PAID
    }

    record Address(String city, String street) {}

    record Profile(Plan plan, Address address) {}

    @Command
    public void setProfile(Profile profile) {
      openProfile().set(profile);
    }

    @Command
    public void sendProfile(Profile profile) {
      context.sendMessage(context.getCellId(), NewUser::setProfile, profile);
    }

    @Command
    public void scheduleProfile(Profile profile) {
      context.setAlarm("update", context.getCurrentTime(), NewUser::setProfile, profile);
    }

    @Command
    public void requestDeletion() {
      context.sendMessage(context.getCellId(), NewUser::deleteUser);
    }

    @Handler
    public void deleteUser() {
      context.deleteCell();
    }

    @Query
    public Profile getProfile() {
      return openProfile().get();
    }

    private StoredValue<Profile> openProfile() {
      return context.openValue("profile", Profile.class, createNewProfile("", ""));
    }
  }

  private final TestFleet fleet = new TestFleet(OldUser.class);

  @Test
  void oldVersionKeepsNestedFieldThatItDoesNotKnow() {
    deployUser(NewUser.class).callMethod(NewUser::setProfile, createNewProfile("Oslo", "Main"));
    deployUser(OldUser.class).callMethod(OldUser::setProfile, createOldProfile("Rome"));
    assertProfileAfterUpgrade(createNewProfile("Rome", "Main"));
  }

  @Test
  void oldVersionFailsOnNewEnumConstantWithoutChangingIt() {
    var profile = new NewUser.Profile(NewUser.Plan.PAID, new NewUser.Address("Oslo", ""));
    deployUser(NewUser.class).callMethod(NewUser::setProfile, profile);
    assertThatThrownBy(() -> deployUser(OldUser.class).callMethod(OldUser::getProfile))
        .hasMessageContainingAll("'profile'", "plan: expected one of [FREE], got 'PAID'");
    assertProfileAfterUpgrade(profile);
  }

  @Test
  void newVersionReadsMissingFieldOfPendingMessageAsEmpty() {
    deployUser(OldUser.class).callMethod(OldUser::sendProfile, createOldProfile("Rome"));
    assertProfileAfterUpgrade(createNewProfile("Rome", ""));
  }

  @Test
  void alarmWithUnknownFieldWaitsForNewVersion() {
    deployUser(NewUser.class)
        .callMethod(NewUser::scheduleProfile, createNewProfile("Oslo", "Main"));
    fleet.deployVersion(OldUser.class);
    assertThatThrownBy(() -> fleet.advanceTime(Duration.ZERO))
        .hasMessageContaining("address.street: unknown name");
    assertProfileAfterUpgrade(createNewProfile("Oslo", "Main"));
  }

  @Test
  void messageToUnknownMethodWaitsForNewVersion() {
    deployUser(NewUser.class).callMethod(NewUser::requestDeletion);
    deployUser(OldUser.class).callMethod(OldUser::setProfile, createOldProfile("Rome"));
    assertThatThrownBy(fleet::deliverMessages)
        .hasMessageContaining("has no command user.deleteUser");
    assertProfileAfterUpgrade(createNewProfile("", ""));
  }

  private <C> TestCell<C> deployUser(Class<C> cellClass) {
    fleet.deployVersion(cellClass);
    return fleet.getCell(cellClass, "alice");
  }

  private void assertProfileAfterUpgrade(NewUser.Profile expected) {
    TestCell<NewUser> user = deployUser(NewUser.class);
    fleet.advanceTime(Duration.ZERO);
    assertThat(user.callMethod(NewUser::getProfile)).isEqualTo(expected);
  }

  private static OldUser.Profile createOldProfile(String city) {
    return new OldUser.Profile(OldUser.Plan.FREE, new OldUser.Address(city));
  }

  private static NewUser.Profile createNewProfile(String city, String street) {
    return new NewUser.Profile(NewUser.Plan.FREE, new NewUser.Address(city, street));
  }
}
