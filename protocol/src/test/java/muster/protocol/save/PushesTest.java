package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.codec.Decoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import org.junit.jupiter.api.Test;

class PushesTest {
  private static final Signature UNCHECKED = Signature.read(new Decoder(new byte[64]));

  private final Turn turn = new Turn(new Moment(0, 0));
  private final Pushes pushes = new Pushes();
  private final Map<Long, UnitSession> sessions = new HashMap<>();

  @Test
  void aUnitsRunsShareABundleAndAHeadThoughOthersCameBetween() {
    add(1, 0, 4_000);
    add(2, 0, 4_000);
    add(1, 1, 4_000);
    add(2, 1, 4_000);

    assertThat(take(10_000)).containsExactly("1:0-2");
    assertThat(take(10_000)).containsExactly("2:0-2");
    assertThat(pushes.isEmpty()).isTrue();
    assertThat(pushes.bytes()).isZero();
  }

  @Test
  void aUnitWithABacklogTakesItsTurnWithTheOthers() {
    add(1, 0, 8_000);
    add(1, 1, 8_000);
    add(2, 0, 8_000);
    add(3, 0, 500);

    assertThat(take(10_000)).containsExactly("1:0-1", "3:0-1");
    assertThat(take(10_000)).containsExactly("2:0-1");
    assertThat(take(10_000)).containsExactly("1:1-2");
  }

  @Test
  void aRunThatIsTooLargeLeavesAlone() {
    add(1, 0, 50_000);
    add(2, 0, 100);

    assertThat(take(10_000)).containsExactly("1:0-1");
    assertThat(take(10_000)).containsExactly("2:0-1");
  }

  @Test
  void runsWithAGapBetweenStayApartAndCountTowardTheLimit() {
    add(1, 0, 100);
    add(1, 5, 100);
    add(2, 0, 100);

    assertThat(pushes.take(10_000, 2)).hasSize(2);
    assertThat(take(10_000)).containsExactly("2:0-1");
  }

  private void add(long unit, long position, int blobBytes) {
    FieldRecord record =
        FieldRecord.of("kind", "key", Op.LOG, 0, "", List.of(), new byte[1], new byte[blobBytes]);
    Seal seal = Seal.of(new Head(unit, position + 1, Hash.ZERO, 0, UNCHECKED));
    UnitSession session =
        sessions.computeIfAbsent(unit, _ -> new UnitSession(unit, unit, new RosterUpdates(), turn));
    pushes.add(new Pushes.Push(session, new Run(position, null, List.of(record), seal)));
  }

  private List<String> take(int maxBytes) {
    return pushes.take(maxBytes, 100).stream()
        .map(Pushes.Push::run)
        .map(run -> run.unit() + ":" + run.start() + "-" + run.end())
        .toList();
  }
}
