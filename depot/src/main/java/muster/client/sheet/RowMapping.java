package muster.client.sheet;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.api.Times;
import muster.client.sheet.ImportRequest.Treatment;
import muster.client.table.Numerals;
import muster.client.table.SpoiltCells;
import muster.client.table.Table;
import muster.client.table.Table.Row;
import muster.client.table.Table.Use;
import muster.proof.codec.MalformedException;
import muster.proof.log.Op;
import muster.proof.merge.Citations;
import muster.proof.merge.SerialNumbers;
import org.jspecify.annotations.Nullable;

/** Makes the key, value, time and name of a row, as the options say. */
final class RowMapping {
  /** A later time is a misreading. It would also outrank every true report until then. */
  private static final Duration MAX_AHEAD = Duration.ofDays(366);

  private static final long YEAR_1900_MILLIS = Instant.parse("1900-01-01T00:00:00Z").toEpochMilli();

  /** Since 1970, as maps have them. No date is written with 13 digits. */
  private static final Pattern MILLIS = Pattern.compile("1[0-9]{12}");

  /** Offered in a refusal if they read the cell, with any mark for / and any time of day. */
  private static final String DATES =
      "d/M/yy|M/d/yy|d/M/yyyy|M/d/yyyy|yyyy/M/d|d/MMM/yy|d/MMM/yyyy|d MMMM yyyy|MMM d, yyyy|MMMM d, yyyy";

  /**
   * Starts a pattern whose dates another pattern would read too. Its group is their first field.
   */
  private static final Pattern SHORT_NUMBERS =
      Pattern.compile("[^dMyu]*(dd?+|MM?+|yy|uu)\\W*(?:dd?+|MM?+)(?!M)(?<!MMM)");

  private static final ZoneId NOWHERE = ZoneOffset.ofTotalSeconds(1);

  private final ImportRequest request;
  private final long latestMillis;
  final Times times;

  /** A time that reads differently in a zone that is nowhere names none. */
  private final Times timesNowhere;

  private final List<String> columns;
  private final Numerals numerals;

  private boolean hasDates;
  private boolean hasTexts;
  private boolean needsZone;
  private long latestLocalMillis = Long.MIN_VALUE;

  RowMapping(ImportRequest request, long nowMillis) {
    this.request = request;
    columns = request.columns();
    latestMillis = nowMillis + MAX_AHEAD.toMillis();
    numerals = new Numerals(request.thousands);
    if (request.hasAmounts() && request.value == null) {
      throw new ImportRefusedException(
          "This --op needs a number from each row.", "Name its column with --value.");
    }
    ZoneId zone = Objects.requireNonNullElse(request.zone, request.localZone);
    try {
      times =
          request.dateFormat == null ? Times.iso(zone) : Times.pattern(request.dateFormat, zone);
    } catch (IllegalArgumentException e) {
      throw new ImportRefusedException(
          "--date-format is no pattern: " + e.getMessage() + ".",
          "Write it like d/M/yy or 'M/d/yyyy H:mm'.");
    }
    timesNowhere = new Times(times.format(), NOWHERE, times.shortYears());
  }

  /** Whether it has no key or no value, and the user has said to leave such rows out. */
  boolean isSkipped(Row row) {
    for (String column : columns) {
      if (row.has(column) && row.text(column).isEmpty() && !isLabelled(row)) {
        // Merged cells and formulas with no result only seem blank.
        row.requirePlain(column, Use.VALUE);
      }
    }
    if (request.skipBlankKeys && keyParts(row).contains("")) {
      return true;
    }
    String column = request.value;
    if (column == null) {
      return false;
    }
    String text = request.skipBlank && !row.has(column) ? "" : row.text(column);
    if (request.hasAmounts() && text.length() <= 2 && text.matches("[-−–—]+")) {
      // To leave out a count of none would leave the old stock standing.
      MalformedException.require(
          request.skipBlank && request.op == Op.ADD,
          "%s is \"%s\"; if that means none, write 0%s"
              .formatted(column, text, request.op == Op.ADD ? " or give --skip-blank" : ""));
      return true;
    }
    if (text.isEmpty() && !request.skipBlank) {
      throw new MalformedException(
          column + " is blank, and blank is not zero; fill it in, or give --skip-blank");
    }
    return text.isEmpty();
  }

  /** The cells of its key, and of its time if it has one. A total often leaves some blank. */
  List<String> keyAndTime(Row row) {
    List<String> cells = new ArrayList<>(keyParts(row));
    if (request.time != null) {
      cells.add(row.text(request.time));
    }
    return cells;
  }

