package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.tree.Peaks;
import muster.protocol.node.Event;
import muster.protocol.wire.ConfirmMessage.Confirm;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

/** Hub 0 gets far more than it may keep, in messages that are all sound and all have to wait. */
class BoundedQueuesTest {
  private static final int MESSAGES = 120;
  private static final int MESSAGE_BYTES = 900_000;
  private static final int PEER = 4;

  private final ScriptedCluster stage = new ScriptedCluster(5, 1, 1);
  private final SimHub hub = stage.hub(0);
  private final StolenUnit writer = new StolenUnit(stage.world, stage.unit(1));
  private Peaks end = Peaks.EMPTY;

  @Test
  void everyQueueThatAPeerCanFillIsBoundedInBytes() {
    var _ = nextRun();

    long withRunsBeyondAGap =
        mostHeld(i -> fromPeer(new Bundle(PEER, i + 1, List.of(nextRun()), List.of(), List.of())));

    assertThat(withRunsBeyondAGap).isBetween(16L << 20, 48L << 20);
  }

  @Test
  void soIsThatOfItsRequestsToConfirmAFrontierThatTheHubLacks() {
    Bytes query =
        Bytes.of(new Query.Values(Keys.one("kind", "k".repeat(200)), Page.FIRST).encode());
    List<Bytes> queries = Collections.nCopies(MESSAGE_BYTES / query.length(), query);
    long[] sizes = stage.view(0).holdings().sizes().toArray().clone();
    sizes[1]++;

    long held = mostHeld(i -> fromPeer(Confirm.of(i, Hash.ZERO, sizes, List.of(), queries)));

    assertThat(held).isBetween(2L << 20, 16L << 20);
  }

  @Test
  void everyQueueThatAUnitCanFillIsBoundedInBytes() {
    hub.setSyncMicros(3_600_000_000L);
    long session = stage.world.nextNumber();
    Entry roster = stage.world.authority.roster().entry();
    hub.handle(new Event.UnitUp(session, writer.id));
    hub.handle(
        new Event.FromUnit(session, new UnitMessage.Hello(roster, Entry.empty(writer.id), false)));

    long whileTheDiskHangs =
        mostHeld(
            _ -> hub.handle(new Event.FromUnit(session, new UnitMessage.Append(nextRun(), true))));

    assertThat(whileTheDiskHangs).isBetween(2L << 20, 80L << 20);
  }

  private Run nextRun() {
    Run run = writer.run(end, List.of(writer.record(MESSAGE_BYTES)));
    end = StolenUnit.after(run);
    return run;
  }

  private void fromPeer(Message message) {
    hub.links.fromPeer(PEER, Wire.decode(Wire.encode(message)));
  }

  private long mostHeld(IntConsumer send) {
    return IntStream.range(0, MESSAGES)
        .mapToLong(i -> {
          send.accept(i);
          stage.run(50);
          long[] bytes = {0};
          hub.guard(live -> bytes[0] = Footprint.bytesOf(live.node()));
          return bytes[0];
        })
        .max()
        .orElseThrow();
  }
}
