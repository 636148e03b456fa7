package muster.cli.table;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.table.RowSums.Entry;
import muster.cli.table.RowSums.Match;
import muster.cli.table.Table.Row;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a file that are a total of others. A label in the key marks one. Other cells
 * say "total" for many reasons, and small amounts agree by chance. So the file is added up both
 * with and without such rows, and they are judged together at its end.
 */
final class Totals {
  private static final String LOOKS_LIKE =
      "\"%s\" looks like a total of other rows; give --totals skip, or --totals keep if it is not";

  private static final String WAY_OUT =
      "name the true totals with --totals-at, or give --totals keep if there are none";

  /** What the user has said of rows that look like totals. */
  enum Treatment {
    SKIP,
    KEEP
  }

  /** What a row is, as far as the rows above it show. */
  enum Role {
    ROW,
    TOTAL,
    /** It says "total" outside its key, and adds up. See {@link Verdict#suspectsAreTotals}. */
    SUSPECT
  }

  /**
   * What the whole file shows.
   *
   * @param skipped the numbers of the rows that are totals
   * @param problem null unless a total may have been counted, or a real row left out
   */
  record Verdict(
      boolean suspectsAreTotals, BigInteger sum, List<Long> skipped, @Nullable String problem) {}

  /** The rows that it is the sum of, if earlier suspects are totals and if they are rows. */
  private record Suspect(long number, String key, Match asTotals, @Nullable Match asRows) {}

  private final @Nullable Treatment treatment;
  private final String rowNoun;
  private final RowSums asRows = new RowSums();
  private final RowSums asTotals = new RowSums();
  private final List<Long> totals = new ArrayList<>();
  private final List<Suspect> suspects = new ArrayList<>();

  /** The first row that is labelled as a suspect would be, but is the sum of nothing. */
  private @Nullable Entry misfit;

  /** The first row that says "total" outside its key. */
  private @Nullable Entry firstLabelled;

  /** The number of the first row that repeats the label above it with a lower amount. */
  private long firstFall = Long.MAX_VALUE;

  /** The sum of the suspects and the misfits. */
  private BigInteger labelledSum = BigInteger.ZERO;

  /** The number of the last row with no label. The file's foot lies below it. */
  private long lastPlainRow;

  Totals(@Nullable Treatment treatment, String rowNoun) {
    this.treatment = treatment;
    this.rowNoun = rowNoun;
  }

  Role add(Row row, String key, BigInteger amount) {
    if (treatment == Treatment.KEEP) {
      asRows.addRow(new Entry(row, key, amount, ""));
      return Role.ROW;
    }
    if (TotalLabel.isIn(key) || TotalLabel.isOutrightIn(row)) {
      addTotal(row, key, amount);
      return Role.TOTAL;
    }

    Entry entry = moveTo(row, key, amount);
    if (!entry.label().isEmpty()) {
      firstLabelled = firstLabelled == null ? entry : firstLabelled;
      if (asRows.repeatsLabel(entry) && asRows.isBelowLastRow(entry)) {
        firstFall = Math.min(firstFall, row.number());
      }
    }
    Match match = matchIn(asTotals, entry);
    if (match != null) {
      suspects.add(new Suspect(row.number(), key, match, matchIn(asRows, entry)));
      labelledSum = labelledSum.add(amount);
      asTotals.addTotal(entry);
    } else {
      if (entry.label().isEmpty()) {
        lastPlainRow = row.number();
      } else if (asTotals.namesRowAbove(entry)) {
        misfit = misfit == null ? entry : misfit;
        labelledSum = labelledSum.add(amount);
      }
      asTotals.addRow(entry);
    }
    asRows.addRow(entry);
    return match == null ? Role.ROW : Role.SUSPECT;
  }

  /** Takes a row that is no suspect but a total, and must add up. */
  void addTotal(Row row, String key, BigInteger amount) {
    MalformedException.require(treatment == Treatment.SKIP, LOOKS_LIKE.formatted(key));
    Entry entry = moveTo(row, key, amount);
    asRows.addTotal(entry);
    asTotals.addTotal(entry);
    totals.add(row.number());
  }

