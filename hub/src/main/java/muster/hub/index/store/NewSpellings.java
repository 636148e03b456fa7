package muster.hub.index.store;

import muster.hub.index.format.IndexKeys;
import muster.proof.crypto.Hash;
import muster.proof.merge.Series;
import muster.proof.merge.Spelling;
import org.jspecify.annotations.Nullable;

/**
 * Picks out the series that the index must note as a spelling of their fold. Most keys come again
 * in each epoch, so it remembers many that it has given. It is dropped with any epoch that is lost.
 */
final class NewSpellings {
  private static final int REMEMBERED = 1 << 19;

  /** Hashes of series, each at the place that it picks. Made when the first one is given. */
  private long[] given = {};

  /**
   * The key of {@link IndexKeys#spellings} under which to note a series, or null if there is no
   * need.
   */
  byte @Nullable [] keyFor(byte[] key) {
    if (isOwnStem(key)) {
      return null;
    }
    long hash = Hash.of(key).w0();
    given = given.length == 0 ? new long[REMEMBERED] : given;
    int place = (int) hash & (REMEMBERED - 1);
    if (given[place] == hash) {
      return null;
    }
    given[place] = hash;
    Series series = IndexKeys.parse(key);
    return IndexKeys.spellings(Spelling.fold(series.kind()), Spelling.stemOfKey(series.key()));
  }

  /** Small letters and plain numbers need no note, since readers look at the stem itself anyway. */
  private static boolean isOwnStem(byte[] series) {
    boolean inKey = false;
    for (int i = 1, before = 0; i < series.length - 2; i++) {
      // Layout adds one to each byte of a text, and ends it with 0.
      int c = series[i] - 1;
      boolean plain =
          (c >= 'a' && c <= 'z')
              || (c >= '1' && c <= '9')
              || (c == '0' && before >= '0' && before <= '9')
              || (!inKey && (c == -1 || c == '-' || c == '_'));
      if (!plain) {
        return false;
      }
      inKey |= c == -1;
      before = c;
    }
    return true;
  }
}
