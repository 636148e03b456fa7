package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Sizes;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.protocol.Moment;
import muster.protocol.view.Echo;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.OwnInventory;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.Statement;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.Unsaved;
import muster.protocol.view.WitnessLog;
import org.junit.jupiter.api.Test;

class MinimumFrontierTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Roster roster = roster();
  private final Standing standing = Standing.sound(roster);
  private final Frontier nothing = Frontier.of(List.of(roster.entry()));
  private final WitnessLog own =
      new WitnessLog(
          List.of(made(0, 2, 5, 5, 5), made(700, 2, 10, 20, 30), made(900, 2, 40, 50, 60)));

  @Test
  void aQuietHubLeavesNothingOut() {
    assertThat(MinimumFrontier.of(holding(2, 41, 51, 61), at(1_000), nothing, List.of()).toArray())
        .containsExactly(2, 41, 51, 61);
  }

  @Test
  void aBusyHubKeepsWhatItHeldAMomentAgo() {
    assertThat(
            MinimumFrontier.of(holding(2, 900, 900, 900), at(1_000), nothing, List.of()).toArray())
        .containsExactly(2, 10, 20, 30);
  }

  @Test
  void itNeverGoesBackOnTheLastProofNorShortOfAWaitingReader() {
    Frontier last = Frontier.of(List.of(entry(0, 77), entry(2, 8)));
    List<Need> needs = List.of(new Need(at(0), roster.units().get(1).id(), 800, null));

    assertThat(MinimumFrontier.of(holding(2, 900, 900, 900), at(1_000), last, needs).toArray())
        .containsExactly(2, 77, 800, 30);
  }

  @Test
  void itKeepsWhatTheHubHeldAndDidNotList() {
    ReceivedInventory aged = own.inventories().get(1);
    BitSet shortened = new BitSet();
    shortened.set(2);
    var made = new OwnInventory(aged.inventory(), aged.arrivedAt(), List.of(), shortened);

    assertThat(
            MinimumFrontier.of(
                    holding(List.of(made), 2, 900, 900, 900), at(1_000), nothing, List.of())
                .toArray())
        .containsExactly(2, 10, 900, 30);
  }

  private Entry entry(int unit, long size) {
    return new Entry(roster.units().get(unit).id(), size, Hash.ZERO);
  }

  private ReceivedInventory made(long millis, long... sizes) {
    Hash none = Hash.ZERO;
    var fields = new Inventory.Fields(0, millis, 0, 0, none, 0, none, none, none, 0, none);
    var statement =
        new Statement(Inventory.sign(none, SigningKey.generate(random), fields), standing);
    return new ReceivedInventory(
        statement,
        Sizes.of(sizes),
        Map.of(),
        new Echo(0, List.of(), 0, true),
        null,
        null,
        at(millis));
  }

  private HubView holding(long... sizes) {
    return holding(List.of(), sizes);
  }

  private HubView holding(List<OwnInventory> made, long... sizes) {
    var held =
        new Holdings(roster, List.of(roster), false, List.of(), Sizes.of(sizes), List.of(), 0);
    var sync =
        new SyncStatus(
            List.of(), 0, null, 0, false, 0, 0, Unsaved.NONE, 0, SyncStatus.Refusing.NOBODY);
    return new HubView(0, true, false, held, standing, true, List.of(own), made, Map.of(), sync);
  }

  private Roster roster() {
    var hubs = List.of(new NewHub("h0", "", newKey(), "localhost", 1));
    var units = Stream.of("a", "b", "c").map(name -> new NewUnit(name, "", newKey(), List.of(0)));
    return Roster.of(List.of(new Genesis(newKey(), Hash.ZERO, 30_000, hubs, 0, 0).toRecord(0)))
        .apply(new EnrolUnits(units.toList()).toRecord(0));
  }

  private VerifyingKey newKey() {
    return SigningKey.generate(random).verifyingKey();
  }

  private static Moment at(long millis) {
    return new Moment(millis * 1_000_000, millis);
  }
}
