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
    if (isOwnFold(key)) {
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
    return IndexKeys.spellings(Spelling.fold(series.kind()), Spelling.fold(series.key()));
  }

  /** Plain lower-case ASCII needs no note, since readers look at the fold itself anyway. */
  private static boolean isOwnFold(byte[] series) {
    for (int i = 1; i < series.length - 1; i++) {
      // Layout adds one to each byte of a text, and ends it with 0.
      int c = series[i] - 1;
      if (c != -1 && (c <= ' ' || c > '~' || c == '`' || (c >= 'A' && c <= 'Z'))) {
        return false;
      }
    }
    return true;
  }
}
