package muster.hub.index;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One read's cursors over the marks and the {@link RecordLink}s. Each opens when it is first used.
 */
final class Relations implements AutoCloseable {
  /** Asks once about a series, for as long as no other comes between. */
  private static final class LastAnswer {
    private final Predicate<byte[]> question;
    private byte[] series = {};
    private boolean answer;

    LastAnswer(Predicate<byte[]> question) {
      this.question = question;
    }

    boolean test(byte[] asked) {
      if (!Arrays.equals(asked, series)) {
        answer = question.test(asked);
        series = asked;
      }
      return answer;
    }
  }

  private final BufferedStore store;

  /** By the first byte of the keys, since each kind of key is mostly asked for in order. */
  private final Map<Byte, Seeker> seekers = new HashMap<>();

  private final LastAnswer marks = new LastAnswer(series -> hasKeys(IndexKeys.marks(series)));
  private final LastAnswer origins =
      new LastAnswer(series -> hasKeys(IndexKeys.labelled(FactLabel.ofAnyOrigin(series))));
  private @Nullable Boolean hasMarksOfUnknownSeries;

  Relations(BufferedStore store) {
    this.store = store;
  }

  boolean hasMarks(byte[] series) {
    return marks.test(series);
  }

  /** Whether a series has a copy, or a count that includes a record by its id. */
  boolean hasOrigins(byte[] series) {
    return origins.test(series);
  }

  /**
   * Whether others may bear on a unit's records of a series between two positions. If not, those
   * are judged by their traits and batch alone, at every frontier.
   */
  boolean isMarked(byte[] series, long unit, long first, long last) {
    return hasMarks(series) && hasMarkIn(series, unit, first, last);
  }

  /** The same, or a record of another series that came before them may supersede them. */
  boolean mayBeMarked(byte[] series, long unit, long first, long last) {
    return isMarked(series, unit, first, last)
        || (hasMarksOfUnknownSeries() && hasMarkIn(IndexKeys.unknownSeries(), unit, first, last));
  }

  boolean hasKeys(byte[] prefix) {
    byte[] key = seekerFor(prefix).moveTo(prefix);
    return key != null && IndexKeys.startsWith(key, prefix);
  }

  /** The first link under a prefix that is at or after a spot. */
  @Nullable RecordLink next(byte[] prefix, int strand, long position) {
    Seeker seeker = seekerFor(prefix);
    byte[] key = seeker.moveTo(IndexKeys.link(prefix, strand, position));
    return key != null && IndexKeys.startsWith(key, prefix)
        ? RecordLink.decode(seeker.value())
        : null;
  }

  @Override
  public void close() {
    seekers.values().forEach(Seeker::close);
  }

  boolean hasMarksOfUnknownSeries() {
    if (hasMarksOfUnknownSeries == null) {
      hasMarksOfUnknownSeries = hasKeys(IndexKeys.marks(IndexKeys.unknownSeries()));
    }
    return hasMarksOfUnknownSeries;
  }

  private boolean hasMarkIn(byte[] series, long unit, long first, long last) {
    byte[] from = IndexKeys.mark(series, new Slot(unit, first));
    byte[] key = seekerFor(from).moveTo(from);
    return key != null
        && Arrays.compareUnsigned(key, IndexKeys.mark(series, new Slot(unit, last))) <= 0;
  }

  private Seeker seekerFor(byte[] key) {
    return seekers.computeIfAbsent(key[0], _ -> new Seeker(store.cursor()));
  }
}
