package muster.client.model;

import static muster.client.model.Depot.UNITS;
import static muster.client.model.Depot.WATER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import muster.proof.log.Op;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded days at a depot, through the real outbox, importer, counter, dispatcher, carry and merge,
 * with no hubs. {@link DepotTruth} is the judge. {@code -Dseeds} and {@code -DfirstSeed} choose the
 * days.
 */
class DepotModelTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("seeds", 400);
  private static final int STEPS = 50;

  /** Days that pass side by side, each in its own folder. */
  private static final int LANES = 4;

  private static final long MAX_SLOW_MILLIS = 300_000;

  private final Map<String, Integer> reached = new ConcurrentSkipListMap<>();

  @TempDir private Path folder;

  @Test
  void whateverHappensNoSumIsWrongWithNoDoubtAndNoGoIsForbidden() {
    play(DepotModelTest::anyDay, 19);
  }

  @ParameterizedTest
  @ValueSource(ints = {758, 853, 1527, 1569, 1826, 2832, 3436, 3902, 4094, 4519, 4859})
  void norOnTheDaysThatOnceEndedBadly(int seed) throws IOException {
    anyDay(new Depot(folder, seed, reached));
  }

  @Test
  void norOnADayWhenAStaleLedgerIsFollowedByTheRightOne() throws IOException {
    anyDay(new Depot(folder, 218_768, reached));
  }

  @Test
  void cleanNamedWorkIsNeverInDoubtAndAlwaysAGo() {
    play(DepotModelTest::cleanDay, 13);
  }

  @Test
  void aWholeCarryChangesNeitherASumNorWhetherItIsInDoubt() {
    play(DepotModelTest::dayOfCarries, 13);
  }

  @Test
  void aForkAmidPlainDeliveriesAndTakesRaisesNoDoubt() {
    play(DepotModelTest::dayOfForks, 3);
  }

  @Test
  void aCountThatWaitsForItsHubSwallowsNothing() {
    play(DepotModelTest::dayOfWaitingCounts, 3);
  }

  private interface Day {
    void pass(Depot depot) throws IOException;
  }

  /** Tells the shortest story of those that end badly. */
  private void play(Day day, int kindsOfEvents) {
    Map<Integer, AssertionError> failures = new ConcurrentSkipListMap<>();
    IntStream.range(0, LANES)
        .parallel()
        .forEach(lane -> {
          for (int seed = FIRST_SEED + lane; seed < FIRST_SEED + SEEDS; seed += LANES) {
            try {
              day.pass(new Depot(folder.resolve("lane" + lane), seed, reached));
            } catch (AssertionError e) {
              failures.put(seed, e);
            } catch (IOException e) {
              throw new UncheckedIOException("seed " + seed, e);
            }
          }
        });
    if (!failures.isEmpty()) {
      throw new AssertionError(
          "These seeds fail: " + failures.keySet(),
          Collections.min(
              failures.values(), Comparator.comparingInt(e -> e.getMessage().length())));
    }
    System.out.println(reached);
    assertThat(reached).hasSize(kindsOfEvents);
    assertThat(reached.values()).allMatch(count -> count > SEEDS / 30);
  }

  private static void anyDay(Depot depot) throws IOException {
    for (int step = 0; step < STEPS; step++) {
      depot.nextStep();
      int unit = depot.random.nextInt(UNITS);
      switch (depot.random.nextInt(10)) {
        case 0 -> upset(depot, unit);
        case 1 -> depot.kill(unit, () -> anyWork(depot, unit));
        default -> anyWork(depot, unit);
      }
      depot.check(depot.cluster.hub.view());
      depot.check(depot.viewOf(depot.random.nextInt(UNITS)));
    }
    requireThatOneResolutionEndsEveryDoubt(depot);
  }

  private static void cleanDay(Depot depot) throws IOException {
    depot.deliver(0, WATER.text(), 10_000, true, false);
    depot.reportRoad(0, true);
    depot.flushAll();
    for (int step = 0; step < STEPS; step++) {
      depot.nextStep();
      cleanWork(depot, depot.random.nextInt(UNITS));
      assertThat(depot.wasRefused(Op.COUNT)).as(depot::told).isFalse();
      assertThat(depot.check(depot.cluster.hub.view())).as(depot::told).isFalse();
      assertThat(depot.check(depot.viewOf(depot.random.nextInt(UNITS)))).as(depot::told).isFalse();
    }
  }

  private static void dayOfCarries(Depot depot) throws IOException {
    for (int unit = 0; unit < UNITS; unit++) {
      for (int step = 0; step < STEPS / UNITS; step++) {
        depot.nextStep();
        anyWork(depot, depot.random.nextInt(UNITS));
      }
      depot.flushAll();
      long sum = depot.cluster.hub.view().sum(WATER);
      boolean inDoubt = depot.check(depot.cluster.hub.view());

      depot.replace(unit, true, false);
      depot.flushAll();

      // Of two amounts under one name and time, a copy may put the other first.
      if (!depot.cluster.hub.view().doubts(WATER).contains(Cause.NAME_CONFLICT)) {
        assertThat(depot.cluster.hub.view().sum(WATER)).as(depot::told).isEqualTo(sum);
      }
      assertThat(depot.check(depot.cluster.hub.view())).as(depot::told).isEqualTo(inDoubt);
    }
  }

  /** The last unit's clock is a minute fast. */
  private static void dayOfWaitingCounts(Depot depot) throws IOException {
    depot.unit(UNITS - 1).setClockAhead(60_000);
    for (int step = 0; step < 4; step++) {
      int other = 1 + depot.random.nextInt(UNITS - 1);
      depot.countSlowly(
          0,
          () -> {
            switch (depot.random.nextInt(3)) {
              case 0 -> depot.countNow(other, true);
              case 1 -> depot.deliver(other, WATER.text(), 40, depot.random.nextBoolean(), false);
              default -> {
                depot.deliver(other, WATER.text(), 40, true, true);
                depot.correct(other);
              }
            }
            depot.unit(other).flush();
          });
      depot.flushAll();
      assertThat(depot.check(depot.cluster.hub.view())).as(depot::told).isFalse();
      depot.cluster.pass(MAX_SLOW_MILLIS);
    }
  }

  /** The unit that dispatches is never restored. */
  private static void dayOfForks(Depot depot) throws IOException {
    Random random = depot.random;
    depot.deliver(0, WATER.text(), 10_000, true, false);
    for (int step = 0; step < STEPS; step++) {
      depot.nextStep();
      int unit = 1 + random.nextInt(UNITS - 1);
      switch (random.nextInt(5)) {
        case 0 -> assertThat(depot.take(0, 1 + random.nextInt(50))).as(depot::told).isTrue();
        case 1 -> depot.backUp(unit);
        case 2 -> {
          depot.unit(unit).flush();
          depot.restore(unit, false);
        }
        default ->
            depot.deliver(unit, WATER.text(), 2 + random.nextInt(50), random.nextBoolean(), false);
      }
      assertThat(depot.check(depot.viewOf(0))).as(depot::told).isFalse();
    }
  }

  /** People slip, work side by side, and need not say what a count includes. */
  private static void anyWork(Depot depot, int unit) throws IOException {
    Random random = depot.random;
    switch (random.nextInt(24)) {
      case 0, 1, 2 ->
          depot.deliver(
              unit,
              random.nextInt(12) == 0 ? "Water" : WATER.text(),
              2 + random.nextInt(50),
              random.nextBoolean(),
              random.nextInt(4) == 0);
      case 3 -> depot.enterAgain(unit, false);
      case 4 -> depot.correct(unit);
      case 5, 6 -> depot.growLedger(random.nextInt(4) == 0);
      case 7 -> depot.mendLedger();
      case 8, 9 -> depot.importLedger(unit, random.nextInt(4) == 0, random.nextBoolean());
      case 10 -> depot.undoLedger(unit, random.nextBoolean());
      case 11, 12 ->
          depot.take(unit, Math.max(1, depot.viewOf(unit).sum(WATER) - random.nextInt(40)));
      case 13 -> depot.cancel(unit);
      case 14 -> depot.askAgain(unit);
      case 15 -> depot.countNow(unit, random.nextBoolean());
      case 16 -> depot.resolve(unit);
      case 17, 18, 19 -> depot.goOnCounting(unit, random.nextBoolean());
      case 20 -> depot.reportRoad(unit, random.nextInt(3) > 0);
      case 21 -> depot.resolveRoad(unit);
      case 22 -> depot.askRoad(unit);
      default -> depot.backUp(unit);
    }
    if (random.nextInt(3) == 0) {
      depot.tell("u%d flushes".formatted(unit));
      depot.unit(unit).flush();
    }
  }

  /** No clock is fast, since a late entry that is dated after a count looks like a new delivery. */
  private static void upset(Depot depot, int unit) throws IOException {
    Random random = depot.random;
    switch (random.nextInt(9)) {
      case 0, 1 -> depot.restore(unit, random.nextBoolean());
      case 2, 3, 4 -> depot.replace(unit, random.nextInt(4) > 0, random.nextInt(4) == 0);
      case 5 -> depot.moveCutOff();
      case 6 -> depot.loseSaved(unit);
      case 7 -> depot.writeAgain(unit);
      default -> {
        depot.tell("the clock of u%d falls behind".formatted(unit));
        depot.unit(unit).setClockAhead(-random.nextLong(MAX_SLOW_MILLIS));
      }
    }
  }

  private static void requireThatOneResolutionEndsEveryDoubt(Depot depot) throws IOException {
    depot.cluster.pass(MAX_SLOW_MILLIS);
    depot.deliver(0, WATER.text(), 10_000, true, false);
    depot.flushAll();
    depot.nextStep();
    int desk = depot.random.nextInt(UNITS);
    depot.resolve(desk);
    assertThat(depot.viewOf(desk).doubts(WATER)).as(depot::told).isEmpty();
    assertThat(depot.viewOf(desk).doubts(Keys.all(WATER.kind()))).as(depot::told).isEmpty();
    assertThat(depot.take(desk, DepotTruth.total(depot.truth.shelf()))).as(depot::told).isTrue();
  }

  /**
   * Deliveries have names and may wait in outboxes, or be typed in twice. One unit dispatches. One
   * count is made at a time, and says what it includes. The manual's steps are followed.
   */
  private static void cleanWork(Depot depot, int unit) throws IOException {
    Random random = depot.random;
    switch (random.nextInt(22)) {
      case 0, 1 ->
          depot.deliver(unit, WATER.text(), 2 + random.nextInt(50), true, random.nextInt(4) == 0);
      case 2 -> depot.kill(unit, () -> depot.deliver(unit, WATER.text(), 7, true, false));
      case 3 -> depot.enterAgain(unit, true);
      case 4 -> depot.correct(unit);
      case 5, 6 -> depot.growLedger(random.nextInt(4) == 0);
      case 7 -> depot.mendUncountedRows(unit);
      case 8, 9, 10 -> {
        if (random.nextInt(5) == 0) {
          depot.undoLedger(unit, true);
        } else {
          depot.importLedger(unit, false, true);
        }
        depot.unit(unit).flush();
      }
      case 11, 12 -> assertThat(depot.take(0, 1 + random.nextInt(50))).as(depot::told).isTrue();
      case 13 -> {
        if (!depot.isCounting()) {
          depot.cancel(unit);
          depot.flushAll();
        }
      }
      case 14 -> depot.askAgain(0);
      case 15, 16, 17 -> {
        if (!depot.isCounting() && random.nextBoolean()) {
          depot.countNow(unit, true);
        } else {
          depot.goOnCounting(unit, true);
        }
        depot.forgetTrucks();
        depot.unit(unit).flush();
      }
      case 18 -> depot.reportRoad(unit, true);
      case 19 -> assertThat(depot.askRoad(unit)).as(depot::told).isTrue();
      case 20 -> {
        depot.unit(unit).flush();
        depot.restore(unit, true);
      }
      default -> {
        if (depot.keepsAllOfItsLog(unit)) {
          depot.replace(unit, true, false);
          depot.unit(unit).flush();
        }
      }
    }
  }
}
