package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.client.count.CountBasis;
import muster.client.input.TypedText;
import muster.client.table.Numerals;
import muster.proof.log.Count;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * How to import a table. Each method is the option of {@code muster import} with the same name, and
 * returns this request. Null leaves an option out.
 */
public final class ImportRequest {
  /** What to do with rows that the importer would otherwise ask about. */
  public enum Treatment {
    SKIP,
    KEEP
  }

  final String kind;
  @Nullable Op op;
  List<String> key = List.of();
  @Nullable String value;
  @Nullable String time;
  List<String> nameBy = List.of();
  @Nullable String dateFormat;
  @Nullable ZoneId zone;
  ZoneId localZone = ZoneOffset.UTC;
  @Nullable Character thousands;
  boolean skipBlank;
  boolean skipBlankKeys;
  @Nullable Treatment totals;
  Set<Long> totalsAt = Set.of();
  @Nullable BigInteger total;
  @Nullable Treatment older;
  @Nullable CountBasis basis;
  @Nullable Count seen;
  long seenMillis = Long.MIN_VALUE;
  Charset encoding = UTF_8;
  long header;
  boolean multiline;
  @Nullable String tab;
  @Nullable String sheet;
  boolean newVersion;
  @Nullable String replaces;
  boolean separate;
  @Nullable String accept;
  boolean dryRun;

  public ImportRequest(String kind) {
    this.kind = kind;
  }

  public ImportRequest op(@Nullable Op ofRows) {
    op = ofRows;
    return this;
  }

  public ImportRequest key(String... columns) {
    key = Stream.of(columns).map(TypedText::tidy).toList();
    return this;
  }

  public ImportRequest value(@Nullable String column) {
    value = column == null ? null : TypedText.tidy(column);
    return this;
  }

  public ImportRequest time(@Nullable String column) {
    time = column == null ? null : TypedText.tidy(column);
    return this;
  }

  public ImportRequest nameBy(String... columns) {
    nameBy = Stream.of(columns).map(TypedText::tidy).toList();
    return this;
  }

  public ImportRequest dateFormat(@Nullable String pattern) {
    dateFormat = pattern;
    return this;
  }

  public ImportRequest zone(@Nullable ZoneId ofTimes) {
    zone = ofTimes;
    return this;
  }

  /** The zone of the computer that has saved the file. It is no option, and is UTC by default. */
  public ImportRequest localZone(ZoneId ofComputer) {
    localZone = ofComputer;
    return this;
  }

  public ImportRequest thousands(@Nullable Character mark) {
    thousands = mark;
    return this;
  }

  public ImportRequest skipBlank(boolean skip) {
    skipBlank = skip;
    return this;
  }

  public ImportRequest skipBlankKeys(boolean skip) {
    skipBlankKeys = skip;
    return this;
  }

  public ImportRequest totals(@Nullable Treatment treatment) {
    totals = treatment;
    return this;
  }

  public ImportRequest totalsAt(Set<Long> lines) {
    totalsAt = Set.copyOf(lines);
    return this;
  }

  public ImportRequest total(@Nullable BigInteger sum) {
    total = sum;
    return this;
  }

  public ImportRequest older(@Nullable Treatment treatment) {
    older = treatment;
    return this;
  }

  /** For {@link Op#COUNT}: what was on record before the counting began. */
  public ImportRequest seen(@Nullable CountBasis basis) {
    this.basis = basis;
    seen = basis == null ? null : basis.plainCount();
    seenMillis = basis == null ? Long.MIN_VALUE : basis.asOfMillis();
    return this;
  }

  public ImportRequest encoding(Charset ofFile) {
    encoding = ofFile;
    return this;
  }

  /** With 0, the header is looked for. */
  public ImportRequest header(long line) {
    header = line;
    return this;
  }

  public ImportRequest multiline(boolean noStrayQuotes) {
    multiline = noStrayQuotes;
    return this;
  }

  public ImportRequest tab(@Nullable String name) {
    tab = name == null ? null : TypedText.tidy(name);
    return this;
  }

  public ImportRequest sheet(@Nullable String name) {
    sheet = name == null ? null : TypedText.tidy(name);
    return this;
  }

  public ImportRequest newVersion(boolean isNew) {
    newVersion = isNew;
    return this;
  }

  public ImportRequest replaces(@Nullable String importId) {
    replaces = importId;
    return this;
  }

  public ImportRequest separate(boolean allNew) {
    separate = allNew;
    return this;
  }

  /** See {@link ImportRefusedException#acceptCode}. */
  public ImportRequest accept(@Nullable String code) {
    accept = code;
    return this;
  }

  public ImportRequest dryRun(boolean writeNothing) {
    dryRun = writeNothing;
    return this;
  }

  /** Refuses options that are empty, do not go together or would be ignored. */
  void check(boolean undo) {
    if (kind.isEmpty() || "".equals(sheet) || columns().contains("")) {
      throw new ImportRefusedException(
          "An option is empty.", "Name a kind, and each column or sheet.");
    }
    try {
      Keys _ = Keys.one(kind, Objects.requireNonNullElse(sheet, ""));
    } catch (IllegalArgumentException e) {
      throw new ImportRefusedException(
          "--kind or --sheet will not do: " + e.getMessage() + ".", "");
    }
    if (undo && (separate || newVersion || accept != null)) {
      throw new ImportRefusedException(
          "--undo does not go with --separate, --new-version or --accept.", "");
    }
    if (totals != null && !totalsAt.isEmpty()) {
      throw new ImportRefusedException(
          "--totals does not go with --totals-at.", "Give one of them.");
    }
    if (thousands != null && Numerals.MARKS.indexOf(thousands) < 0) {
      throw new ImportRefusedException(
          "--thousands cannot be " + thousands + ".",
          "Give a comma, a point, a space or an apostrophe.");
    }
    requireUse("--date-format", dateFormat != null, "--time", time != null);
    requireUse("--zone", zone != null, "--time", time != null);
    requireUse("--skip-blank", skipBlank, "--value", value != null);
    requireUse("--totals", totals != null, "--op add", hasAmounts());
    requireUse("--totals-at", !totalsAt.isEmpty(), "--op add", hasAmounts());
    requireUse("--total", total != null, "--op add", hasAmounts());
    requireUse("--older", older != null, "--op set or count", op == Op.SET || op == Op.COUNT);
    requireUse("--seen", seen != null, "--op count", op == Op.COUNT);
    requireUse("--name-by", !nameBy.isEmpty(), "--op add or log", op == Op.ADD || op == Op.LOG);
    requireUse("--new-version", newVersion, "--sheet", sheet != null);
  }

  /** Refuses a request that cannot make records of rows. */
  Op opOfRows() {
    if (op == null || op == Op.SHEET || key.isEmpty()) {
      throw new ImportRefusedException(
          "A file needs --op and --key.", "The op is set, add, log or count.");
    }
    if (op == Op.COUNT && seen == null) {
      throw new ImportRefusedException(
          "--op count needs to know what was on record before the counting began.",
          "Give --seen, with a file that `muster query -o` wrote then.");
    }
    return op;
  }

  boolean hasAmounts() {
    return op == Op.ADD || op == Op.COUNT;
  }

  /** Every column that is named, with those of the key first. */
  List<String> columns() {
    return Stream.of(key.stream(), Stream.of(value, time).filter(Objects::nonNull), nameBy.stream())
        .<String>flatMap(names -> names)
        .toList();
  }

  static void requireUse(String option, boolean given, String needed, boolean present) {
    if (given && !present) {
      throw new ImportRefusedException(option + " does nothing without " + needed + ".", "");
    }
  }
}