  List<String> keyParts(Row row) {
    return request.key.stream().map(row::text).toList();
  }

  /** Refuses a row unless each cell that is read from it is what a person sees there. */
  private void requirePlain(Row row) {
    for (String column : columns) {
      boolean isCode = request.key.contains(column) || request.nameBy.contains(column);
      row.requirePlain(
          column, column.equals(request.time) ? Use.TIME : isCode ? Use.CODE : Use.VALUE);
    }
    if (request.value == null) {
      row.requirePlain();
    } else if (request.hasAmounts()
        && request.totals != Treatment.KEEP
        && row.isSum(request.value)
        && !isLabelled(row)) {
      throw new MalformedException(
          request.value
              + " is a formula that adds up its own column; name all the totals with --totals-at, or type its value if it is none");
    }
  }

  /** Whether its words make it a total, whose label is often merged across the table. */
  private boolean isLabelled(Row row) {
    return request.hasAmounts() && !TotalLabel.cellIn(row).isEmpty();
  }

  String key(Row row) {
    requirePlain(row);
    for (String column : request.key) {
      if (SpoiltCells.isLost(row.text(column))) {
        throw new MalformedException(
            "the key (%s) is \"%s\", which a spreadsheet leaves of a long number or a failed formula; enter it again, as text"
                .formatted(column, row.text(column)));
      }
    }
    return joined(row, request.key, "the key", ". To leave out such rows, give --skip-blank-keys");
  }

  String name(Row row) {
    String name = joined(row, request.nameBy, "the name", "");
    List<String> parts = request.nameBy.stream().map(row::text).toList();
    for (int i = 0; i < parts.size(); i++) {
      boolean isLine =
          parts.get(i).matches("00+") && parts.stream().anyMatch(SerialNumbers::isPlain);
      if (!isLine && Table.isPlaceholder(parts, i)) {
        throw new MalformedException(
            "the name is \"%s\", which other rows may have too; give the row its own %s"
                .formatted(name, request.nameBy.get(i)));
      }
    }
    return name;
  }

  /**
   * Tells the cells under which a row's load may also be on record. A form may have just one part
   * of its name, and a named issue may have its decision's ref in any other cell.
   */
  Predicate<String> mayNameLoad(Row row, boolean isIssue) {
    List<String> named = columns.stream().map(row::text).toList();
    List<String> parts = named.subList(named.size() - request.nameBy.size(), named.size());
    // Hubs compare a name's own number by themselves, and two issuers may have the same.
    String number = SerialNumbers.numberOf(String.join("/", parts));
    return cell ->
        named.contains(cell)
            ? parts.size() > 1
                && parts.contains(cell)
                && (isIssue || !SerialNumbers.stemOf(cell).equals(number))
            : parts.isEmpty() || isIssue;
  }

  /** That of an add, with the {@link Citations} of its waybills if it {@code cites} at all. */
  @Nullable RowPlace place(Row row, String name, List<String> waybills, boolean cites) {
    List<String> cited = cites ? waybills : List.of();
    if (!name.isEmpty()) {
      return cited.isEmpty() ? null : RowPlace.citing(cited);
    }
    List<String> cells = new ArrayList<>(row.texts());
    cells.remove(row.text(Objects.requireNonNull(request.value)));
    cells.removeIf(String::isEmpty);
    cells.sort(null);
    int withKey = cells.hashCode();
    keyAndTime(row).forEach(cells::remove);
    if (cites && cited.isEmpty() && request.sheet != null) {
      cited = RowPlace.citationOf(cells);
    }
    BigDecimal order = BigDecimal.valueOf(request.time == null ? row.number() : 0);
    return new RowPlace(order, RowPlace.hashOf(cells), withKey, cited);
  }

  String value(Row row) {
    if (request.value == null) {
      return request.thousands == null ? row.json() : row.json(numerals);
    }
    return request.hasAmounts()
        ? row.whole(request.value, numerals)
        : row.json(request.value, numerals);
  }

  /** It is 0 if there is no time column. */
  long timeMillis(Row row) {
    String column = request.time;
    if (column == null) {
      return 0;
    }
    String text = row.text(column);
    if (text.isEmpty()) {
      throw blank(column, "");
    }
    boolean isDate = row.isDate(column);
    hasDates |= isDate;
    hasTexts |= !isDate;
    // The spreadsheet left as text what it could not read in its own order of day and month.
    MalformedException.require(
        request.dateFormat == null || !hasDates || !hasTexts,
        column
            + " has both dates and texts, so a spreadsheet may have swapped the day and the month"
            + " of the dates; check each, and enter all as dates");
    long millis = parse(column, text, isDate);
    if (millis < YEAR_1900_MILLIS || millis > latestMillis) {
      throw new MalformedException(
          "%s is \"%s\", read as %s, which is before 1900 or over a year ahead of this clock"
              .formatted(column, text, Instant.ofEpochMilli(millis)));
    }
    return millis;
  }

