package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SignatureMemo;
import muster.proof.log.Entry;
import muster.protocol.view.Echo;
import muster.protocol.view.Holdings;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Live hubs and units are fed mutated messages by an enrolled hub and unit. Any exception ends the
 * test, as it would end a hub, and the checker of promises checks every claim. {@code
 * -Dmuster.sabotage.seeds=N} runs more seeds.
 */
class SabotageTest {
  private static final int HONEST_HUBS = 4;
  private static final int LIAR = HONEST_HUBS;
  private static final long STEP_MILLIS = 200;
  private static final long LEAST_SENT = 500;

  /** Bounded lists swing by some 2,000 objects, so growth shows only over this many messages. */
  private static final long NONSENSE = 16_000;

  /** How much nonsense one hub got, and how many more objects it then held. */
  private record Growth(long messages, long objects) {}

  static LongStream seeds() {
    LongStream onceFailed = LongStream.of(55, 63, 92);
    long count = Long.getLong("muster.sabotage.seeds", 5);
    return LongStream.concat(LongStream.rangeClosed(1, count), onceFailed).distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nonsenseStopsNoHubAndMakesNoClaimFalse(long seed) {
    long sent = SignatureMemo.during(() -> sabotageWithTrouble(new ScriptedCluster(5, 1, 1, seed)));

    assertThat(sent).isGreaterThan(LEAST_SENT);
  }

  @Test
  void whatAHubKeepsDoesNotGrowWithTheNonsenseThatItGets() {
    Growth growth = SignatureMemo.during(() -> growth(new ScriptedCluster(5, 1, 1)));

    assertThat(growth.messages()).isGreaterThanOrEqualTo(NONSENSE);
    assertThat(growth.objects()).isLessThan(growth.messages() / 5);
  }

  @Test
  void aHubsOnlyNeighbourCannotStallItForGoodWithFalseTimings() {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
    SimUnit unit = stage.unit(0);
    stage.isolate(unit, 0, LIAR);
    stage.world.network.tamper(
        (from, frame) -> List.of(from.equals(stage.hub(LIAR)) ? withFalseTimings(frame) : frame));
    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);
    stage.throughout(() ->
        stage.view(0).sync().peers().stream()
            .filter(peer -> peer.hub() == LIAR)
            .allMatch(peer -> peer.roundTripMillis() >= 0));
    stage.add(unit, 1);
    stage.awaitAccepted(unit, 1);
    stage.world.network.heal();

    stage.add(unit, 1);
    stage.awaitSaved(unit);

    assertThat(stage.total(0)).isEqualTo(2);
  }

  @Test
  void aPeerThatNamesNoLogAsItsRosterStopsNoHub() {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
    Saboteur saboteur = begin(stage);
    Entry noLog = new Entry(-1, 1 << 20, Hash.ZERO);
    stage.world.network.tamper((from, frame) -> saboteur.claimingRoster(noLog, from, frame));
    stage.run(2 * ScriptedCluster.MAX_AGE_MILLIS);

    stage.add(stage.unit(0), 1);
    stage.awaitSaved(stage.unit(0));

    stage.until(() -> stage.isComplete(0) && stage.total(0) == 1);
  }

  /** The hub holds all that these list, but a checker does not count them for that log. */
  @ParameterizedTest
  @ValueSource(strings = {"another id", "also empty", "also a prefix"})
  void aWitnessWithImpossibleEntriesSpoilsNoProof(String lie) {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
    SimUnit unit = stage.unit(0);
    stage.add(unit, 1, 1);
    stage.settle();
    Holdings held = stage.view(0).holdings();
    Entry whole = held.prefixAt(held.ordinalOf(unit.id), 2);
    List<Entry> listed =
        switch (lie) {
          case "another id" -> List.of(Entry.empty(unit.id ^ 1));
          case "also empty" -> List.of(whole, Entry.empty(unit.id));
          default -> List.of(whole, held.prefixAt(held.ordinalOf(unit.id), 1));
        };
    Saboteur saboteur = begin(stage);
    stage.world.network.tamper((from, frame) -> saboteur.listing(unit, listed, from, frame));

    stage.isolate(unit, 0, 1, LIAR);
    stage.until(() -> !stage.isComplete(0));

    stage.throughout(() -> !stage.isComplete(0));
    stage.isolate(unit, 0, 1, 2, LIAR);
    stage.until(() -> stage.isComplete(0));
  }