  private Entry moveTo(Row row, String key, BigInteger amount) {
    asRows.moveTo(key);
    asTotals.moveTo(key);
    return new Entry(row, key, amount, TotalLabel.cellIn(row));
  }

  /** Once all rows are added. A total that adds up in only one of the two ways settles it. */
  Verdict verdict() {
    asRows.moveTo("");
    asTotals.moveTo("");
    boolean settled = (asRows.falseTotal() == null) != (asTotals.falseTotal() == null);
    boolean areTotals =
        !suspects.isEmpty()
            && (coverAllRows()
                || (settled
                    ? asTotals.falseTotal() == null
                    : suspects.stream().anyMatch(this::looksLikeTotal)));
    RowSums sums = areTotals ? asTotals : asRows;
    String problem = areTotals && !settled ? doubtOfSuspects() : null;
    List<Long> skipped =
        Stream.concat(
                totals.stream(), suspects.stream().filter(_ -> areTotals).map(Suspect::number))
            .sorted()
            .toList();
    if (treatment == Treatment.SKIP
        && skipped.isEmpty()
        && firstLabelled != null
        && mayHaveTotals()) {
      problem =
          describe(
              firstLabelled,
              "says \"%s\", but the amounts show no total to skip; correct them, or %s"
                  .formatted(firstLabelled.label(), WAY_OUT));
    }
    return new Verdict(areTotals, sums.sum(), skipped, problem == null ? problemIn(sums) : problem);
  }

  private static @Nullable Match matchIn(RowSums sums, Entry entry) {
    return entry.label().isEmpty() || sums.repeatsLabel(entry) ? null : sums.rowsMaking(entry);
  }

  /** Whether the labelled rows add up to all the others, or to twice that with a grand total. */
  private boolean coverAllRows() {
    BigInteger others = asRows.sum().subtract(labelledSum);
    return labelledSum.equals(others) || labelledSum.equals(others.shiftLeft(1));
  }

  /** Totals need plain rows. Above the foot, one that follows another includes it. */
  private boolean mayHaveTotals() {
    return lastPlainRow > 0 && firstFall > lastPlainRow;
  }

  private boolean looksLikeTotal(Suspect suspect) {
    Match match = suspect.asRows();
    return match != null && match.rows() > 1 && isInPlace(suspect, match);
  }

  /** A total stands under its rows, or at the foot. */
  private boolean isInPlace(Suspect suspect, Match match) {
    return match.adjacent() || suspect.number() > lastPlainRow;
  }

  private @Nullable String doubtOfSuspects() {
    Suspect first =
        suspects.stream().filter(this::looksLikeTotal).findFirst().orElse(suspects.getFirst());
    if (treatment == null) {
      return at(first.number(), LOOKS_LIKE.formatted(first.key()));
    }
    if (misfit != null) {
      return describe(
          misfit,
          "says \"%s\" but is no sum of rows, while %s %d is one; correct it, or %s"
              .formatted(misfit.label(), rowNoun, first.number(), WAY_OUT));
    }
    return suspects.stream()
        .filter(suspect -> !isInPlace(suspect, suspect.asTotals()) && !coverAllRows())
        .findFirst()
        .map(stray ->
            at(
                stray.number(),
                "\"%s\" may be the total of its earlier rows; %s".formatted(stray.key(), WAY_OUT)))
        .orElse(null);
  }

  private @Nullable String problemIn(RowSums sums) {
    Entry falseTotal = sums.falseTotal();
    if (falseTotal != null) {
      return describe(
          falseTotal,
          "is labelled as a total, but is not the sum of the rows above or below it; correct it, or "
              + WAY_OUT);
    }
    Entry added = treatment == Treatment.KEEP ? null : sums.addedTotal();
    return added == null ? null : describe(added, "is the sum of other rows; " + WAY_OUT);
  }

  private String describe(Entry entry, String trouble) {
    return at(entry.row().number(), "\"%s\" %s".formatted(entry.key(), trouble));
  }

  private String at(long number, String trouble) {
    return "%s %d: %s".formatted(rowNoun, number, trouble);
  }
}
