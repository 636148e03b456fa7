package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import muster.lab.lie.ExtremeMessages;
import muster.proof.log.Entry;
import muster.proof.roster.RosterChange;
import muster.protocol.intake.Costs;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Hubs get {@link ExtremeMessages} of every type from a stolen unit and a lying hub. Any exception
 * ends the test, as it would end a hub. {@code -Dmuster.extremes.seeds=N} runs more seeds.
 */
class ExtremeMessagesTest {
  private static final int LIAR = 4;
  private static final int ROUNDS = 6;
  private static final int REPEATS = 12;

  /** A tenth of the default heap. Most of it is for runs that wait beyond a gap. */
  private static final long MAX_NODE_BYTES = 56 << 20;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("muster.extremes.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noHubEndsOrSwellsAndHonestUnitsGoOnSavingAndProving(long seed) {
    ScriptedCluster stage = new ScriptedCluster(5, 1, 1, seed);
    SimHub liar = stage.hub(LIAR);
    assertThat(stage.world.mayBeDishonest(liar)).isTrue();
    int usualBytes = saveAndProve(stage, 1);
    StolenUnit thief = new StolenUnit(stage.world, stage.unit(1));
    ExtremeMessages messages =
        new ExtremeMessages(
            stage.world.random, liar.key(), liar::view, stage.unit(1).key(), thief.id);

    for (int round = 0; round < ROUNDS; round++) {
      for (Class<?> type : ExtremeMessages.types()) {
        burst(stage, thief, messages, type, round);
      }
      assertThat(saveAndProve(stage, round + 2)).isLessThan(2 * usualBytes);
    }

    stage.world.authority.change(new RosterChange.Revoke(Entry.empty(thief.id)));
    stage.world.destroy(liar);
    stage.hub(0).cutPower();
    new Convergence(stage.world).finish();
  }

  private static void burst(
      ScriptedCluster stage,
      StolenUnit thief,
      ExtremeMessages messages,
      Class<?> type,
      int variant) {
    SimHub victim = stage.hub(0);
    byte[] frame = messages.frame(type, variant);
    Message message = Wire.decode(frame);
    thief.send(victim, List.of(message));
    victim.links.fromPeer(LIAR, message);
    // A hub keeps nothing of the other sorts, and of reports only those with a new counter.
    for (int i = 1; i < REPEATS && message instanceof PeerMessage; i++) {
      frame =
          message instanceof PeerMessage.InventoryUpdate ? messages.frame(type, variant) : frame;
      victim.links.fromPeer(LIAR, Wire.decode(frame));
    }
    if (frame.length > Wire.MAX_RUN_BYTES / 4) {
      victim.guard(live -> assertThat(Footprint.bytesOf(live.node())).isLessThan(MAX_NODE_BYTES));
    }
    // Long enough for the liar's share to pay for it, so that the next type is not just dropped.
    stage.run(20 + Math.min(3_000, REPEATS * Costs.of(message) / 100));
  }

  /**
   * Has an honest unit save at hub 0, and gives the size of a complete proof that includes that.
   */
  private static int saveAndProve(ScriptedCluster stage, int total) {
    stage.unit(0).move(List.of(0));
    stage.add(stage.unit(0), 1);
    stage.awaitSaved(stage.unit(0));
    stage.until(() -> stage.isComplete(0) && stage.total(0) == total);
    return stage.proofBytes(0);
  }
}
