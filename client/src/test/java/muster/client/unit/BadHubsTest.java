package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.HubMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No hub keeps a unit from a sound one for long, whatever it says. Times are simulated. */
class BadHubsTest {
  private static final long MILLIS_FOR_EACH_BAD_HUB = 1_500;

  @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
  enum Fault {
    DEAD(hub -> hub.down = hub.paused = true),
    FROZEN(hub -> hub.paused = true),
    DISCARDS(hub -> hub.discards = true),
    WITHHOLDS(hub -> hub.signers = List.of()),
    ANSWERS_LATE(hub -> hub.lateMillis = 4_000),
    PLEADS_AND_DISCARDS(DISCARDS.begin.andThen(hub -> hub.patienceMillis = 60_000)),
    PLEADS_AND_WITHHOLDS(WITHHOLDS.begin.andThen(hub -> hub.patienceMillis = 60_000));

    private final Consumer<UnitRig.Script> begin;

    Fault(Consumer<UnitRig.Script> begin) {
      this.begin = begin;
    }
  }

  private UnitRig rig;

  @BeforeEach
  void connect() throws IOException {
    rig = new UnitRig();
    rig.oneWayMillis = 50;
    rig.handle(new UnitEvent.UseHubs(List.of(0, 1, 2)));
    for (int i = 0; i < 5; i++) {
      rig.saveOne();
    }
  }

  static Stream<Arguments> pairs() {
    return Stream.of(Fault.values())
        .flatMap(first -> Stream.of(Fault.values()).map(second -> Arguments.of(first, second)));
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void twoBadHubsDoNotHideTheThird(Fault first, Fault second) {
    first.begin.accept(rig.scripts.get(0));
    second.begin.accept(rig.scripts.get(1));

    assertThat(rig.saveOne()).isLessThan(2 * MILLIS_FOR_EACH_BAD_HUB);
  }

  @ParameterizedTest
  @EnumSource
  void oneBadHubIsLeft(Fault fault) {
    fault.begin.accept(rig.scripts.get(0));

    assertThat(rig.saveOne()).isLessThan(MILLIS_FOR_EACH_BAD_HUB);
  }

  @ParameterizedTest
  @EnumSource
  void theFourthBadHubCostsNoMoreThanTheFirst(Fault fault) {
    rig.handle(new UnitEvent.UseHubs(List.of(0, 1, 2, 3, 4)));
    rig.scripts.subList(0, 4).forEach(fault.begin);

    assertThat(rig.saveOne()).isLessThan(4 * MILLIS_FOR_EACH_BAD_HUB);
  }

  @Test
  void twoWithholdersInARowAreBothKeptAwayFrom() {
    rig.scripts.subList(0, 2).forEach(Fault.WITHHOLDS.begin);
    int delayed = 0;
    while (rig.nowMillis < 150_000) {
      delayed += rig.saveOne() > 500 ? 1 : 0;
      rig.runFor(500);
    }

    assertThat(delayed).isLessThanOrEqualTo(2);
  }

  @Test
  void aHubCannotTeachAUnitToWaitBySlowingDownGently() {
    while (rig.node.hub().id() == 0) {
      rig.scripts.get(0).dripMillis += 50;
      assertThat(rig.saveOne()).isLessThan(MILLIS_FOR_EACH_BAD_HUB);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 4_330, 20_000})
  void newRecordsThatAMuteHubTakesDoNotPassForASlowLink(int firstBytes) {
    Fault.DISCARDS.begin.accept(rig.scripts.get(0));
    rig.append(Records.of("first", 1, firstBytes));
    long first = rig.node.progress().queued();

    for (long end = rig.nowMillis + MILLIS_FOR_EACH_BAD_HUB; rig.nowMillis < end; rig.runFor(150)) {
      rig.append(Records.of("at" + rig.nowMillis, 1, 100));
    }

    assertThat(rig.node.progress().saved()).isGreaterThanOrEqualTo(first);
  }

  @Test
  void aHubThatPleadsForEverHoldsAReturningUnitForSecondsOnly() {
    rig.handle(new UnitEvent.UseHubs(List.of()));
    rig.append(Records.of("old", 10, 100));
    rig.runFor(20_000);
    rig.scripts.get(0).patienceMillis = Long.MAX_VALUE;
    rig.scripts.get(0).candid = true;
    Fault.DISCARDS.begin.accept(rig.scripts.get(0));

    rig.handle(new UnitEvent.UseHubs(List.of(0, 1, 2)));

    assertThat(rig.runUntilSaved()).isLessThan(10_000);
  }

  @Test
  void aSecondLiarCannotVouchForTheFirst() {
    rig.scripts.subList(0, 2).forEach(Fault.PLEADS_AND_DISCARDS.begin);
    rig.scripts.get(1).candid = true;

    assertThat(rig.saveOne()).isLessThan(2 * MILLIS_FOR_EACH_BAD_HUB);
  }

  @Test
  void aHubCannotHoldAUnitByAskingForItsOldRecords() {
    rig.append(Records.of("old", 3_000, 1_000));
    rig.runUntilSaved();
    Fault.WITHHOLDS.begin.accept(rig.scripts.get(0));
    rig.deliver(new HubMessage.Fill(0, 3_000));

    assertThat(rig.saveOne()).isLessThan(MILLIS_FOR_EACH_BAD_HUB);
  }

  @Test
  void aUnitStaysWhenTheOthersSayThatTheyAreAsSlow() {
    rig.gatherMillis = 3_000;
    rig.scripts.forEach(hub -> hub.patienceMillis = 4_000);
    rig.scripts.forEach(hub -> hub.candid = true);

    while (rig.nowMillis < 600_000) {
      rig.saveOne();
    }

    assertThat(rig.recordsSent()).isEqualTo(rig.node.progress().saved());
    assertThat(rig.node.hub().id()).isZero();
    assertThat(rig.dials).hasSizeLessThan(16);
  }

  @Test
  void hubsThatAreAllSlowerThanTheySayAreTriedLessAndLessOften() {
    rig.gatherMillis = 3_000;

    while (rig.nowMillis < 600_000) {
      rig.saveOne();
    }

    assertThat(rig.dials).hasSizeLessThan(40);
  }
}
