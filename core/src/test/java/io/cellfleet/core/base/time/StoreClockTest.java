package io.cellfleet.core.base.time;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.testing.TestEnvironment;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wall clock has the right rate, but a wrong date unless a test corrects it. */
class StoreClockTest {
  private final TestEnvironment environment = new TestEnvironment(1);
  private final StoreClock clock = environment.storeClock;
  private boolean incarnationEnded;
  private final ExpiryHorizon horizon =
      new ExpiryHorizon(environment.scope, clock, _ -> incarnationEnded = true);

  @BeforeEach
  void startTimers() {
    horizon.startTimers();
  }

  /** The true time's lead over the monotonic clock. */
  private long trueOffsetMillis = 1_800_000_000_000L;

  @Test
  void boundsContainTrueTimeAndLatestIsCloseToIt() {
    var leadsMillis = new LongSummaryStatistics();
    for (int requestCount = 0; requestCount < 2_000; requestCount++) {
      ClockReading requestReading = clock.readLocalClocks();
      runForRandomMillis(75);
      long headerSeconds = getTrueSeconds();
      runForRandomMillis(75);
      clock.observeHeader(headerSeconds, requestReading);
      runForRandomMillis(1_200);

      assertThat(clock.getEarliestSeconds()).isEqualTo(headerSeconds);
      leadsMillis.accept(clock.getLatestSeconds() * 1_000 - getTrueMillis());
    }

    assertThat(leadsMillis.getMin()).isNotNegative();
    // Rounding up accounts for 500 ms. One header alone would give over 1,500 ms.
    assertThat(leadsMillis.getAverage()).isLessThan(800);
  }

  @Test
  void recoversFromOneHeaderInTheFuture() {
    observeHeaders(1, 3_600);
    observeHeaders(10, 0);

    assertThat(clock.getDateSeconds()).isEqualTo(getTrueSeconds());
  }

  @Test
  void recoversFromFutureDatesThatWereThemselvesOutOfOrder() {
    observeHeaders(1, 3_600);
    observeHeaders(1, 3_590);
    observeHeaders(10, 0);

    assertThat(clock.getDateSeconds()).isEqualTo(getTrueSeconds());
  }

  @Test
  void retainsRecordStampedWhileTheDateWasBehind() {
    observeHeaders(300, 0);
    observeHeaders(25, -3_600);
    long stampSeconds = horizon.getStampSeconds();
    observeHeaders(150, 0);

    assertThat(horizon.getDateSeconds()).isLessThanOrEqualTo(stampSeconds);
  }

