package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Signature;
import muster.proof.log.FieldRecord;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.SetMaxAge;
import muster.protocol.node.Event;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.PeerMessage.RoutedGreeting;
import muster.protocol.wire.Wire;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a hub's word counts: after a change of hubs, a lost disk and damage. */
class StandingTest {
  /** Here R is 2 of 5, so two groups of R need not meet, as with the default budget on 20 hubs. */
  @Test
  void newHubsSaveNothingWhileOldHubsThatMissedTheChangeCanStillProve() {
    ScriptedCluster stage = new ScriptedCluster(5, 3, 0);
    SimUnit unit = stage.unit(0);
    stage.world.authority.addHubs(5, stage.hub(0));
    stage.isolate(unit, 0, 1, 5, 6, 7, 8, 9);
    stage.until(() -> stage.view(1).roster().quorum().epoch() == 1);
    stage.add(unit, 7);
    stage.awaitAccepted(unit, 1);

    stage.throughout(() -> unit.unsaved() == 1 && stage.isComplete(4));
    assertThat(stage.view(4).roster().quorum().epoch()).isZero();

    stage.settle();
    assertThat(stage.total(4)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReceiptCountsOnlyWhileItsDiskLasts(boolean diskIsLost) {
    ScriptedCluster stage = new ScriptedCluster(5, 2, 0);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0, 1);
    stage.add(unit, 7);
    stage.until(() -> unit.progress().copies() == 2);
    if (diskIsLost) {
      stage.wipe(1);
      stage.isolate(unit, 0);
      stage.until(() -> stage.isComplete(1) && !stage.view(2).standing().notices().isEmpty());
      assertThat(stage.held(1, unit)).isZero();
    }

    stage.isolate(unit, 2);
    stage.until(() -> stage.held(2, unit) == 1);
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);

    assertThat(unit.unsaved()).isEqualTo(diskIsLost ? 1 : 0);
    stage.settle();
    assertThat(stage.total(1)).isEqualTo(7);
  }

  @Test
  void hubsThatAreSetUpAgainFromTheirFirstFoldersDoNotVouchForEachOther() {
    ScriptedCluster stage = new ScriptedCluster(4, 2, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.awaitSaved(unit);
    stage.isolate(unit, 2, 3);
    for (int hub = 0; hub < 2; hub++) {
      assertThat(stage.world.mayBeHarmed(stage.hub(hub))).isTrue();
      stage.hub(hub).replaceDisk(new SimHub.Copy(new MemoryDisk(hub), true), false);
      stage.hub(hub).start();
    }
    stage.run(1_000);
    stage.throughout(() -> !stage.isComplete(0) && !stage.isComplete(1));

    stage.settle();
    assertThat(stage.total(0)).isEqualTo(7);
  }

  /** Hub 0 is set up again, and reaches only hub 1, which lies. */
  @Test
  void aRelayCannotGreetAHubThatIsSetUpAgainInOthersNames() {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
    stage.isolate(stage.unit(0), 2, 3, 4);
    stage.hub(0).replaceDisk(new SimHub.Copy(new MemoryDisk(0), true), false);
    stage.hub(0).start();
    stage.world.network.tamper((from, frame) ->
        List.of(
            from.equals(stage.hub(1)) && Wire.decode(frame) instanceof Greeting(_, boolean asks)
                ? Wire.encode(new Greeting(null, asks))
                : frame));
    stage.run(1_000);

    for (int other = 2; other < 5; other++) {
      Greeting neverSeen = new Greeting(null, false);
      Signature forged = stage.hub(1).key().sign(new byte[0]);
      for (Message lie :
          List.of(
              neverSeen,
              new RoutedGreeting(neverSeen, 0, null),
              new RoutedGreeting(neverSeen, 0, forged))) {
        stage.hub(0).handle(new Event.FromPeer(1, new Routed(List.of(other, 1, 0), lie)));
      }
    }

    stage.throughout(() -> stage.view(0).standing().settledEpoch() == Standing.NO_EPOCH);
    assertThat(stage.view(0).standing().lost()).isFalse();

    for (int other = 2; other < 5; other++) {
      stage.world.network.separate(stage.hub(0), stage.hub(other));
    }
    stage.world.network.heal();
    stage.until(() -> !stage.view(0).standing().notices().isEmpty());
  }

  @Test
  void aLostHubIsNoWitness() {
    ScriptedCluster stage = new ScriptedCluster(5, 2, 0);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0, 1, 2);
    stage.add(unit, 7);
    stage.awaitSaved(unit);
    stage.wipe(2);
    stage.isolate(unit, 0, 1);
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);

    stage.throughout(() -> stage.view(2).standing().lost() && !stage.isComplete(4));

