package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.claim.Inventory;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.prove.Prover;
import muster.protocol.view.Echo;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Resync;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** What shows that another hub's inventory is recent. Any three of these four hubs are a quorum. */
class EchoTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);

  @Test
  void echoesCarryTheirPathOnlyForAHubThatHasBeenChallenged() {
    stage.run(4_000);
    assertThat(newestEchoAt(0).path()).isEmpty();
    Hash challenge = Hash.random(stage.world.random);

    stage.hub(0).handle(new Event.Challenge(challenge));
    stage.until(() -> Prover.seemsToAnswer(stage.view(0), stage.hub(0).now(), challenge));

    Moment now = stage.hub(0).now();
    Proof proof = new Prover().proveAfter(stage.view(0), now, Long.MAX_VALUE, challenge).proof();
    Attestation signed =
        Attestation.sign(
            stage.world.cluster, stage.hub(0).key(), 0, proof, Label.COMPLETE, 0, now.wallMillis());
    assertThat(new Checker(stage.world.cluster).check(ProofFile.of(proof, signed), challenge))
        .isInstanceOf(Verdict.Valid.class);
    assertThat(newestEchoAt(1).path()).isEmpty();
  }

  @Test
  void anEchoOfAnotherInventoryWithTheSameCounterShowsNothing() {
    stage.world.network.tamper((_, frame) ->
        List.of(
            Wire.decode(frame) instanceof InventoryUpdate report
                ? Wire.encode(withEcho(report, echo -> unsigned(echo.counter(), 7)))
                : frame));

    assertHubZeroStopsProving();
  }

  @Test
  void aChallengeOutlivesHundredsOfInventories() {
    Hash nonce = Hash.random(stage.world.random);
    stage.hub(0).handle(new Event.Challenge(nonce));
    long first = stage.view(0).own().getLast().inventory().counter();
    while (stage.view(0).own().getLast().inventory().counter() < first + 300) {
      stage.add(stage.unit(0), 1);
      stage.run(50);
    }

    assertThat(Prover.seemsToAnswer(stage.view(0), stage.hub(0).now(), nonce)).isTrue();
  }

  @Test
  void aHubThatPassesOnAReportCannotMakeItLookRecent() {
    stage.world.network.separate(stage.hub(0), stage.hub(2));
    stage.world.network.separate(stage.hub(0), stage.hub(3));
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    assertThat(stage.isComplete(0)).isTrue();

    stage.world.network.tamper((_, frame) -> {
      Inventory newest = stage.view(0).own().getLast().inventory();
      return List.of(
          Wire.decode(frame) instanceof Routed(List<Integer> path, InventoryUpdate report)
                  && path.getLast() == 0
              ? Wire.encode(
                  new Routed(
                      path, withEcho(report, _ -> unsigned(newest.counter(), newest.hash().w0()))))
              : frame);
    });

    assertHubZeroStopsProving();
  }

  @Test
  void aReportThatOvertakesItsBaseIsReadOnceThatComes() {
    Map<Long, byte[]> heldBack = new HashMap<>();
    List<Message> resyncs = new ArrayList<>();
    stage.world.network.separate(stage.hub(3), stage.hub(1));
    stage.world.network.separate(stage.hub(3), stage.hub(2));
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
    stage.add(stage.unit(0), 1);
    stage.world.network.tamper((from, frame) -> {
      Message message = Wire.decode(frame);
      if (message instanceof Resync) {
        resyncs.add(message);
      }
      if (!from.equals(stage.hub(3)) || !(message instanceof InventoryUpdate report)) {
        return List.of(frame);
      }
      byte[] base = heldBack.remove(report.base());
      if (base == null) {
        heldBack.put(report.inventory().counter(), frame);
      }
      return base == null ? List.of() : List.of(frame, base);
    });
    long before = stage.view(0).witnesses().get(3).lastCounter();

    stage.run(10_000);

    assertThat(stage.view(0).witnesses().get(3).lastCounter()).isGreaterThan(before + 5);
    assertThat(resyncs).isEmpty();
  }

  private void assertHubZeroStopsProving() {
    stage.until(() -> !stage.isComplete(0));
    stage.throughout(() -> !stage.isComplete(0));
  }

  private Echo newestEchoAt(int hub) {
    return stage.view(hub).witnesses().get(3).inventories().getLast().echo();
  }

  private static Echo unsigned(long counter, long hashStart) {
    return new Echo(counter, List.of(), 0, true, new Echo.Direct(hashStart, null, false));
  }

  private static InventoryUpdate withEcho(InventoryUpdate real, UnaryOperator<Echo> change) {
    return new InventoryUpdate(
        real.inventory(), real.base(), real.growth(), real.spelled(), change.apply(real.echo()));
  }
}
