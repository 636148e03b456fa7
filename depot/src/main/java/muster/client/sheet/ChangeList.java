package muster.client.sheet;

import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * What an import would do that it must not do unasked. The steps of an import work as if all of it
 * were accepted, and add to this list. Nothing is written unless the user has given its code.
 */
final class ChangeList {
  static final String IF_STALE = "If this is a stale copy or the wrong file, import the right one.";

  private static final int MOST_SHOWN = 50;

  private static final int CODE_DIGITS = 10;

  private final Roster roster;
  private final List<String> shown = new ArrayList<>();
  private final List<String> sums = new ArrayList<>();
  private final Set<String> advice = new LinkedHashSet<>();
  private final Set<String> saidOnce = new HashSet<>();
  private Hash digest = Hash.ZERO;
  private long changes;
  private long changedSums;

  ChangeList(Roster roster) {
    this.roster = roster;
  }

  /** The text must be the same each time that the file is imported into the same sheet. */
  void add(String change, String wayOut) {
    digest = Hash.of(new Encoder().hash(digest).text(change));
    advice.add(wayOut);
    if (changes++ < MOST_SHOWN) {
      shown.add(change);
    }
  }

  /** For what any number of rows may give rise to. */
  void addOnce(String change, String wayOut) {
    if (saidOnce.add(change)) {
      add(change, wayOut);
    }
  }

  void addDropped(String row) {
    add("It drops " + row + ".", IF_STALE);
    advice.add("A sum that was counted since such a row came may be put in doubt.");
  }

  /** Lists an earlier row that does not count now. {@code at} names a row of the file. */
  void addReturned(String at, TableRow earlier, String fate) {
    add("%s brings back %s, which %s.".formatted(at, textOf(earlier), fate), IF_STALE);
  }

  void addReplaced(String at, TableRow earlier, String how) {
    add("%s replaces %s%s.".formatted(at, textOf(earlier), how), IF_STALE);
  }

  /** Lists a report that would be taken for the later of two on a guess. */
  void addUnordered(String at, TableRow row, String other) {
    add(
        "%s would make \"%s\" %s, though nothing shows that it is later than %s."
            .formatted(at, row.key(), shortened(row.value()), other),
        "If such a row is not true now, correct it or take it out. Times of day, with --time and --zone, show the order.");
  }

  /** Lists a row with no name that adds the same as an earlier one, but has other cells. */
  void addEdited(String at, TableRow earlier) {
    add(
        "%s is taken for %s, though its other cells differ.".formatted(at, textOf(earlier)),
        "If those are two deliveries, the file needs both rows. With --name-by, other cells may be edited freely.");
  }

  void addHidden(String at, TableRow row) {
    add(
        "%s is hidden, and would be imported as \"%s\" %s."
            .formatted(at, row.key(), shortened(row.value())),
        "Show the hidden rows, and delete those that do not hold.");
  }

  void addSum(String key, BigInteger before, BigInteger after) {
    if (!before.equals(after) && changedSums++ < MOST_SHOWN) {
      sums.add(
          "The rows of \"%s\" add up to %,d now, and would add up to %,d."
              .formatted(key, before, after));
    }
  }

  boolean isEmpty() {
    return changes == 0;
  }

  /** How the list names one of the {@link EarlierRows}. */
  String textOf(TableRow earlier) {
    String value = shortened(earlier.value());
    return "\"%s\"%s%s (by %s, %s)"
        .formatted(
            earlier.key(),
            value.isEmpty() ? "" : " " + value,
            earlier.has(EarlierRows.BY_NAME) && !earlier.name().isEmpty()
                ? " named " + earlier.name()
                : "",
            nameOf(earlier.writer()),
            Instant.ofEpochMilli(earlier.timeMillis()).truncatedTo(ChronoUnit.SECONDS));
  }

  private static String shortened(String value) {
    return value.length() > 60 ? value.substring(0, 60) + "..." : value;
  }

  String nameOf(long unit) {
    UnitInfo info = roster.unit(unit);
    return info == null ? "another unit" : info.name();
  }

  /**
   * Throws unless the user has accepted just this list, or none is needed.
   *
   * @param state all else on which the outcome depends: the file, the options and the sheet
   */
  void requireAccepted(@Nullable String given, String path, Encoder state) {
    String code = Fingerprint.digits(state.hash(digest)).substring(0, CODE_DIGITS);
    if (given == null ? isEmpty() : given.equalsIgnoreCase(code)) {
      return;
    }
    String outdated =
        given == null
            ? ""
            : "The file, the options or the sheet have changed since the code %s was given. "
                .formatted(given);
    if (isEmpty()) {
      throw new ImportRefusedException(outdated.strip(), "The file now needs no --accept.");
    }
    StringJoiner reason = new StringJoiner("\n  ");
    reason.add(outdated + path + " is not imported unasked, for these reasons:");
    shown.forEach(reason::add);
    if (changes > MOST_SHOWN) {
      reason.add("There are %,d more such changes.".formatted(changes - MOST_SHOWN));
    }
    sums.forEach(reason::add);
    if (changedSums > MOST_SHOWN) {
      reason.add("%,d more sums would change.".formatted(changedSums - MOST_SHOWN));
    }
    String wayOut = String.join(" ", advice) + "\nTo import exactly what is listed, give --accept ";
    throw new ImportRefusedException(reason.toString(), wayOut + code + ".", code);
  }
}
