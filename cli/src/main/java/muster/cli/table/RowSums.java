package muster.cli.table;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.cli.table.Table.Row;
import org.jspecify.annotations.Nullable;

/** The sums of a file's rows so far, and of each group of them that a total may stand for. */
final class RowSums {
  /** In a shorter file, an unlabelled row may equal the rest by chance. */
  private static final int FEW_ROWS = 10;

  /** How deep totals that head their rows may nest. */
  private static final int MAX_LEVELS = 100;

  private static final int MAX_NAMES = 100_000;
  private static final Tally NONE = new Tally(BigInteger.ZERO, 0);

  /** One row, with the cell that calls it a total, or "". */
  record Entry(Row row, String key, BigInteger amount, String label) {}

  /**
   * The rows that add up to an amount.
   *
   * @param adjacent whether they lie just above it; otherwise they share a part of its key
   */
  record Match(long rows, boolean adjacent) {}

  /** A row, and what had been added before it. */
  private record Seen(Entry entry, Tally before) {}

  private record Tally(BigInteger sum, long rows) {
    Tally with(BigInteger amount) {
      return new Tally(sum.add(amount), rows + 1);
    }

    Tally since(Tally earlier) {
      return new Tally(sum.subtract(earlier.sum), rows - earlier.rows);
    }

    boolean makes(Entry total, int fewestRows) {
      return rows >= fewestRows && sum.equals(total.amount());
    }
  }

  private Tally all = NONE;

  /** The tally at the last total, at the last change of key, and of a key's first part. */
  private Tally atTotal = all;

  private Tally atKey = all;
  private Tally atGroup = all;

  /** The sums at which earlier totals stood, since a total may span several subtotals. */
  private final Set<BigInteger> sumsAtTotals = new HashSet<>();

  /** The rows under each part of a key, for totals that are gathered at the foot. */
  private final Map<String, Tally> byName = new HashMap<>();

  /** Totals that are no sum of the rows above, and so must head the rows below. */
  private final List<Seen> unexplained = new ArrayList<>();

  private final Subtotals subtotals = new Subtotals();

  private String lastKey = "";
  private @Nullable Entry lastAdded;
  private @Nullable Entry largest;

  /** The first row of the present key, if it alone says "total" in another cell. */
  private @Nullable Entry heading;

  private @Nullable Entry countedTotal;

  BigInteger sum() {
    return all.sum();
  }

  /** It must come before anything else is done with a row of this key, and with "" at the end. */
  void moveTo(String key) {
    if (key.equals(lastKey)) {
      return;
    }
    if (heading != null && all.since(atKey.with(heading.amount())).makes(heading, 2)) {
      countedTotal = heading;
    }
    heading = null;
    atKey = all;
    if (!firstPart(key).equals(firstPart(lastKey)) && !TotalLabel.isIn(firstPart(key))) {
      explainHeadings();
      atGroup = all;
    }
    lastKey = key;
  }

  void addRow(Entry entry) {
    if (!entry.label().isEmpty()) {
      heading = all.equals(atKey) ? entry : null;
    }
    all = all.with(entry.amount());
    subtotals.add(entry.amount());
    for (String part : Set.copyOf(TotalLabel.namesIn(entry.key()))) {
      if (byName.size() < MAX_NAMES || byName.containsKey(part)) {
        byName.put(part, byName.getOrDefault(part, NONE).with(entry.amount()));
      }
    }
    lastAdded = entry;
    if (largest == null || entry.amount().abs().compareTo(largest.amount().abs()) > 0) {
      largest = entry;
    }
  }

  void addTotal(Entry total) {
    boolean explained = rowsMaking(total) != null;
    explainHeadings();
    if (!explained) {
      unexplained.add(new Seen(total, all));
    }
    sumsAtTotals.add(atTotal.sum());
    atTotal = all;
    atKey = all;
  }

  /** The earlier rows that this one may be the total of, or null. */
  @Nullable Match rowsMaking(Entry total) {
    boolean afterTotals = !sumsAtTotals.isEmpty();
    for (Tally start : List.of(atTotal, atKey, atGroup)) {
      // One row is equal to another by chance too often, so its total needs a further sign.
      boolean oneWillDo = namesRowAbove(total) || (afterTotals && start.equals(atTotal));
      if (all.since(start).makes(total, oneWillDo ? 1 : 2)) {
        return new Match(all.since(start).rows(), true);
      }
    }
    if (sumsAtTotals.contains(sum().subtract(total.amount()))) {
      return new Match(all.rows(), true);
    }
    return TotalLabel.namesIn(total.key()).stream()
        .map(name -> byName.getOrDefault(name, NONE))
        .filter(named -> named.makes(total, 1))
        .map(named -> new Match(named.rows(), false))
        .findFirst()
        .orElse(null);
  }

  /** Whether a row's label stands alone, or with nothing but a cell of the row above. */
  boolean namesRowAbove(Entry entry) {
    return lastAdded != null && TotalLabel.namesOnly(entry.row(), lastAdded.row());
  }

  /** Whether the row above has the same label, and is no total. */
  boolean repeatsLabel(Entry entry) {
    return lastAdded != null && lastAdded.label().equals(entry.label());
  }

  boolean isBelowLastRow(Entry entry) {
    return lastAdded != null && entry.amount().compareTo(lastAdded.amount()) < 0;
  }

  /** At the end: the first total that is the sum of no rows, or null. */
  @Nullable Entry falseTotal() {
    return unexplained.isEmpty() ? null : unexplained.getFirst().entry();
  }

  /** At the end: a row that was added, though it is the sum of others, or null. */
  @Nullable Entry addedTotal() {
    // A sheet has one word for all its totals, so only a sheet with none may have unknown ones.
    if (sumsAtTotals.isEmpty() && subtotals.coverAllRows()) {
      return lastAdded;
    }
    if (largest == null || sum().signum() == 0 || all.rows() <= FEW_ROWS) {
      return countedTotal;
    }
    // Beside subtotals, a grand total is a third of all.
    boolean isTotal = makesAll(largest, 2) || (largest.equals(lastAdded) && makesAll(largest, 3));
    return isTotal ? largest : countedTotal;
  }

  private boolean makesAll(Entry entry, int times) {
    return sum().equals(entry.amount().multiply(BigInteger.valueOf(times)));
  }

  /** Those that lie too deep stay unexplained. */
  private void explainHeadings() {
    unexplained
        .subList(Math.max(0, unexplained.size() - MAX_LEVELS), unexplained.size())
        .removeIf(total -> all.since(total.before()).makes(total.entry(), 1));
  }

  private static String firstPart(String key) {
    int slash = key.indexOf('/');
    return slash < 0 ? key : key.substring(0, slash);
  }
}
