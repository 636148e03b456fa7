package muster.proof.merge;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.proof.log.SheetVersion;

/** The added rows of one sheet in a sum, by which it may be another under a second name. */
public final class SheetLoads {
  /** A sample starts with this if its writer has said that the sheet is no other. */
  private static final List<Integer> SEPARATE = List.of(0);

  private record Load(BigInteger amount, long timeMillis) {}

  /** How many rows have something, and how many of those have no name of their own. */
  private record Tally(long all, long unnamed) {
    Tally plus(Tally other) {
      return new Tally(all + other.all, unnamed + other.unnamed);
    }
  }

  private final boolean separate;
  private final Set<Integer> sample;
  private final Map<Load, Tally> byLoad = new HashMap<>();
  private final Map<BigInteger, Tally> byAmount = new HashMap<>();
  private long rows;

  public SheetLoads(SheetVersion current) {
    separate = current.sample().stream().limit(1).toList().equals(SEPARATE);
    sample = Set.copyOf(current.sample());
  }

  /** Takes an added row that is not 0. */
  public void add(BigInteger amount, long timeMillis, boolean named) {
    Tally one = new Tally(1, named ? 0 : 1);
    byLoad.merge(new Load(amount, timeMillis), one, Tally::plus);
    byAmount.merge(amount, one, Tally::plus);
    rows++;
  }

  /**
   * Whether most rows of the shorter are in the other too. A file with no times has those of its
   * import, so times are left aside if the samples show the files to be alike.
   */
  public boolean mayBe(SheetLoads other) {
    if (separate || other.separate) {
      return false;
    }
    long shared = sample.stream().filter(other.sample::contains).count();
    long pairs =
        2 * shared > Math.min(sample.size(), other.sample.size())
            ? pairs(byAmount, other.byAmount)
            : pairs(byLoad, other.byLoad);
    return 2 * pairs > Math.min(rows, other.rows)
        && pairs >= Math.min(2, Math.max(rows, other.rows));
  }

  /** Two rows with names of their own are no pair. */
  private static <K> long pairs(Map<K, Tally> ours, Map<K, Tally> theirs) {
    long pairs = 0;
    for (Map.Entry<K, Tally> entry : ours.entrySet()) {
      Tally one = entry.getValue();
      Tally two = theirs.get(entry.getKey());
      pairs += two == null ? 0 : Math.min(Math.min(one.all, two.all), one.unnamed + two.unnamed);
    }
    return pairs;
  }
}
