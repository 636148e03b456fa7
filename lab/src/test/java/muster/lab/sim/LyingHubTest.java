package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.protocol.node.Event;
import muster.protocol.view.Sighting;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Report;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one lying hub can cost the others in memory, work, proof bytes and good name. */
class LyingHubTest {
  private static final int LIAR = 4;

  private final Stage stage = new Stage(5, 1, 1);
  private final SimHub liar = stage.hub(LIAR);

  LyingHubTest() {
    assertThat(stage.world.mayBeDishonest(liar)).isTrue();
  }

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
    stage.world.agenda.every(
        3,
        () -> {
          Bundle forged = new Bundle(0, counter[0] + 1, List.of(), List.of(), other, List.of());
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
    stage.run(Stage.MAX_AGE_MILLIS);
    int usualBytes = stage.proofBytes(0);
    Standing real = stage.view(LIAR).standing();
    List<Long> damaged = LongStream.range(0, strays).mapToObj(i -> (1L << 62) + i).toList();
    Standing padded = new Standing(real.roster(), real.settledEpoch(), false, List.of(), damaged);
    Saboteur saboteur = new Saboteur(stage.world, liar, stage.unit(1));
    stage.world.network.tamper((from, frame) -> saboteur.claiming(padded, from, frame));

    for (int i = 0; i < 40; i++) {
      stage.run(370);
      assertThat(stage.proofBytes(i % LIAR)).isLessThan(usualBytes + 100);
    }
    assertThat(suspectsOf(0)).isEqualTo(strays > 64 ? List.of(LIAR) : List.of());
  }

  @Test
  void whatReportsSpellOutDoesNotPileUp() {
    int[] turn = {0};
    tamper((from, message) -> {
      if (!from.equals(liar) || !(message instanceof Report real)) {
        return message;
      }
      long unit = stage.unit(turn[0]++ % 3).id;
      List<Entry> junk = new ArrayList<>();
      while (junk.size() < 5_000) {
        junk.add(new Entry(unit, 1, Hash.random(stage.world.random)));
      }
      return new Report(real.inventory(), real.base(), real.growth(), junk, real.echo());
    });

    stage.run(10_000);

    List<Sighting> kept = stage.view(0).witnesses().get(LIAR).sightings();
    assertThat(kept).isNotEmpty();
    assertThat(kept.getLast().spelled()).isNotEmpty();
    for (Sighting sighting : kept) {
      assertThat(sighting.spelled().values().stream().mapToInt(List::size).sum()).isLessThan(200);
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
      fromLiar(0, new Bundle(LIAR, i + 1, List.of(), List.of(), held, List.of()));
    }
    stage.awaitSaved(stage.unit(0));

    assertThat(signed[0]).isBetween(1, 8_000);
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