  /** Whether the time that was read stands for a whole day. No spreadsheet gives a date a Z. */
  boolean hasOnlyADate(Row row, long millis) {
    return request.time != null
        && !row.text(request.time).endsWith("Z")
        && times.latestMillis(millis, Long.MAX_VALUE) > millis;
  }

  /** The latest time so far that named no zone and was given none, or {@code Long.MIN_VALUE}. */
  long latestLocalMillis() {
    return latestLocalMillis;
  }

  /** That in which times are read. Null if all so far have named their own. */
  @Nullable String zone() {
    return needsZone ? times.zone().getId() : null;
  }

  /** Whether that zone would give the same times, from one moment to another. */
  boolean readsAsIn(@Nullable String zone, Instant first, Instant last) {
    if (zone == null || !needsZone) {
      return true;
    }
    try {
      ZoneRules own = times.zone().getRules();
      ZoneRules other = ZoneId.of(zone).getRules();
      return Stream.of(own, other)
          .flatMap(rules -> Stream.iterate(first, at -> !at.isAfter(last), at -> change(rules, at)))
          .allMatch(at -> own.getOffset(at).equals(other.getOffset(at)));
    } catch (DateTimeException _) {
      return false;
    }
  }

  private static Instant change(ZoneRules rules, Instant after) {
    ZoneOffsetTransition next = rules.nextTransition(after);
    return next == null ? Instant.MAX : next.getInstant();
  }

  /** Whether d, M or y comes first in a date. Null if its text shows that. */
  @Nullable String dateOrder() {
    Matcher date = SHORT_NUMBERS.matcher(Objects.toString(request.dateFormat, ""));
    return hasTexts && date.lookingAt() ? date.group(1).substring(0, 1).replace('u', 'y') : null;
  }

  /** A blank part is a merged cell or a subtotal, and would make a key of its own. */
  private String joined(Row row, List<String> columns, String what, String option) {
    StringJoiner parts = new StringJoiner("/");
    for (String column : columns) {
      if (row.text(column).isEmpty()) {
        throw blank(what + " (" + column + ")", option);
      }
      parts.add(row.text(column));
    }
    return parts.toString();
  }

  private MalformedException blank(String cell, String option) {
    return new MalformedException(
        cell
            + " is blank"
            + (request.hasAmounts() ? "; fill it in, or name all the totals with --totals-at" : "")
            + option);
  }

  private long parse(String column, String text, boolean isDate) {
    try {
      if (request.dateFormat == null && MILLIS.matcher(text).matches()) {
        return Long.parseLong(text);
      }
      long millis = (isDate ? Times.iso(times.zone()) : times).millis(text);
      if (text.endsWith("Z")) {
        return millis;
      }
      if (request.zone != null) {
        needsZone = needsZone || Times.offsetIn(text) == null;
      } else if (isDate || timesNowhere.millis(text) != millis) {
        needsZone = true;
        latestLocalMillis = Math.max(latestLocalMillis, millis);
      }
      return millis;
    } catch (Times.UnclearZoneException e) {
      throw new MalformedException(column + ": " + e.getMessage());
    } catch (MalformedException e) {
      if (text.matches("[2-6][0-9]{4}(?:[.,][0-9]+)?")) {
        throw new MalformedException(
            "%s is \"%s\", a spreadsheet's number for a day; format that column as dates, and save the file again"
                .formatted(column, text));
      }
      String formats = patternsFor(text);
      String cell = column + (formats.matches("'d.M.*' or 'M.d.*") ? " is ambiguous: " : ": ");
      throw new MalformedException(
          cell + e.getMessage() + "; say how it is written, such as --date-format " + formats);
    }
  }

  private static String patternsFor(String text) {
    StringJoiner found = new StringJoiner("' or '", "'", "'").setEmptyValue("d/M/yyyy");
    Stream.of("/", ".", "-", " ")
        .flatMap(mark -> Stream.of(DATES.replace("/", mark).split("\\|")))
        .flatMap(date -> Stream.of("", " H:mm", " H:mm:ss", " h:mm a").map(date::concat))
        .distinct()
        .forEach(pattern -> {
          try {
            long _ = Times.pattern(pattern, ZoneOffset.UTC).millis(text);
            found.add(pattern);
          } catch (MalformedException _) {
            // Another may read it.
          }
        });
    return found.toString();
  }
}