    stage.settle();
    assertThat(stage.total(2)).isEqualTo(7);
  }

  @Test
  void damageThatAPeerCanMendIsNoLoss() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    List<FieldRecord> records = stage.add(stage.unit(0), 7);
    stage.settle();
    rot(stage, records);

    stage.settle();

    assertThat(stage.total(0)).isEqualTo(7);
    assertThat(stage.view(0).standing().notices()).isEmpty();
  }

  /**
   * The unit is restored to before the damaged records and may write others in their place, so that
   * peers have a log that is shorter, as long, or longer.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aHubGivesUpDamagedRecordsOnceItKnowsThatTheyWereNeverSaved(int writtenInstead) {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.settle();
    MemoryDisk backup = unit.disk().afterPowerCut();
    stage.isolate(unit, 0);
    List<FieldRecord> onlyCopy = stage.add(unit, 100);
    stage.awaitAccepted(unit, 2);
    rot(stage, onlyCopy);
    unit.restore(backup);
    unit.start();
    stage.isolate(unit, 1, 2, 3);
    for (int i = 0; i < writtenInstead; i++) {
      stage.add(unit, 1);
    }
    stage.throughout(() -> stage.view(0).damaged() && !stage.view(0).standing().lost());

    stage.settle();

    assertThat(stage.total(0)).isEqualTo(7 + writtenInstead);
    assertThat(stage.view(1).standing().notices()).singleElement().matches(n -> n.hub() == 0);
  }

  @Test
  void theirUnitSendsThemAgainOnTheSameLink() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 7);
    stage.settle();
    stage.isolate(unit, 0);
    List<FieldRecord> onlyCopy = stage.add(unit, 100);
    stage.awaitAccepted(unit, 2);
    rot(stage, onlyCopy);
    stage.run(5_000);

    stage.world.network.heal();
    stage.until(() -> !stage.view(0).damaged());
    stage.run(10_000);

    assertThat(unit.unsaved()).as("before the unit would dial again").isZero();
    stage.settle();
    assertThat(stage.total(1)).isEqualTo(107);
  }

  @Test
  void aHubMendsWhatPeersHoldOfADamagedRangeBeforeItGivesUpTheRest() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    SimUnit unit = stage.unit(0);
    stage.world.network.isolate(List.of(unit), stage.world.machines());
    unit.move(List.of());
    List<FieldRecord> shared = stage.add(unit, 7);
    stage.run(100);
    MemoryDisk backup = unit.disk().afterPowerCut();
    List<FieldRecord> onlyCopy = stage.add(unit, 100);
    stage.isolate(unit, 0);
    stage.awaitAccepted(unit, 2);
    rot(stage, List.of(shared.getFirst(), onlyCopy.getFirst()));
    unit.restore(backup);
    unit.start();
    stage.isolate(unit, 1, 2, 3);
    stage.add(unit, 1);
    stage.awaitSaved(unit);

    stage.settle();

    assertThat(stage.total(0)).isEqualTo(8);
  }

  @Test
  void oneBoutOfDamageInManyLogsCostsOneNotice() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    List<SimUnit> units = stage.world.units;
    while (units.size() <= Standing.MAX_NOTICES_PER_HUB) {
      stage.world.authority.enrolUnit();
    }
    stage.settle();
    List<Machine> side = new ArrayList<>(units);
    side.add(stage.hub(0));
    stage.world.network.isolate(side, stage.world.machines());
    units.forEach(unit -> unit.move(List.of(0)));
    List<FieldRecord> onlyCopies = units.stream().flatMap(u -> stage.add(u, 1).stream()).toList();
    units.forEach(unit -> stage.awaitAccepted(unit, 1));
    units.forEach(SimUnit::cutPower);
    rot(stage, onlyCopies);

    stage.world.network.heal();
    stage.until(() -> stage.isComplete(0));

    assertThat(stage.view(0).standing().notices()).hasSize(1);
  }

  /** The inventories are true, and the sizes that come with them leave out every unit's records. */
  @Test
  void forgedSizesDoNotMakeAHubGiveUpSavedRecords() {
    ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
    List<FieldRecord> records = stage.add(stage.unit(0), 7);
    stage.settle();
    Encoder sizes = new Encoder();
    Deltas.write(sizes, new long[] {stage.view(0).roster().size(), 0, 0, 0});
    Bytes forged = Bytes.of(sizes.toByteArray());
    stage.world.network.tamper((_, frame) ->
        List.of(
            Wire.decode(frame) instanceof InventoryUpdate report
                ? Wire.encode(
                    new InventoryUpdate(report.inventory(), 0, forged, List.of(), report.echo()))
                : frame));

    rot(stage, records);

    stage.throughout(() -> stage.held(0, stage.unit(0)) == 1);
  }

  /** A lost hub links with retired hubs again, and what it last told them no longer holds. */
  @Test
  void aHubThatGivesUpRecordsStartsItsReportsToRetiredHubsAfresh() {
    ScriptedCluster stage = new ScriptedCluster(5, 2, 0);
    // The hub gives the records up after that long, which must be after the change has settled.
    stage.world.authority.change(new SetMaxAge(10_000));
    stage.until(() -> stage.view(0).roster().maxAgeMillis() == 10_000);
    stage.world.network.separate(stage.hub(0), stage.hub(4));
    SimUnit unit = stage.unit(0);
    MemoryDisk backup = unit.disk().afterPowerCut();
    stage.isolate(unit, 0);
    List<FieldRecord> onlyCopy = stage.add(unit, 100);
    stage.awaitAccepted(unit, 1);
    rot(stage, onlyCopy);
    unit.restore(backup);
    stage.world.network.heal();
    stage.until(() -> stage.view(0).witnesses().get(4).newest() != null);
    stage.run(500);
    stage.world.authority.changeHubs(new ChangeHubs(List.of(), List.of(4), 2, 0, false));
    stage.until(() -> stage.view(0).standing().settledEpoch() == 1);
    assertThat(stage.view(0).damaged()).isTrue();

    stage.settle();

    assertThat(stage.view(1).standing().notices()).singleElement().matches(n -> n.hub() == 0);
  }

  /** Restarts hub 0, so that it has no good copy in memory, and lets it find the damage. */
  private static void rot(ScriptedCluster stage, List<FieldRecord> records) {
    SimHub hub = stage.hub(0);
    assertThat(stage.world.mayBeHarmed(hub)).isTrue();
    hub.cutPower();
    hub.start();
    stage.run(100);
    records.forEach(hub::rot);
    hub.scrub();
    stage.until(() -> hub.view().damaged());
  }
}