  @Test
  void endsIncarnationThreeMinutesAfterFutureDateIsCorrected() {
    observeHeaders(300, 86_400);
    observeHeaders(150, 0);
    assertThat(incarnationEnded).isFalse();

    observeHeaders(60, 0);
    assertThat(incarnationEnded).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400, -20, 20, 86_400})
  void boundsContainTrueTimeWhileHeadersAreWrong(long errorSeconds) {
    observeHeaders(20, 0);
    observeHeaders(85, errorSeconds);

    assertThat(getTrueSeconds()).isBetween(clock.getEarliestSeconds(), clock.getLatestSeconds());
    assertThat(stampRequest().getDateUnconfirmed()).isTrue();

    observeHeaders(1, 0);
    assertTimeIsCurrent();
  }

  @Test
  void oneContradictingHeaderDelaysAlarms() {
    observeHeaders(20, 86_400);
    observeHeaders(1, 0);

    assertThat(clock.getEarliestSeconds()).isEqualTo(getTrueSeconds());
  }

  @Test
  void forgetsWrongInitialDate() {
    observeHeaders(2, 3_600);
    observeHeaders(95, 0);
    assertTimeIsCurrent();

    observeHeaders(2, 600);
    assertThat(clock.getEarliestSeconds()).isLessThanOrEqualTo(getTrueSeconds());
  }

  @Test
  void ignoresFutureDateWhileWrongInitialDateIsUnconfirmed() {
    observeHeaders(2, 3_600);
    observeHeaders(30, 0);
    observeHeaders(2, 600);

    assertThat(getTrueSeconds() - clock.getEarliestSeconds()).isBetween(0L, 1L);
  }

  @Test
  void responseFromBeforePauseLeavesClockStale() {
    observeHeaders(20, 0);
    Runnable deliverResponse = startRequest();
    environment.loop.runFor(Duration.ofHours(1));

    deliverResponse.run();
    assertThat(clock.isStale()).isTrue();

    observeHeaders(1, 0);
    assertTimeIsCurrent();
  }

  @Test
  void responseFromBeforeSuspensionOfBothClocksDoesNotRestoreOldTime() {
    observeHeaders(20, 0);
    Runnable deliverResponse = startRequest();
    trueOffsetMillis += 3_600_000;
    observeHeaders(1, 0);

    deliverResponse.run();

    assertThat(stampRequest().getDateUnconfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 3_600_000})
  void latestTimeIncludesSuspensionThatOnlyWallClockShows(long suspensionMillis) {
    observeHeaders(20, 0);
    trueOffsetMillis += suspensionMillis;
    environment.loop.wallOffsetMillis += suspensionMillis;
    assertThat(clock.getLatestSeconds()).isGreaterThanOrEqualTo(getTrueSeconds());

    observeHeaders(1, 0);
    assertTimeIsCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void toleratesStepOfWallClock(long stepMillis) {
    observeHeaders(20, 0);
    environment.loop.wallOffsetMillis += stepMillis;
    assertThat(getTrueSeconds()).isBetween(clock.getEarliestSeconds(), clock.getLatestSeconds());

    observeHeaders(1, 0);
    assertTimeIsCurrent();
  }

  @Test
  void givesCellsNoTimeBeforeTheDateCheck() {
    observeHeaders(20, 0);

    assertThat(clock.stampRequest(CellRequest.getDefaultInstance(), false).getDateUnconfirmed())
        .isTrue();
  }

  @Test
  void ordersResponsesWhileClocksStandStill() {
    observeHeaders(20, 0);
    Runnable olderResponse = startRequest();
    trueOffsetMillis += 3_000;

    startRequest().run();
    olderResponse.run();

    assertThat(stampRequest().getDateSeconds()).isGreaterThan(getTrueSeconds());
  }

  @Test
  void followsJumpThatPeerConfirms() {
    observeHeaders(20, 0);
    trueOffsetMillis += 3_600_000;
    observeHeaders(2, 0);

    clock.confirmJump(getTrueSeconds() - 3_600);
    assertThat(stampRequest().getDateUnconfirmed()).isTrue();

    clock.confirmJump(getTrueSeconds() - 10);
    assertTimeIsCurrent();
  }

  @Test
  void followsJumpThatWallClockConfirms() {
    observeHeaders(20, 0);
    trueOffsetMillis += 3_600_000;
    observeHeaders(2, 0);

    environment.loop.wallOffsetMillis = trueOffsetMillis;
    observeHeaders(1, 0);

    assertTimeIsCurrent();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600, 3_600})
  void outlierExpiresNothingAndPassesNoWrongDateOn(long errorSeconds) {
    environment.loop.wallOffsetMillis = trueOffsetMillis;
    observeHeaders(300, errorSeconds);
    checkState(horizon.getDateSeconds() > 0);

    observeWallClocks(0, 0);

    assertThat(clock.isOutlier()).isTrue();
    assertThat(stampRequest().getDateUnconfirmed()).isTrue();
    assertThat(getTrueSeconds()).isBetween(clock.getEarliestSeconds(), clock.getLatestSeconds());
    assertThat(horizon.getDateSeconds()).isZero();
    assertThat(horizon.getStampSeconds()).isGreaterThanOrEqualTo(getTrueSeconds());
    assertThat(clock.getDateSecondsForPeers()).isLessThanOrEqualTo(getTrueSeconds());
  }

  @Test
  void tiedVoteWithoutEarlierMajorityOfAllMembersDisputesDate() {
    environment.loop.wallOffsetMillis = trueOffsetMillis;
    observeHeaders(20, 0);
    observeWallClocks(0, 3_600);
    clock.retainMajority(/* peerCount= */ 3);

    observeWallClocks(0, 3_600, 3_600);

    assertThat(clock.isDisputed()).isTrue();
  }

  @Test
  void earlierMajorityDecidesTiedVote() {
    environment.loop.wallOffsetMillis = trueOffsetMillis;
    observeHeaders(20, 0);
    observeWallClocks(0, 3_600);
    clock.retainMajority(/* peerCount= */ 2);

    observeWallClocks(0, 3_600, 3_600);
    assertTimeIsCurrent();

    observeWallClocks(3_600, 3_600, 3_600);
    assertThat(clock.isDisputed()).isTrue();
  }

  @Test
  void ignoresWallClockFromRoundTripThatIncludesPause() {
    environment.loop.wallOffsetMillis = trueOffsetMillis + 600_000;
    observeHeaders(20, 600);
    observeWallClocks(0, 0);
    ClockReading requestReading = clock.readLocalClocks();
    environment.loop.runFor(Duration.ofHours(1));
    observeHeaders(1, 600);

    clock.observeWallClock("peer0", getTrueMillis(), /* dateDisputed= */ false, requestReading);

    assertThat(clock.isDisputed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 300, 550, 700, 3_000})
  void givesCellsNoTimeOverFiveSecondsAheadAfterStallWithFastMonotonicClock(long stallMillis) {
    observeHeaders(20, 0);
    runWithFastMonotonicClock(stallMillis);
    assertTimeIsRefusedOrAtMostFiveSecondsAhead();

    startRequest().run();
    assertTimeIsCurrent();
  }

  @Test
  void givesCellsNoTimeOverFiveSecondsAheadIfFastMonotonicClockAgesWallClockSamples() {
    environment.loop.wallOffsetMillis = trueOffsetMillis;
    observeHeaders(20, 0);
    observeWallClocks(0, 0);

    for (int step = 0; step < 100; step++) {
      runWithFastMonotonicClock(10);
      startRequest().run();
      clock.recountVote();
      assertTimeIsRefusedOrAtMostFiveSecondsAhead();
    }
  }

  /** Advances the true time and the wall clock by {@code millis}, and the monotonic clock 10x. */
  private void runWithFastMonotonicClock(long millis) {
    environment.loop.runFor(Duration.ofMillis(10 * millis));
    trueOffsetMillis -= 9 * millis;
    environment.loop.wallOffsetMillis -= 9 * millis;
  }

  private void assertTimeIsRefusedOrAtMostFiveSecondsAhead() {
    CellRequest request = stampRequest();
    if (!request.getDateUnconfirmed()) {
      assertThat(request.getDateSeconds() * 1_000 - getTrueMillis()).isBetween(0L, 5_000L);
    }
  }

  private void observeWallClocks(long... errorsSeconds) {
    for (int index = 0; index < errorsSeconds.length; index++) {
      clock.observeWallClock(
          "peer" + index,
          getTrueMillis() + errorsSeconds[index] * 1_000,
          /* dateDisputed= */ false,
          clock.readLocalClocks());
    }
  }

  private void assertTimeIsCurrent() {
    CellRequest request = stampRequest();
    assertThat(clock.isStale()).isFalse();
    assertThat(request.getDateUnconfirmed()).isFalse();
    assertThat(request.getEarliestDateSeconds()).isEqualTo(getTrueSeconds());
    assertThat(request.getDateSeconds() - getTrueSeconds()).isBetween(0L, 2L);
  }

  private CellRequest stampRequest() {
    return clock.stampRequest(CellRequest.getDefaultInstance(), true);
  }

  /** Returns the action that delivers a response with the current date. */
  private Runnable startRequest() {
    ClockReading requestReading = clock.readLocalClocks();
    long headerSeconds = getTrueSeconds();
    return () -> clock.observeHeader(headerSeconds, requestReading);
  }

  private void observeHeaders(int seconds, long errorSeconds) {
    for (int second = 0; second < seconds; second++) {
      environment.loop.runFor(Duration.ofSeconds(1));
      clock.observeHeader(getTrueSeconds() + errorSeconds, clock.readLocalClocks());
    }
  }

  private void runForRandomMillis(int maxMillis) {
    environment.loop.runFor(Duration.ofMillis(environment.random.nextInt(maxMillis)));
  }

  private long getTrueMillis() {
    return environment.loop.readNanos() / 1_000_000 + trueOffsetMillis;
  }

  private long getTrueSeconds() {
    return getTrueMillis() / 1_000;
  }
}
