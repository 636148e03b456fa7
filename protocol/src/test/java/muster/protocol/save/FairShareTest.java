package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.link.Peers;
import muster.protocol.link.Weather;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import org.junit.jupiter.api.Test;

/** A hub that keeps up with 150 units, each of which sends ten batches a second until it moves. */
class FairShareTest {
  private final Turn turn = new Turn(new Moment(0, 0));
  private final Shedding shedding = new Shedding(new Weather(new Peers(0, turn), turn), turn);
  private final List<Session> sessions =
      LongStream.range(0, 150).mapToObj(id -> new Session(id, id, turn)).toList();
  private final Set<Long> moved = new HashSet<>();

  @Test
  void theBusiestHubShedsOnlySomeUnits() {
    run(200, false);
    assertThat(sessions.size() - moved.size()).isBetween(75, 100);
  }

  @Test
  void aHubThatIsAsBusyAsTheRestKeepsThemAll() {
    run(1_200, false);
    assertThat(moved).isEmpty();
    assertThat(shedding.isCrowded()).isFalse();
  }

  @Test
  void whileUnitsGatherTwiceItsShareIsTooMuchAndTheyMayNotComeBack() {
    run(500, true);

    assertThat(sessions.size() - moved.size()).isBetween(76, 100);
    assertThat(shedding.isCrowded()).isTrue();
  }

  private void run(int fairRecordsPerSecond, boolean gathering) {
    sessions.forEach(session -> session.waiting = new Entry(session.unit, 1, Hash.ZERO));
    for (long millis = 100; millis <= 30_000; millis += 100) {
      turn.begin(new Moment(millis * 1_000_000, millis));
      List<Session> left = sessions.stream().filter(each -> !moved.contains(each.id)).toList();
      left.forEach(_ -> shedding.took(1));
      shedding.measure(fairRecordsPerSecond * millis / 1_000);
      shedding.tick(left, false, gathering);
      turn.end().forEach(effect -> moved.add(((Effect.ToUnit) effect).session()));
    }
  }
}
