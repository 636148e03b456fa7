package muster.protocol.save;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.node.Turn;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty units with endless backlogs, and hubs that save batches in order at a fixed rate. */
class SaveWindowTest {
  private static final int BATCH_BYTES = 12_000;
  private static final int TICK_MILLIS = 25;
  private static final int LATE_MILLIS = 500;
  private static final int HUBS = 15;
  private static final int TICKS = 800;

  private record Batch(Session session, long end) {}

  private final Turn turn = new Turn(new Moment(0, 0));
  private final SaveWindow window = new SaveWindow(turn);
  private final List<Session> sessions =
      LongStream.range(0, 20).mapToObj(id -> new Session(id, id, turn)).toList();
  private final Deque<Batch> unsaved = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 50})
  void hubsAreNeverIdleTheirQueueIsShortAndUnitsGetEvenShares(int batchesEachTick) {
    int mostQueued = 0;
    for (int tick = 1; tick <= TICKS; tick++) {
      turn.begin(new Moment(1_000_000L * tick * TICK_MILLIS, 0));
      window.tick(
          sessions, Session.usualWaitMillis(sessions, true) > LATE_MILLIS, LATE_MILLIS, HUBS);
      admit();
      mostQueued = Math.max(mostQueued, tick > TICKS / 2 ? unsaved.size() : 0);
      for (int i = 0; i < batchesEachTick; i++) {
        Batch batch = unsaved.remove();
        batch.session().saved(batch.end());
      }
    }

    long savedInLateTime = (long) batchesEachTick * LATE_MILLIS / TICK_MILLIS;
    assertThat(mostQueued).isLessThan((int) (3 * savedInLateTime) + sessions.size());
    assertThat((long) mostQueued * BATCH_BYTES)
        .isLessThan(SaveWindow.MAX_BYTES + (long) sessions.size() * BATCH_BYTES);
    long even = (long) TICKS * batchesEachTick / sessions.size();
    sessions.forEach(each -> assertThat(each.savedSize).isCloseTo(even, withinPercentage(10)));
  }

  private void admit() {
    while (true) {
      Session next = sessions.stream().min(Comparator.comparingLong(Session::unsavedBytes)).get();
      if (window.isFullFor(next, true)) {
        return;
      }
      long end = next.waiting == null ? 1 : next.waiting.size() + 1;
      next.waiting = new Entry(next.unit, end, Hash.ZERO);
      window.took(next, end, BATCH_BYTES);
      unsaved.add(new Batch(next, end));
    }
  }
}
