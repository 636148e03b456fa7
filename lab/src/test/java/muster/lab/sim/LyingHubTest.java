package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import muster.protocol.view.Coverage;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Explain;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one lying hub can cost the others in memory, work, proof bytes and good name. */
class LyingHubTest {
  private static final int LIAR = 4;

  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
  private final SimHub liar = stage.hub(LIAR);

  @Test
  void bundlesInAnotherHubsNameGetNobodyAccused() {
    long[] counter = {-1};
    tamper((from, message) -> {
      if (from.equals(stage.hub(0)) && message instanceof Bundle own && own.origin() == 0) {
        counter[0] = own.counter();
      }
      return message;
    });
    List<Entry> other = List.of(Entry.empty(stage.unit(0).id));
    stage.world.scheduler.every(
        3,
        () -> {
          Bundle forged = new Bundle(0, counter[0] + 1, List.of(), other, List.of());
          IntStream.rangeClosed(1, 3).forEach(victim -> fromLiar(victim, forged));
        });

    for (int i = 0; i < 5; i++) {
      stage.add(stage.unit(0), 1);
      stage.run(1_000);
    }

    assertThat(suspectsOf(0)).isEmpty();
    assertThat(stage.unit(0).unsaved()).isZero();
  }

  @Test
  void nonsenseThatAnHonestHubPassesOnIsNotHeldAgainstIt() {
    stage.world.network.separate(liar, stage.hub(0));
    stage.run(10_000);

    fromLiar(1, new Routed(List.of(LIAR, 1, 0), new HubMessage.Fill(0, 1)));
    stage.run(2_000);

    assertThat(suspectsOf(0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 20_000})
  void aPaddedStandingEntersNoProof(int strays) {
    stage.run(ScriptedCluster.MAX_AGE_MILLIS);
    // Among equals the lowest ids are chosen as witnesses, so here hub 0 is the liar.
    int usualBytes = stage.proofBytes(1);
    Standing real = stage.view(0).standing();
    List<Long> damaged = LongStream.range(0, strays).mapToObj(i -> (1L << 62) + i).toList();
    Standing padded = new Standing(real.roster(), real.settledEpoch(), false, List.of(), damaged);
    Saboteur saboteur = new Saboteur(stage.world, stage.hub(0), stage.unit(1));
    stage.world.network.tamper((from, frame) -> saboteur.claiming(padded, from, frame));

    for (int i = 0; i < 40; i++) {

      stage.run(370);
      assertThat(stage.proofBytes(1 + i % LIAR)).isLessThan(usualBytes + 100);
    }
    HubView view = stage.view(1);
    Predicate<ReceivedInventory> sinceTheLie =
        seen -> seen.hub() != 0 || seen.standing().equals(padded);
    assertThat(
            Coverage.confirmed(
                view.holdings(), view.witnesses(), sinceTheLie, 3, Coverage.Extent.TO_CUT_OFFS))
        .extracting(ReceivedInventory::hub)
        .containsExactly(1, 2, 3);
    assertThat(suspectsOf(1)).isEqualTo(strays > 64 ? List.of(0) : List.of());
  }

  @Test
  void whatReportsSpellOutDoesNotPileUp() {
    int[] turn = {0};
    tamper((from, message) -> {
      if (!from.equals(liar) || !(message instanceof InventoryUpdate real)) {
        return message;
      }
      long unit = stage.unit(turn[0]++ % 3).id;
      List<Entry> junk = new ArrayList<>();
      while (junk.size() < 5_000) {
        junk.add(new Entry(unit, 1, Hash.random(stage.world.random)));
      }
      return new InventoryUpdate(real.inventory(), real.base(), real.growth(), junk, real.echo());
    });

    stage.run(10_000);

    List<ReceivedInventory> kept = stage.view(0).witnesses().get(LIAR).inventories();
    assertThat(kept).isNotEmpty();
    assertThat(kept.getLast().spelled()).isNotEmpty();
    for (ReceivedInventory received : kept) {
      assertThat(received.spelled().values().stream().mapToInt(List::size).sum()).isLessThan(200);
    }
    assertThat(stage.isComplete(0)).isTrue();
  }

  @Test
  void aFloodOfRequestsGetsOnlyAShareOfTheSignaturesAndStopsNobodyElse() {
    int[] signed = {0};
    tamper((from, message) -> {
      signed[0] += from.equals(stage.hub(0)) && message instanceof BundleReceipt ? 1 : 0;
      return message;
    });
    List<Entry> held = List.of(Entry.empty(stage.unit(0).id));
    stage.add(stage.unit(0), 1);

    for (int i = 0; i < 30_000; i++) {
      fromLiar(0, new Bundle(LIAR, i + 1, List.of(), held, List.of()));
    }
    stage.awaitSaved(stage.unit(0));

    assertThat(signed[0]).isBetween(1, 8_000);
  }

  @Test
  void aFloodThatHonestHubsPassOnDoesNotSilenceThem() {
    List<Entry> asks = Collections.nCopies(Bundle.MAX_ENTRIES, new Entry(-1, 1, Hash.ZERO));
    Bundle bundle = new Bundle(LIAR, 1, List.of(), asks, List.of());
    Message explain = new Explain(Collections.nCopies(2_000, -1L));
    floodEvery(
        5,
        (relay, victim) -> {
          stage.hub(victim).handle(new Event.FromPeer(relay, bundle));
          stage
              .hub(victim)
              .handle(new Event.FromPeer(relay, new Routed(List.of(LIAR, relay, victim), explain)));
        });

    assertSavesAndProvesPromptly();
  }

  @Test
  void aFloodInTheNamesOfHonestHubsDoesNotSilenceThem() {
    List<Entry> asks = Collections.nCopies(Bundle.MAX_ENTRIES, new Entry(-1, 1, Hash.ZERO));
    floodEvery(
        5, (named, victim) -> fromLiar(victim, new Bundle(named, 1, List.of(), asks, List.of())));

    assertSavesAndProvesPromptly();
  }

  @Test
  void aUnitsRunsThatFitNowhereDoNotSilenceTheHubThatTookThem() {
    StolenUnit thief = new StolenUnit(stage.world, stage.unit(1));
    thief.append(stage.hub(0), thief.comb(7));
    stage.run(2_000);
    int[] pushed = {0};
    tamper((from, message) -> {
      if (from.equals(stage.hub(0)) && message instanceof Bundle bundle) {
        bundle.runs().forEach(run -> pushed[0] += run.records().size());
      }
      return message;
    });
    Run last = thief.run(Peaks.EMPTY, 1);
    List<Message> appends = new ArrayList<>();
    while (appends.size() < 20) {
      appends.add(new Append(thief.run(StolenUnit.after(last), 1_000), false));
      last = ((Append) appends.getLast()).run();
    }

    thief.send(stage.hub(0), appends);

    assertSavesAndProvesPromptly();
    // To four hubs, each of which may try them on seven branches.
    assertThat(pushed[0]).isBetween(1, 4 * 6_000);
  }

  @Test
  void standingsThatAHubSendsDoNotPileUpAtAUnit() {
    SimUnit unit = stage.unit(0);
    List<Long> damaged = LongStream.range(0, 60_000).boxed().toList();
    Entry roster = stage.view(0).roster().entry();
    int[] sent = {0};
    stage.world.network.tamper((from, frame) -> {
      if (!(Wire.decode(frame) instanceof HubMessage.Accepted)) {
        return List.of(frame);
      }
      Standing large = new Standing(roster, sent[0]++, false, List.of(), damaged);
      return List.of(Wire.encode(new Message.StandingBody(large)), frame);
    });

    while (sent[0] < 8) {
      stage.add(unit, 1);
      stage.awaitSaved(unit);
    }

    assertThat(Footprint.of(unit.node())).isLessThan(3 * damaged.size());
  }

  /** Runs this for each two honest hubs. */
  private void floodEvery(long millis, BiConsumer<Integer, Integer> send) {
    stage.world.scheduler.every(
        millis,
        () -> {
          for (int one = 0; one < LIAR; one++) {
            for (int step = 1; step < LIAR; step++) {
              send.accept(one, (one + step) % LIAR);
            }
          }
        });
    stage.run(2_000);
  }

  private void assertSavesAndProvesPromptly() {
    for (int total = 1; total <= 5; total++) {
      stage.add(stage.unit(0), 1);
      stage.run(1_200);
      assertThat(stage.unit(0).unsaved()).isZero();
      assertThat(stage.isComplete(1)).isTrue();
      assertThat(stage.total(1)).isEqualTo(total);
    }
  }

  private void fromLiar(int hub, Message message) {
    stage.hub(hub).handle(new Event.FromPeer(LIAR, message));
  }

  private void tamper(BiFunction<Machine, Message, Message> change) {
    stage.world.network.tamper(
        (from, frame) -> List.of(Wire.encode(change.apply(from, Wire.decode(frame)))));
  }

  private List<Integer> suspectsOf(int hub) {
    return stage.view(hub).sync().peers().stream()
        .filter(peer -> peer.suspicion() != null)
        .map(peer -> peer.hub())
        .toList();
  }
}
