package muster.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.cli.CommandFailure;
import muster.cli.table.Table.Row;
import muster.client.input.Times;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a row becomes a record. */
final class RowMapping {
  /** A later time is a misreading. It would also outrank every true report until then. */
  private static final Duration MAX_AHEAD = Duration.ofDays(366);

  private static final long YEAR_1900_MILLIS = Instant.parse("1900-01-01T00:00:00Z").toEpochMilli();

  /** Since 1970, as maps have them. No date is written with 13 digits. */
  private static final Pattern MILLIS = Pattern.compile("1[0-9]{12}");

  @Option(names = "--kind", required = true, paramLabel = "K", description = "The records' kind.")
  private String kind;

  @Option(names = "--op", required = true, paramLabel = "OP", description = "set, add or log.")
  private Op op;

  @Option(
      names = "--key",
      required = true,
      split = ",",
      paramLabel = "COLUMN",
      description =
          "The columns that make the key, joined by /. A name or an HXL hashtag. Put a name that has a comma in \"quotes\".")
  private List<String> keyColumns;

  @Option(
      names = "--value",
      paramLabel = "COLUMN",
      description = "The value's column (default: the whole row).")
  private @Nullable String valueColumn;

  @Option(
      names = "--time",
      paramLabel = "COLUMN",
      description = "The time's column (default: when the file was saved).")
  private @Nullable String timeColumn;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description = "How times are written, such as d/M/yy or 'M/d/yyyy H:mm' (default: ISO 8601).")
  private @Nullable String dateFormat;

  @Option(
      names = "--zone",
      description = "The zone of times that name none, such as Asia/Kathmandu (default: UTC).")
  private @Nullable ZoneId zone;

  @Option(
      names = "--thousands",
      paramLabel = "MARK",
      description = "The mark between thousands in numbers, such as a comma.")
  private @Nullable Character thousands;

  @Option(names = "--skip-blank", description = "Leave out rows whose --value is blank.")
  private boolean skipBlank;

  @Option(
      names = "--totals",
      paramLabel = "skip|keep",
      description = "Under add, what to do with rows that look like totals (default: refuse them).")
  private Totals.@Nullable Treatment totals;

  @Option(
      names = "--totals-at",
      split = ",",
      paramLabel = "LINE",
      description = "Under add, leave out just these lines or features, and keep all others.")
  private Set<Long> totalsAt = new HashSet<>();

  private final long latestMillis = System.currentTimeMillis() + MAX_AHEAD.toMillis();
  private Times times = Times.ISO_UTC;
  private Numerals numerals = new Numerals(null);

  /** Checks the options against each other. It must come before {@link #record}. */
  void prepare() {
    // The parser splits at no comma between quotes, but leaves the quotes.
    keyColumns = keyColumns.stream().map(name -> name.replaceAll("^\"(.*,.*)\"$", "$1")).toList();
    if (op == Op.ADD && valueColumn == null) {
      throw CommandFailure.badInput(
          "--op add needs a number from each row.", "Name its column with --value.");
    }
    if (kind.isEmpty() || columns().contains("")) {
      throw CommandFailure.badInput("An option is empty.", "Name a kind, and each column.");
    }
    requireUse("--date-format", dateFormat != null, "--time", hasTimes());
    requireUse("--zone", zone != null, "--time", hasTimes());
    requireUse("--skip-blank", skipBlank, "--value", valueColumn != null);
    requireUse("--totals", totals != null, "--op add", op == Op.ADD);
    requireUse("--totals-at", !totalsAt.isEmpty(), "--op add", op == Op.ADD);
    if (totals != null && !totalsAt.isEmpty()) {
      throw CommandFailure.badInput("--totals does not go with --totals-at.", "Give one of them.");
    }
    if (thousands != null && Numerals.MARKS.indexOf(thousands) < 0) {
      throw CommandFailure.badInput(
          "--thousands cannot be " + thousands + ".",
          "Give a comma, a point, a space or an apostrophe.");
    }
    numerals = new Numerals(thousands);
    ZoneId local = Objects.requireNonNullElse(zone, ZoneOffset.UTC);
    try {
      times = dateFormat == null ? Times.iso(local) : Times.pattern(dateFormat, local);
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput(
          "--date-format is no pattern: " + e.getMessage() + ".",
          "Write it like d/M/yy or 'M/d/yyyy H:mm'.");
    }
  }

  /** Refuses an option that would be ignored. */
  static void requireUse(String option, boolean given, String needed, boolean present) {
    if (given && !present) {
      throw CommandFailure.badInput(
          option + " does nothing without " + needed + ".", "Nothing was written.");
    }
  }

  Totals totals(String rowNoun) {
    return new Totals(totalsAt.isEmpty() ? totals : Totals.Treatment.KEEP, rowNoun);
  }

  /** The numbers of the rows that the user has named as totals. */
  Set<Long> totalsAt() {
    return totalsAt;
  }

  List<String> keyParts(Row row) {
    return keyColumns.stream().map(row::text).toList();
  }

  String kind() {
    return kind;
  }

  Op op() {
    return op;
  }

  boolean hasTimes() {
    return timeColumn != null;
  }

  List<String> columns() {
    List<String> columns = new ArrayList<>(keyColumns);
    if (valueColumn != null) {
      columns.add(valueColumn);
    }
    if (timeColumn != null) {
      columns.add(timeColumn);
    }
    return columns;
  }

  /** Whether a row has an amount and says "total", where a record would have its key or time. */
  boolean canOnlyBeATotal(Row row) {
    if (op != Op.ADD || totals == Totals.Treatment.KEEP || !totalsAt.isEmpty() || isBlank(row)) {
      return false;
    }
    if (timeColumn != null && TotalLabel.isIn(row.text(timeColumn))) {
      return true;
    }
    List<String> key = keyParts(row);
    return (key.contains("") || (timeColumn != null && row.text(timeColumn).isEmpty()))
        && (key.stream().anyMatch(TotalLabel::isIn) || TotalLabel.namesOnly(row, row));
  }

  /** The parts of its key that such a row has, and its label. */
  String keyOfTotal(Row row) {
    return Stream.concat(keyParts(row).stream(), Stream.of(TotalLabel.cellIn(row)))
        .filter(part -> !part.isEmpty())
        .distinct()
        .collect(Collectors.joining("/"));
  }

  BigInteger amount(Row row) {
    return new BigInteger(value(row));
  }

  /** A row's record, with time 0 if there is no time column. It is null if the row is left out. */
  @Nullable FieldRecord record(Row row) {
    if (isBlank(row)) {
      if (skipBlank) {
        return null;
      }
      throw new MalformedException(
          valueColumn + " is blank, and blank is not zero; fill it in, or give --skip-blank");
    }
    return FieldRecord.of(
        kind,
        key(row),
        op,
        timeMillis(row),
        "",
        List.of(),
        value(row).getBytes(UTF_8),
        new byte[0]);
  }

  private boolean isBlank(Row row) {
    return valueColumn != null
        && ((skipBlank && !row.has(valueColumn)) || row.text(valueColumn).isEmpty());
  }

  private String value(Row row) {
    if (valueColumn == null) {
      return thousands == null ? row.json() : row.json(numerals);
    }
    return op == Op.ADD ? row.whole(valueColumn, numerals) : row.json(valueColumn, numerals);
  }

  /** A blank part is a merged cell or a subtotal, and would make a key of its own. */
  private String key(Row row) {
    StringJoiner key = new StringJoiner("/");
    for (String column : keyColumns) {
      if (row.text(column).isEmpty()) {
        throw blank("the key (" + column + ")");
      }
      key.add(row.text(column));
    }
    return key.toString();
  }

  private long timeMillis(Row row) {
    if (timeColumn == null) {
      return 0;
    }
    String text = row.text(timeColumn);
    if (text.isEmpty()) {
      throw blank(timeColumn);
    }
    long millis = parse(timeColumn, text);
    if (millis < YEAR_1900_MILLIS || millis > latestMillis) {
      throw new MalformedException(
          "%s is \"%s\", read as %s, which is before 1900 or over a year ahead of this clock"
              .formatted(timeColumn, text, Instant.ofEpochMilli(millis)));
    }
    return millis;
  }

  private MalformedException blank(String cell) {
    return new MalformedException(
        cell
            + " is blank"
            + (op == Op.ADD ? "; fill it in, or name all the totals with --totals-at" : ""));
  }

  private long parse(String column, String text) {
    try {
      return dateFormat == null && MILLIS.matcher(text).matches()
          ? Long.parseLong(text)
          : times.millis(text);
    } catch (Times.UnclearZoneException e) {
      throw new MalformedException(column + ": " + e.getMessage());
    } catch (MalformedException e) {
      throw new MalformedException(
          column
              + (dateFormat == null ? " is ambiguous: " : ": ")
              + e.getMessage()
              + "; say how it is written, such as --date-format d/M/yy or M/d/yyyy");
    }
  }
}
