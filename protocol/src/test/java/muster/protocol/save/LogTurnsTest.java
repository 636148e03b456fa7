package muster.protocol.save;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import org.junit.jupiter.api.Test;

class LogTurnsTest {
  private static final int LARGE_BYTES = 64_000;
  private static final int SMALL_BYTES = 4_000;

  private final LogTurns turns = new LogTurns();
  private final Map<LogCursor, Long> sentBytes = new HashMap<>();
  private long lastUnit;

  @Test
  void aQuietLogGoesAheadOfBusyOnesThatHaveWaited() {
    IntStream.range(0, 10).forEach(_ -> waiting(LARGE_BYTES, false));
    serve(25);

    LogCursor quiet = waiting(300, false);

    assertThat(turns.first()).isSameAs(quiet);
  }

  @Test
  void busyLogsSendAsMuchAsEachOtherWhateverTheSizeOfTheirTurns() {
    LogCursor large = waiting(LARGE_BYTES, false);
    LogCursor small = waiting(SMALL_BYTES, false);

    serve(1_000);

    assertThat(sentBytes.get(small)).isCloseTo(sentBytes.get(large), within((long) LARGE_BYTES));
  }

  @Test
  void aLogThatWasIdleHasSavedUpNothing() {
    LogCursor early = waiting(SMALL_BYTES, false);
    serve(1_000);
    sentBytes.clear();

    waiting(SMALL_BYTES, false);
    serve(10);

    assertThat(sentBytes.get(early)).isGreaterThanOrEqualTo(4L * SMALL_BYTES);
  }

  @Test
  void oneUnitThatStayedHasThreeQuartersBesideACrowdThatReturns() {
    List<LogCursor> crowd = Stream.generate(() -> waiting(SMALL_BYTES, true)).limit(500).toList();
    LogCursor stayed = waiting(SMALL_BYTES, false);

    serve(2_000);

    assertThat(sentBytes.get(stayed)).isCloseTo(1_500L * SMALL_BYTES, within(2L * SMALL_BYTES));
    assertThat(crowd).allMatch(sentBytes::containsKey);
  }

  @Test
  void theFirstLogsOfACrowdDoNotWaitLongerForHavingHadLongerTurns() {
    LogCursor served = waiting(LARGE_BYTES, true);
    turns.remove(served);
    turns.served(served, LARGE_BYTES, LARGE_BYTES);
    turns.add(served, LARGE_BYTES);
    LogCursor unserved = waiting(LARGE_BYTES, true);
    IntStream.range(0, 100).forEach(_ -> waiting(SMALL_BYTES, true));

    serve(2 * 102);

    assertThat(sentBytes).containsKeys(served, unserved);
  }

  private LogCursor waiting(int turnBytes, boolean returning) {
    LogCursor log =
        new LogCursor(Entry.empty(++lastUnit), 0, new UnsentRuns(new UnsentRuns.Budget()), 0);
    turns.setReturning(log, returning);
    turns.add(log, turnBytes);
    return log;
  }

  /** Every log always has more. */
  private void serve(int count) {
    for (int i = 0; i < count; i++) {
      LogCursor log = requireNonNull(turns.first());
      turns.remove(log);
      turns.served(log, log.queuedBytes, SMALL_BYTES);
      sentBytes.merge(log, log.queuedBytes, Long::sum);
      turns.add(log, log.queuedBytes);
    }
  }
}
