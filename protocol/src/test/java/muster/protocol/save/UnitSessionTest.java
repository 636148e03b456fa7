package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage.Credit;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.UnitMessage.Append;
import org.junit.jupiter.api.Test;

class UnitSessionTest {
  private static final int BLOB_BYTES = 50_000;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final UnitSession session = new UnitSession(1, 1, new RosterUpdates(), turn);

  @Test
  void aUnitThatMustWaitIsHeldWithinItsCreditAndRefusedFarBeyondIt() {
    hold(Credit.MAX_BYTES + Append.MAX_BYTES);
    assertThat(session.isHolding()).isTrue();
    assertThat(turn.end()).isEmpty();

    hold(2 * Append.MAX_BYTES);
    assertThat(session.closed).isTrue();
    assertThat(turn.end())
        .singleElement()
        .matches(effect ->
            effect instanceof Effect.ToUnit(_, Refused refused)
                && refused.cause() == Refused.Cause.BUSY);
  }

  private void hold(int bytes) {
    FieldRecord record =
        FieldRecord.of(
            "kind", "key", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[BLOB_BYTES]);
    Head head =
        Head.sign(Hash.ZERO, SigningKey.generate(new Random(1)), new Entry(1, 1, Hash.ZERO), 0);
    for (int held = 0; held < bytes; held += BLOB_BYTES) {
      session.hold(new Append(new Run(0, null, List.of(record), Seal.of(head)), true));
    }
  }
}
