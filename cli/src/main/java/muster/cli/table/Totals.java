package muster.cli.table;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.cli.table.Table.Row;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Adds up a file's rows, and finds those that are themselves a total of others. A row is left out
 * only if its label and its amount both say that it is one.
 */
final class Totals {
  /** In a shorter file, an unlabelled row may equal the rest by chance. */
  private static final int FEW_ROWS = 10;

  /** How deep totals that head their rows may nest. */
  private static final int MAX_LEVELS = 100;

  private static final int MAX_NAMES = 100_000;
  private static final Tally NONE = new Tally(BigInteger.ZERO, 0);

  /** What the user has said of rows that look like totals. */
  enum Treatment {
    SKIP,
    KEEP
  }

  /** A row, and what had been added before it. */
  private record Seen(long number, String key, BigInteger amount, Tally before) {}

  private record Tally(BigInteger sum, long rows) {
    Tally with(BigInteger amount) {
      return new Tally(sum.add(amount), rows + 1);
    }

    Tally since(Tally earlier) {
      return new Tally(sum.subtract(earlier.sum), rows - earlier.rows);
    }

    boolean isSeveralMaking(BigInteger amount) {
      return rows > 1 && sum.equals(amount);
    }
  }

  private final @Nullable Treatment treatment;
  private final String rowNoun;
  private Tally all = NONE;

  /** The tally at the last total, at the last change of key, and of a key's first part. */
  private Tally atTotal = all;

  private Tally atKey = all;
  private Tally atGroup = all;

  /** The sums at which earlier totals stood, since a total may span several subtotals. */
  private final Set<BigInteger> sumsAtTotals = new HashSet<>();

  /** The rows under each part of a key, for totals that are gathered at the foot. */
  private final Map<String, Tally> byName = new HashMap<>();

  /** Skipped rows that are no sum of the rows above, and so must head the rows below. */
  private final List<Seen> unexplained = new ArrayList<>();

  private final List<Long> skipped = new ArrayList<>();
  private String lastKey = "";
  private @Nullable Row lastAdded;
  private @Nullable Seen largest;

  /** The first row of the present key, if it alone says "total" in another cell. */
  private @Nullable Seen heading;

  private @Nullable Seen countedTotal;

  Totals(@Nullable Treatment treatment, String rowNoun) {
    this.treatment = treatment;
    this.rowNoun = rowNoun;
  }

  BigInteger sum() {
    return all.sum();
  }

  /** The numbers of the rows that were left out. */
  List<Long> skipped() {
    return skipped;
  }

  /** Adds a row unless it is a total to skip, and says whether it did. */
  boolean add(Row row, String key, BigInteger amount) {
    Seen seen = new Seen(row.number(), key, amount, all);
    if (treatment != Treatment.KEEP) {
      if (!key.equals(lastKey)) {
        startKey(key);
      }
      if (isTotal(row, seen)) {
        return false;
      }
      if (TotalLabel.isIn(row)) {
        heading = all.equals(atKey) ? seen : null;
      }
    }
    all = all.with(amount);
    for (String part : Set.copyOf(TotalLabel.namesIn(key))) {
      if (byName.size() < MAX_NAMES || byName.containsKey(part)) {
        byName.put(part, byName.getOrDefault(part, NONE).with(amount));
      }
    }
    lastAdded = row;
    if (largest == null || amount.abs().compareTo(largest.amount().abs()) > 0) {
      largest = seen;
    }
    return true;
  }

  /** Once all rows are added: what is wrong, if a total was counted or a real row left out. */
  @Nullable String problem() {
    startKey("");
    explainHeadings();
    if (!unexplained.isEmpty()) {
      return describe(
          unexplained.getFirst(),
          "is labelled as a total, but is not the sum of the rows above or below it; correct or"
              + " remove it, or if it is no total, remove the true ones and give --totals keep");
    }
    boolean halfOfAll =
        largest != null && sum().signum() != 0 && sum().equals(largest.amount().shiftLeft(1));
    Seen counted = halfOfAll && all.rows() > FEW_ROWS ? largest : countedTotal;
    return treatment == Treatment.KEEP || counted == null
        ? null
        : describe(
            counted,
            "is the sum of other rows; remove it, or give --totals keep if it is no total");
  }

  private void startKey(String key) {
    if (heading != null
        && all.since(atKey.with(heading.amount())).isSeveralMaking(heading.amount())) {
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

  /** Cells outside the key say "total" for many reasons, so there the amount must agree too. */
  private boolean isTotal(Row row, Seen seen) {
    boolean outright = TotalLabel.isIn(seen.key()) || TotalLabel.isOutrightIn(row);
    if (!outright && (!TotalLabel.isIn(row) || lastAdded == null || TotalLabel.isIn(lastAdded))) {
      return false;
    }
    boolean explained = sumsRowsAbove(row, seen.amount()) || sumsRowsNamedBy(seen, outright);
    if (!outright && !explained) {
      return false;
    }
    MalformedException.require(
        treatment == Treatment.SKIP,
        "\"%s\" looks like a total of other rows; give --totals skip, or --totals keep if it is not"
            .formatted(seen.key()));
    explainHeadings();
    if (!explained) {
      MalformedException.require(
          unexplained.size() < MAX_LEVELS, "too many totals above it are not the sum of any rows");
      unexplained.add(seen);
    }
    skipped.add(seen.number());
    sumsAtTotals.add(atTotal.sum());
    atTotal = all;
    atKey = all;
    return true;
  }

  /** One row is equal to another by chance too often, so its total must also be named after it. */
  private boolean sumsRowsAbove(Row row, BigInteger amount) {
    for (Tally start : List.of(atTotal, atKey, atGroup)) {
      Tally group = all.since(start);
      if (group.isSeveralMaking(amount)
          || (group.rows() == 1
              && group.sum().equals(amount)
              && lastAdded != null
              && (TotalLabel.namesOnly(row, lastAdded)
                  || (!skipped.isEmpty() && start.equals(atTotal))))) {
        return true;
      }
    }
    return sumsAtTotals.contains(sum().subtract(amount));
  }

  /** Under a bare "total", one earlier row will do only among other totals. */
  private boolean sumsRowsNamedBy(Seen total, boolean outright) {
    int fewest = (outright || (!skipped.isEmpty() && atTotal.equals(all))) ? 1 : 2;
    return TotalLabel.namesIn(total.key()).stream()
        .map(name -> byName.getOrDefault(name, NONE))
        .anyMatch(named -> named.rows() >= fewest && named.sum().equals(total.amount()));
  }

  private void explainHeadings() {
    unexplained.removeIf(total -> {
      Tally below = all.since(total.before());
      return below.rows() > 0 && below.sum().equals(total.amount());
    });
  }

  private String describe(Seen row, String trouble) {
    return "%s %d: \"%s\" %s".formatted(rowNoun, row.number(), row.key(), trouble);
  }

  private static String firstPart(String key) {
    int slash = key.indexOf('/');
    return slash < 0 ? key : key.substring(0, slash);
  }
}
