package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.lab.lie.Lies;
import muster.lab.link.IdleCircuit;
import muster.lab.scenario.LieMode;
import muster.proof.claim.Inventory;
import muster.protocol.node.Event;
import muster.protocol.view.Echo;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.Wire;
import muster.transport.flow.Feeding;
import muster.transport.flow.LinkState;
import muster.transport.flow.PathState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Hub 0 reaches the others only through a liar, which hides a saved record from it and forges the
 * packet clocks that reports return. The liar is even granted hub 0's clock on every circuit.
 */
class ForgedClockTest {
  private static final int LIAR = 4;

  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
  private final SimHub victim = stage.hub(0);
  private final IdleCircuit circuit = IdleCircuit.openedAt(victim.now().millis());
  private final List<Routed> heldBack = new ArrayList<>();
  private final List<InventoryUpdate> liarsOwn = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000, 1L << 61})
  void noForgedReadingMakesAHubCompleteWithoutASavedRecord(long aheadMillis) {
    for (int hub = 1; hub < LIAR; hub++) {
      stage.world.network.separate(victim, stage.hub(hub));
    }
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    assertThat(stage.isComplete(0)).isTrue();
    assertThat(stage.world.mayBeDishonest(stage.hub(LIAR))).isTrue();
    stage.hub(LIAR).liar.tell(new Lies(Set.of(LieMode.STALE, LieMode.WITHHOLD), Set.of()));
    stage.world.network.tamper((from, frame) ->
        from.equals(stage.hub(LIAR)) && keeps(Wire.decode(frame)) ? List.of() : List.of(frame));
    stage.run(2_000);
    List<Routed> stale = List.copyOf(heldBack);
    assertThat(stale).isNotEmpty();
    stage.add(stage.unit(1), 1);
    stage.awaitSaved(stage.unit(1));
    stage.run(2_000);

    liarsOwn.forEach(own -> deliver(forged(own, aheadMillis)));
    for (Routed old : stale) {
      deliver(new Routed(old.path(), forged((InventoryUpdate) old.message(), aheadMillis)));
      // The checker of promises fails a claim that is as of a time after the save.
      stage.isComplete(0);
    }

    assertThat(victim.view().witnesses().get(LIAR).lastCounter())
        .isEqualTo(liarsOwn.getLast().inventory().counter());
    assertThat(stage.held(0, stage.unit(1))).isZero();
    stage.run(2_000);
    assertThat(stage.isComplete(0)).isFalse();
  }

  /** The liar keeps the reports that are for hub 0. */
  private boolean keeps(Message message) {
    return switch (message) {
      case Routed routed
          when routed.path().getLast() == 0 && routed.message() instanceof InventoryUpdate ->
          heldBack.add(routed);
      case InventoryUpdate report when echoesVictim(report.echo().direct()) -> liarsOwn.add(report);
      default -> false;
    };
  }

  private boolean echoesVictim(Echo.Direct direct) {
    return direct != null
        && victim.view().own().stream()
            .anyMatch(own -> own.inventory().hash().w0() == direct.hashStart());
  }

  /** It claims to follow hub 0's newest inventory, and a packet that left at that time. */
  private InventoryUpdate forged(InventoryUpdate real, long aheadMillis) {
    Inventory newest = victim.view().own().getLast().inventory();
    var reading = circuit.readingAt(victim.now().millis() + aheadMillis);
    Echo.Direct direct = new Echo.Direct(newest.hash().w0(), reading, false);
    Echo echo = new Echo(newest.counter(), List.of(), 0, true, direct);
    return new InventoryUpdate(real.inventory(), real.base(), real.growth(), real.spelled(), echo);
  }

  private void deliver(Message message) {
    Map<Integer, PathState> paths = new HashMap<>();
    for (int hub = 1; hub <= LIAR; hub++) {
      paths.put(hub, new PathState(circuit.clock(), Feeding.PUSHED, 0, 0, 0, 0, 0));
    }
    LinkState usual = LinkState.UNMEASURED;
    victim.handle(
        new Event.Tick(
            new LinkState(
                usual.uplinkBytesPerSecond(), usual.own(), Map.of(), paths, 0, 0, 0, 0, 0)));
    victim.handle(new Event.FromPeer(LIAR, Wire.decode(Wire.encode(message))));
  }
}
