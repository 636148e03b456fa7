package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import muster.protocol.unit.MovingRule;
import muster.transport.flow.LinkState;
import org.junit.jupiter.api.Test;

/** Two hubs on equal links. The first starts with 150 units, each of ten batches a second. */
class PlacementTest {
  private static final int UNITS = 150;
  private static final int BATCH_BYTES = 700;
  private static final long ROUND_TRIP_MILLIS = 80;
  private static final LinkState LINKS = new LinkState(4e6, LinkState.UNMEASURED.own(), Map.of());

  @Test
  void theBusiestHubLosesOnlySomeUnits() {
    assertThat(unitsThatStay(20)).isBetween(75, 110);
  }

  @Test
  void aHubThatIsAboutAsBusyAsTheOtherKeepsThemAll() {
    assertThat(unitsThatStay(120)).isEqualTo(UNITS);
  }

  @Test
  void anIdleHubDrawsNoUnitThatWouldFillItsUplink() {
    long idleQuote = new Placement(0).saveMillis(LINKS, ROUND_TRIP_MILLIS, 3e6, 0);

    assertThat(MovingRule.moves(500, idleQuote)).isFalse();
  }

  @Test
  void eachNewcomerRaisesTheQuoteForTheNextUntilItIsForgotten() {
    Placement hub = new Placement(0);
    hub.tick(100e3, 0);
    assertThat(hub.excessMillis(LINKS, 200e3, 0)).isZero();

    hub.quotedNewcomer(400e3, 0);

    assertThat(hub.excessMillis(LINKS, 200e3, 0)).isPositive();
    assertThat(hub.excessMillis(LINKS, 0, 0)).isZero();
    assertThat(hub.excessMillis(LINKS, 200e3, 5_000)).isZero();
  }

  @Test
  void onlyARepeatedPauseSendsUnitsAway() {
    Placement hub = new Placement(0);
    long usual = hub.saveMillis(LINKS, ROUND_TRIP_MILLIS, 0, 0);

    assertThat(quoteAfter(hub, 500, 3_000)).isEqualTo(usual);
    assertThat(MovingRule.moves(quoteAfter(hub, 3_500, 6_000), usual)).isTrue();
    assertThat(quoteAfter(hub, 6_100, 20_000)).isEqualTo(usual);
  }

  /** The hub runs without a pause from one time to the other. */
  private static long quoteAfter(Placement hub, long fromMillis, long toMillis) {
    for (long millis = fromMillis; millis <= toMillis; millis += 100) {
      hub.tick(0, millis);
    }
    return hub.saveMillis(LINKS, ROUND_TRIP_MILLIS, 0, toMillis);
  }

  /** In each tenth of a second, one unit of each hub compares the quotes. */
  private static int unitsThatStay(int unitsOfTheOther) {
    Placement first = new Placement(0);
    Placement other = new Placement(0);
    int moved = 0;
    for (long millis = 100; millis <= 30_000; millis += 100) {
      long firstQuote = quote(first, UNITS - moved, millis);
      long otherQuote = quote(other, unitsOfTheOther + moved, millis);
      assertThat(MovingRule.moves(otherQuote, firstQuote)).as("a unit comes back").isFalse();
      moved += MovingRule.moves(firstQuote, otherQuote) ? 1 : 0;
    }
    return UNITS - moved;
  }

  private static long quote(Placement hub, int units, long nowMillis) {
    for (int unit = 0; unit < units; unit++) {
      hub.took(BATCH_BYTES, nowMillis);
    }
    return hub.saveMillis(LINKS, ROUND_TRIP_MILLIS, 0, nowMillis);
  }
}
