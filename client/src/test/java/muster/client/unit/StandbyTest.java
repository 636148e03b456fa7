package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.UnitMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy unit keeps a second link open. Times are simulated, and a round trip takes 100 ms. */
class StandbyTest {
  private UnitRig rig;

  @BeforeEach
  void start() throws IOException {
    rig = new UnitRig();
    rig.oneWayMillis = 50;
  }

  @Test
  void aHubThatDiesCostsABusyUnitOneRoundTrip() {
    writeFor(10_000, 50);
    long usualMillis = rig.saveOne();

    rig.kill(0);

    assertThat(rig.saveOne()).isLessThanOrEqualTo(usualMillis + 100);
  }

  @Test
  void soDoesTheNextHubThatDies() {
    writeFor(10_000, 50);
    rig.kill(0);
    writeFor(8_000, 50);
    long usualMillis = rig.saveOne();

    rig.kill(rig.node.hub().id());

    assertThat(rig.saveOne()).isLessThanOrEqualTo(usualMillis + 100);
  }

  @Test
  void aFrozenHubIsLeftWithNoHandshake() {
    writeFor(10_000, 50);
    rig.runUntilSaved();
    rig.dials.clear();

    rig.scripts.get(0).paused = true;

    assertThat(rig.saveOne()).isLessThan(700);
    assertThat(rig.dials).isEmpty();
  }

  @Test
  void aStandbyThatFrozeTooHidesNoThirdHub() {
    writeFor(10_000, 50);
    rig.runUntilSaved();

    rig.dials.forEach(hub -> rig.scripts.get(hub).paused = true);

    assertThat(rig.saveOne()).isLessThan(2_000);
  }

  @Test
  void aStandbyThatDiesIsReplaced() {
    writeFor(10_000, 50);
    rig.kill(rig.dials.getLast());
    writeFor(20_000, 50);
    long usualMillis = rig.saveOne();

    rig.kill(0);

    assertThat(rig.saveOne()).isLessThanOrEqualTo(usualMillis + 100);
  }

  @Test
  void aStandbyCostsOneHandshakeAndSpeaksOftenEnoughToBeKept() {
    writeFor(130_000, 100);

    assertThat(rig.dials).containsExactly(0, 1);
    assertThat(rig.sent)
        .filteredOn(sent -> sent.hub() == 1)
        .hasSizeBetween(4, 6)
        .allMatch(sent -> sent.message() instanceof UnitMessage.Hello);
  }

  @Test
  void aQuietUnitHasNone() {
    writeFor(60_000, 1_000);

    assertThat(rig.dials).containsExactly(0);
  }

  @Test
  void aUnitThatFallsQuietGivesItUp() {
    writeFor(10_000, 50);
    assertThat(rig.openLinks()).isEqualTo(2);

    rig.runFor(60_000);

    assertThat(rig.openLinks()).isEqualTo(1);
  }

  @Test
  void aHubThatIsNoLongerChosenIsHungUp() {
    writeFor(10_000, 50);

    rig.handle(new UnitEvent.UseHubs(List.of(0)));
    writeFor(10_000, 50);

    assertThat(rig.openLinks()).isEqualTo(1);
  }

  @Test
  void hubsOutOfReachAreTriedEverLessOften() {
    rig.scripts.subList(1, 5).forEach(script -> script.down = true);

    writeFor(300_000, 100);

    assertThat(rig.dials).hasSizeLessThan(10);
    assertThat(rig.node.trouble()).isEmpty();
  }

  private void writeFor(long millis, long everyMillis) {
    for (long passed = 0; passed < millis; passed += everyMillis) {
      rig.append(Records.of("at" + rig.nowMillis, 1, 1_000));
      rig.runFor(everyMillis);
    }
  }
}
