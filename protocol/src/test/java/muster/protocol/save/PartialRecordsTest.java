package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage.PartsHeld;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.AppendParts;
import muster.protocol.wire.UnitMessage.Hello;
import muster.protocol.wire.UnitMessage.Part;
import org.junit.jupiter.api.Test;

class PartialRecordsTest {
  private static final long ID = 7;
  private static final Seal SEAL =
      Seal.of(new Head(1, 1, Hash.ZERO, 0, Signature.of(new byte[Signature.BYTES])));
  private static final AppendParts LAST = new AppendParts(Peaks.EMPTY, SEAL, true, 0);

  private final Turn turn = new Turn(new Moment(0, 0));
  private final PartialRecords partials = new PartialRecords();
  private final FieldRecord record = large();
  private final byte[] whole = record.toArrayWithKey();
  private long links;

  @Test
  void aNewLinkGoesOnWhereTheLastEndedWhileThatStillBringsParts() {
    UnitSession old = connect(1, ReleaseLevel.V0_5);
    partials.join(old, part(0, 400_000));

    UnitSession next = connect(1, ReleaseLevel.V0_5);
    partials.join(old, part(400_000, 500_000));
    partials.join(next, part(400_000, 450_000));
    partials.join(next, part(450_000, whole.length));

    assertThat(told()).containsExactly(new PartsHeld(ID, 400_000));
    assertThat(partials.join(next, LAST))
        .isEqualTo(new Append(new Run(0, Peaks.EMPTY, List.of(record), SEAL), true));
    assertThat(partials.keptBytes()).isZero();
  }

  @Test
  void aUnitOfTheLastReleaseIsToldNothing() {
    partials.join(connect(1, ReleaseLevel.V0_5), part(0, 1_000));

    connect(1, ReleaseLevel.V0_4);

    assertThat(told()).isEmpty();
  }

  @Test
  void aCrowdsPartsStayWithinOneBudgetAndAnOpenLinkLosesNone() {
    UnitSession first = connect(0, ReleaseLevel.V0_5);
    partials.join(first, part(0, 900_000));
    for (int unit = 1; unit < 100; unit++) {
      partials.join(connect(unit, ReleaseLevel.V0_5), part(0, 900_000));
      assertThat(partials.keptBytes()).isLessThanOrEqualTo(PartialRecords.MAX_BYTES);
    }

    connect(1, ReleaseLevel.V0_5);
    connect(99, ReleaseLevel.V0_5);
    partials.join(first, part(900_000, whole.length));

    assertThat(told()).containsExactly(new PartsHeld(ID, 900_000));
    assertThat(partials.join(first, LAST)).isInstanceOf(Append.class);
  }

  @Test
  void partsThatMakeNoRecordAreRefusedAndForgotten() {
    for (Message wrong : List.of(part(2_000, 3_000), LAST)) {
      UnitSession session = connect(1, ReleaseLevel.V0_5);
      partials.join(session, part(0, 1_000));

      assertThat(partials.join(session, wrong)).isNull();

      assertThat(session.closed).isTrue();
      assertThat(partials.keptBytes()).isZero();
    }
  }

  private UnitSession connect(long unit, ReleaseLevel level) {
    UnitSession session = new UnitSession(++links, unit, new RosterUpdates(), turn);
    Entry empty = new Entry(unit, 0, Hash.ZERO);
    partials.join(session, new Hello(empty, empty, false, 0, level));
    return session;
  }

  private List<Message> told() {
    return turn.end().stream().map(effect -> ((Effect.ToUnit) effect).message()).toList();
  }

  private Part part(int from, int to) {
    return new Part(ID, from, Bytes.of(Arrays.copyOfRange(whole, from, to)));
  }

  private static FieldRecord large() {
    byte[] blob = new byte[1_000_000];
    new Random(1).nextBytes(blob);
    return FieldRecord.of("k", "k", Op.LOG, 0, "", List.of(), new byte[] {'1'}, blob);
  }
}
