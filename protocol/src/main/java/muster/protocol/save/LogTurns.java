package muster.protocol.save;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order in which logs send, by fair queueing (Demers, Keshav and Shenker, 1989): the next is
 * the one that would finish its turn first if all were sent a byte at a time. So a quiet log goes
 * at once, and busy ones share what is left.
 *
 * <p>The logs of units that return have a line of their own, since thousands of them would
 * otherwise leave the units that stayed next to nothing.
 */
final class LogTurns {
  /** While both lines wait, the units that stayed send so many bytes for each of the others'. */
  private static final int STAYED_FOR_EACH_RETURNING = 3;

  /**
   * So a log within its share keeps up, though hubs do not give their heavy logs quite the same.
   */
  private static final int HEAVY_COST = 2;

  /**
   * Any whole turn of a unit that returns counts as this long. Turns shrink as the line grows, so
   * by their bytes the first logs of a crowd would be passed by all the others several times.
   */
  private static final int WHOLE_TURN_BYTES = 4 << 10;

  private static final class Line {
    final NavigableSet<LogCursor> logs =
        new TreeSet<>(
            Comparator.<LogCursor>comparingLong(log -> log.finishTag)
                .thenComparingLong(log -> log.serial));

    /** The latest start of a turn that has been taken, in bytes that each log could have sent. */
    long clock;
  }

  private final Line stayed = new Line();
  private final Line returning = new Line();

  /** How far those that stayed are ahead of their share. */
  private long leadBytes;

  private long serial;
  private long queuedBytes;
  private int heavyLogs;

  boolean isEmpty() {
    return stayed.logs.isEmpty() && returning.logs.isEmpty();
  }

  boolean hasReturning() {
    return !returning.logs.isEmpty();
  }

  int size() {
    return stayed.logs.size() + returning.logs.size();
  }

  int heavyLogs() {
    return heavyLogs;
  }

  /** About how much the logs would send in one turn each. */
  long queuedBytes() {
    return queuedBytes;
  }

  /** Puts a log in line for a turn of so many bytes. */
  void add(LogCursor log, long turnBytes) {
    log.startTag = Math.max(log.startTag, lineOf(log).clock);
    log.serial = ++serial;
    putBack(log, turnBytes);
  }

  /** A log that is in line has more to send. It keeps the start of its turn. */
  void resize(LogCursor log, long turnBytes, boolean heavy) {
    if (turnBytes != log.queuedBytes || heavy != log.heavy) {
      remove(log);
      log.heavy = heavy;
      putBack(log, turnBytes);
    }
  }

  void remove(LogCursor log) {
    lineOf(log).logs.remove(log);
    queuedBytes -= log.queuedBytes;
    heavyLogs -= log.heavy ? 1 : 0;
  }

  /** The log whose turn it is. */
  @Nullable LogCursor first() {
    Line line =
        stayed.logs.isEmpty() || (leadBytes > 0 && !returning.logs.isEmpty()) ? returning : stayed;
    return line.logs.isEmpty() ? null : line.logs.getFirst();
  }

  /** The same among the logs of units that stayed. */
  @Nullable LogCursor firstThatStayed() {
    return stayed.logs.isEmpty() ? null : stayed.logs.getFirst();
  }

  /** A log that has been removed has sent so much, when a whole turn was of that size. */
  void served(LogCursor log, long bytes, long wholeTurnBytes) {
    Line line = lineOf(log);
    line.clock = Math.max(line.clock, log.startTag);
    if (log.returning) {
      log.startTag += costOf(log, Math.ceilDiv(bytes * WHOLE_TURN_BYTES, wholeTurnBytes));
      leadBytes = Math.max(leadBytes, 0) - STAYED_FOR_EACH_RETURNING * bytes;
    } else {
      log.startTag += costOf(log, bytes);
      leadBytes = returning.logs.isEmpty() ? 0 : leadBytes + bytes;
    }
  }

  /** Moves a log that is not in line to the other line. */
  void setReturning(LogCursor log, boolean returns) {
    if (returns != log.returning) {
      log.returning = returns;
      log.startTag = 0;
    }
  }

  /** Gives a log the place that it had, so what was read for its turn goes before more is read. */
  void putBack(LogCursor log, long turnBytes) {
    log.queuedBytes = turnBytes;
    log.finishTag =
        log.startTag
            + costOf(log, log.returning ? Math.min(turnBytes, WHOLE_TURN_BYTES) : turnBytes);
    heavyLogs += log.heavy ? 1 : 0;
    lineOf(log).logs.add(log);
    queuedBytes += turnBytes;
  }

  private static long costOf(LogCursor log, long bytes) {
    return log.heavy ? HEAVY_COST * bytes : bytes;
  }

  private Line lineOf(LogCursor log) {
    return log.returning ? returning : stayed;
  }
}