  /**
   * Every second round trip that follows from these is below zero, by most of what a long holds.
   */
  private static byte[] withFalseTimings(byte[] frame) {
    if (!(Wire.decode(frame) instanceof InventoryUpdate real)) {
      return frame;
    }
    long heldMillis = real.inventory().counter() % 2 == 0 ? 3L << 61 : 0;
    Echo echo = new Echo(real.echo().counter(), real.echo().path(), heldMillis, true);
    return Wire.encode(
        new InventoryUpdate(real.inventory(), real.base(), real.growth(), real.spelled(), echo));
  }

  private static Growth growth(ScriptedCluster stage) {
    Saboteur saboteur = begin(stage);
    // Long enough for the lists that are bounded by count or by age to fill.
    work(stage, 25_000);
    long sent = saboteur.sent();
    int kept = footprint(stage.hub(0));
    for (int second = 0;
        second < 2_000 && saboteur.sent() - sent < NONSENSE * HONEST_HUBS;
        second++) {
      work(stage, 1_000);
    }
    return new Growth((saboteur.sent() - sent) / HONEST_HUBS, footprint(stage.hub(0)) - kept);
  }

  /** Restarts clear what makes a hub ignore the liar, and with two hubs away its word is needed. */
  private static long sabotageWithTrouble(ScriptedCluster stage) {
    SimWorld world = stage.world;
    Saboteur saboteur = begin(stage);
    // The nonsense is made from real messages, so a quiet run needs more rounds to send enough.
    for (int round = 0; round < 8 || (round < 16 && saboteur.sent() <= LEAST_SENT); round++) {
      switch (world.random.nextInt(6)) {
        case 0 -> world.network.isolate(List.of(stage.hub(2), stage.hub(3)), world.machines());
        case 1 -> world.network.cut(stage.hub(0), stage.hub(1));
        case 2 -> new RosterFaults(world).revoke(stage.unit(2).id);
        case 3 -> stage.unit(0).move(List.of(world.anyHub().id, LIAR));
        case 4 -> stage.isolate(stage.unit(0), 0, LIAR);
        default -> world.network.heal();
      }
      SimHub restarted = world.anyHub();
      restarted.cutPower();
      restarted.start();
      work(stage, 2_000);
    }
    world.network.heal();
    world.network.tamper((_, frame) -> List.of(frame));
    world.destroy(stage.hub(LIAR));
    // Each hub must still serve a unit of its own, or the others would hide that it is stuck.
    for (int hub = 0; hub < HONEST_HUBS; hub++) {
      stage.unit(0).move(List.of(hub));
      stage.add(stage.unit(0), 1);
      stage.awaitSaved(stage.unit(0));
    }
    new Convergence(world).finish();
    return saboteur.sent();
  }

  private static Saboteur begin(ScriptedCluster stage) {
    assertThat(stage.world.mayBeDishonest(stage.hub(LIAR))).isTrue();
    Saboteur saboteur = new Saboteur(stage.world, stage.hub(LIAR), stage.unit(1));
    stage.unit(1).move(List.of(LIAR, 0));
    stage.world.network.tamper(saboteur::tamper);
    return saboteur;
  }

  private static void work(ScriptedCluster stage, long millis) {
    for (long spent = 0; spent < millis; spent += STEP_MILLIS) {
      stage.add(stage.world.anyUnit(), 1);
      stage.run(STEP_MILLIS);
      stage.isComplete(stage.world.random.nextInt(HONEST_HUBS));
    }
  }

  private static int footprint(SimHub hub) {
    int[] objects = {0};
    hub.guard(live -> objects[0] = Footprint.of(live.node()));
    return objects[0];
  }
}
