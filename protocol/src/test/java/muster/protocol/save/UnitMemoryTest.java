package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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
import muster.protocol.node.Turn;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Reserve;
import org.junit.jupiter.api.Test;

class UnitMemoryTest {
  private static final int PHOTO_BYTES = 1_000_000;
  private static final int UNITS = 600;

  private final Turn turn = new Turn(new Moment(0, 0));
  private final List<UnitSession> sessions = new ArrayList<>();
  private final UnitMemory memory = new UnitMemory(sessions, turn);
  private final Append photo = photo();

  UnitMemoryTest() {
    for (int id = 0; id < UNITS; id++) {
      sessions.add(new UnitSession(id, id, new RosterUpdates(), turn));
    }
  }

  @Test
  void aCrowdWithPhotosTakesTurnsWithinOneBudget() {
    sessions.forEach(session -> memory.ask(session, new Reserve(PHOTO_BYTES, 2 * PHOTO_BYTES)));

    for (UnitSession next : sessions) {
      assertThat(sessions.stream().mapToLong(session -> session.reservedBytes).sum())
          .isLessThanOrEqualTo(UnitMemory.MAX_RESERVED_BYTES);
      assertThat(next.reservedBytes).isGreaterThanOrEqualTo(PHOTO_BYTES);
      next.reservedBytes = photo.leftOf(next.reservedBytes);
      memory.tick();
    }
  }

  @Test
  void aQuickUploadPassesACrowdOfSlowOnesWhoKeepTheirMemory() {
    List<UnitSession> slow = sessions.subList(1, UNITS);
    slow.forEach(session -> memory.ask(session, new Reserve(PHOTO_BYTES, PHOTO_BYTES)));
    List<UnitSession> first = slow.stream().filter(each -> each.reservedBytes > 0).toList();
    passSeconds(20);

    UnitSession quick = sessions.getFirst();
    memory.ask(quick, new Reserve(PHOTO_BYTES, PHOTO_BYTES));
    for (int second = 0; second < 6 && quick.reservedBytes == 0; second++) {
      passSeconds(1);
    }

    assertThat(quick.reservedBytes).isEqualTo(PHOTO_BYTES);
    assertThat(first).hasSizeGreaterThan(40).noneMatch(session -> session.closed);
  }

  private void passSeconds(int seconds) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      turn.begin(new Moment(turn.now().monotonicNanos() + 100_000_000, 0));
      memory.tick();
      sessions.stream().filter(session -> session.closed).forEach(memory::closed);
      assertThat(sessions.stream().mapToLong(session -> session.reservedBytes).sum())
          .isLessThanOrEqualTo(UnitMemory.MAX_RESERVED_BYTES);
    }
  }

  @Test
  void theHubTurnsAwayOnlyWhatItCannotHold() {
    sessions.forEach(session -> session.hold(photo));

    memory.tick();

    assertThat(sessions.stream().filter(UnitSession::isHolding).count()).isBetween(50L, 101L);
    assertThat(sessions).allMatch(session -> session.isHolding() != session.closed);
  }

  private static Append photo() {
    FieldRecord record =
        FieldRecord.of("k", "k", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[PHOTO_BYTES]);
    Head head =
        Head.sign(Hash.ZERO, SigningKey.generate(new Random(1)), new Entry(1, 1, Hash.ZERO), 0);
    return new Append(new Run(0, null, List.of(record), Seal.of(head)), true);
  }
}
