package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import muster.api.Times;
import muster.api.secret.Encrypter;
import muster.client.input.InputTooLargeException;
import muster.client.sheet.ImportRequest.Treatment;
import muster.client.sheet.Totals.Label;
import muster.client.table.Table;
import muster.client.table.Table.Row;
import muster.client.unit.RowHashes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/**
 * All the rows of a file, once none is bad or unclear. They are read in the order of their keys.
 */
final class CheckedRows {
  private static final int MAX_PROBLEMS = 10;
  private static final int PREVIEW_ROWS = 3;
  private static final Duration CLOCK_ERROR = Duration.ofMinutes(5);
  static final int SOME_ROWS = 16;
  static final int SAMPLE_FINGERPRINTS = 256;

  /** A row's tag is a hash of its key's parts, but for this bit, which is set if it is labelled. */
  static final int LABELLED = 1;

  final OmittedRows omitted = new OmittedRows();
  final SelfChangingColumns selfChanging = new SelfChangingColumns();
  final HiddenLines hidden = new HiddenLines();
  final SpoiltKeys spoiltKeys = new SpoiltKeys(false);
  final SpoiltKeys spoiltNames = new SpoiltKeys(true);
  private final ImportRequest request;
  private final Op op;
  final TableFile file;
  private final String rowNoun;
  private final RowMapping mapping;
  private long untimedMillis;
  private long statedMillis;
  private final long savedByMillis;
  private final long nowMillis;
  private final long slowMillis;
  private final RowSorts sorts;
  private final SortedRows sorted;
  private final Totals totals = new Totals();
  private final TotalLabel words = new TotalLabel();
  private final List<String> problems = new ArrayList<>();
  private final TreeSet<Long> unmetTotals;
  private final BitSet balances = new BitSet();
  private final BitSet datesOnly = new BitSet();
  private final RunningSums runningSums = new RunningSums();
  private final Lowest<TableRow> firstRows = new Lowest<>(PREVIEW_ROWS, TableRow.BY_LINE);
  private final Lowest<Long> someRows = new Lowest<>(SOME_ROWS, Long::compare);
  private final Lowest<Long> someLoads = new Lowest<>(SOME_ROWS, Long::compare);
  private final Lowest<Long> sample = new Lowest<>(SAMPLE_FINGERPRINTS, Long::compare);
  private final LongSummaryStatistics times = new LongSummaryStatistics();
  private Fingerprint plainPrint = Fingerprint.NONE;
  private Fingerprint asidesPrint = Fingerprint.NONE;
  private boolean skipsAsides;
  private @Nullable Encrypter hiding;
  private int noOtherCells = RowPlace.NO_OTHER_CELLS;
  private boolean cites;
  private long rowsRead;
  private BigInteger sum = BigInteger.ZERO;
  final RowVersions hashes;
  final UnnamedWaybills waybills;

  /** The clock that gave {@code nowMillis} and the file's time is slow by {@code slowMillis}. */
  CheckedRows(
      ImportRequest request, TableFile file, RowSorts sorts, long nowMillis, long slowMillis) {
    this.request = request;
    this.op = request.opOfRows();
    this.file = file;
    this.rowNoun = file.isGeoJson() ? "feature" : "line";
    this.mapping = new RowMapping(request, nowMillis);
    this.untimedMillis = Math.min(file.savedMillis(), nowMillis) + slowMillis;
    this.savedByMillis = Times.ISO_UTC.latestMillis(untimedMillis, nowMillis + slowMillis);
    this.nowMillis = nowMillis;
    this.slowMillis = slowMillis;
    this.statedMillis = file.savedMillis();
    this.unmetTotals = new TreeSet<>(request.totalsAt);
    this.sorts = sorts;
    this.sorted = sorts.by(TableRow.BY_KEY);
    this.hashes = new RowVersions(request);
    this.waybills = new UnnamedWaybills(request.kind, sorts);
  }

  /** Reads the file, with any citations, and stops at the tenth bad row. It counts them. */
  void read(boolean citing, LongConsumer counted, Consumer<String> eachKey) throws IOException {
    cites = citing;
    try {
      try {
        takeAll(counted);
        requireNoProblem();
        judgeTotals();
        requireNoProblem();
        summarise(eachKey.andThen(spoiltKeys::add));
        requireNoProblem();
      } catch (UncheckedIOException e) {
        throw Objects.requireNonNull(e.getCause());
      }
    } catch (CharacterCodingException _) {
      throw new ImportRefusedException(
          file.path() + " is not " + request.encoding + " text.",
          "Save a workbook as CSV, and text in UTF-8. Or give --encoding, such as windows-1252 or UTF-16.");
    }
  }

  private void takeAll(LongConsumer counted) throws IOException {
    try (Table table = file.open(request, this::noteSaving);
        ComingRows<Row> rows = new ComingRows<>(table::next, CheckedRows::prepare)) {
      while (problems.size() < MAX_PROBLEMS && rows.hasNext()) {
        Row row = rows.next();
        InputTooLargeException.check(0, row.number());
        try {
          take(row);
        } catch (MalformedException e) {
          problems.add(rowNoun + " " + row.number() + ": " + e.getMessage());
        }
        counted.accept(++rowsRead);
      }
    } catch (MalformedException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
  }

  /** A copy renews a file's date. But a receipt that is dated too early would miss its truck. */
  private void noteSaving(long millis) {
    statedMillis = millis == Long.MAX_VALUE ? statedMillis : millis;
    if (op != Op.ADD) {
      untimedMillis = Math.min(untimedMillis - slowMillis, millis) + slowMillis;
    }
  }

  /** Whether its rows get names that differ from those of a plain import. */
  boolean hidesNames() {
    return op == Op.LOG && hidesValues() && request.nameBy.isEmpty();
  }

  /** Gives each row, with a name made from the seed if it needs one and no column gives it. */
  void forEachNamed(
      String seed, @Nullable NamesBeforeProtection earlier, Consumer<TableRow> action) {
    RowNaming naming = new RowNaming(seed, request.kind, hidesValues() ? hiding : null, earlier);
    boolean needsName = !seed.isEmpty() && (op == Op.ADD || op == Op.LOG);
    forEachWithLast((row, last) -> {
      if (request.nameBy.isEmpty()) {
        action.accept(needsName ? naming.named(toStore(row), last) : toStore(row));
      } else if (!isRepeat(row, last)) {
        action.accept(hiding == null ? row : row.placed(null));
      }
    });
  }

  /** The same, with no names but those from a column. */
  void forEach(Consumer<TableRow> action) {
    forEachNamed("", null, action);
  }

  /** The same in another order. */
  SortedRows sortedBy(Comparator<TableRow> order) {
    SortedRows copy = sorts.by(order);
    forEach(copy::add);
    return copy;
  }

  private Fingerprint fingerprint() {
    Fingerprint plain = new Fingerprint(Hash.ZERO, hashes.basis()).with(plainPrint);
    return skipsAsides ? plain : plain.with(asidesPrint);
  }

  Description description() {
    return description(times.getCount(), "", List.of(), null, false);
  }

  /** Of a version that has these rows in so many records. */
  Description description(
      long written,
      String seed,
      List<SkippedRow> skipped,
      @Nullable Absences absent,
      boolean onlyGrew) {
    Fingerprint print = fingerprint();
    return new Description(
        op,
        TableFile.nameOf(file.path()),
        pathDigest(),
        file.savedMillis(),
        toStore(print.content()),
        toStore(print.cells().w0()),
        hiding == null ? someRows.toList() : List.of(),
        request.time != null,
        !request.nameBy.isEmpty(),
        times.getMin(),
        times.getMax(),
        times.getCount(),
        written,
        seed,
        null,
        skipped,
        absent,
        new Description.Reading(
            columnsDigest(),
            Description.digestOf(Objects.toString(request.tab, "").toLowerCase(Locale.ROOT)),
            someLoads.toList(),
            omitted.counts,
            hashes.coversCells(),
            onlyGrew,
            statedMillis,
            mapping.zone(),
            mapping.dateOrder(),
            waybills.chance));
  }

  /** Whether a time cell that both files have would mean one time, for all that is known. */
  boolean readsTimesAs(Description.Reading its) {
    Instant first = Instant.ofEpochMilli(times.getMin());
    String order = mapping.dateOrder();
    return mapping.readsAsIn(its.zone(), first, Instant.ofEpochMilli(times.getMax()))
        && (order == null || its.dateOrder() == null || order.equals(its.dateOrder()));
  }

  /** Whether some time cell would mean another time under other options. */
  boolean mayMisreadTimes() {
    return mapping.zone() != null || mapping.dateOrder() != null;
  }

  /** Each tab of a workbook is a list of its own. */
  String pathDigest() {
    return Description.digestOf(
        file.path() + (request.tab == null ? "" : "#" + request.tab.toLowerCase(Locale.ROOT)));
  }

  /** A whole row has all its columns, and a workbook spells its dates otherwise. */
  private String columnsDigest() {
    String named = List.of(request.key, String.valueOf(request.value), request.columns()) + "";
    if (request.value == null && !file.isGeoJson()) {
      named += file.isWorkbook();
      for (TableRow first : firstRows.toList().stream().limit(1).toList()) {
        named += new TreeSet<>(RowHistory.cellsOf(first.value()).keySet());
      }
    }
    return Description.digestOf(named.toLowerCase(Locale.ROOT));
  }

  /** What an import of these rows has as its content, whether or not it was protected. */
  List<String> contents() {
    String plain = fingerprint().content();
    return List.of(toStore(plain), plain);
  }

  /** See {@link SheetVersion#sample}. */
  List<Integer> sample() {
    return sample.toList().stream().map(Long::intValue).toList();
  }

  /** For a protected kind: keys every hash of cells, since a plain one would confirm a guess. */
  void hideCells(SigningKey writer) {
    hiding = new Encrypter(writer);
    hashes.hideWith(hiding);
    noOtherCells = (int) toStore(RowPlace.NO_OTHER_CELLS);
  }

  /** The hash of the other cells of a row that has only a key and an amount. */
  int noOtherCells() {
    return noOtherCells;
  }

  boolean cites() {
    return cites && hiding == null;
  }

  boolean hidesCells() {
    return hiding != null;
  }

  /** Amounts are never hidden, though the cells beside them are. */
  boolean hidesValues() {
    return hiding != null && !request.hasAmounts();
  }

  long toStore(long hashOfCells) {
    return hiding == null ? hashOfCells : RowHashes.keyed(hashOfCells, hiding);
  }

  private TableRow toStore(TableRow row) {
    RowPlace place = hiding == null ? null : row.place();
    return place == null ? row : row.placed(place.hidden(cells -> (int) toStore(cells)));
  }

  private String toStore(String digits) {
    return HexFormat.of().toHexDigits(toStore(HexFormat.fromHexDigitsToLong(digits)));
  }

  /** Whether some time was read in the computer's zone, for lack of any other. */
  boolean hasLocalTimes() {
    return mapping.latestLocalMillis() != Long.MIN_VALUE;
  }

  /** Lists the times that may have been misread. */
  void listTimes(ChangeList changes) {
    String wayOut =
        "Check its times, and say where they are local with --zone, such as Asia/Kathmandu or UTC.";
    // A computer on UTC says nothing of where it is, and the last day's rows are those that a wrong
    // zone would move past a count or a report.
    if (hasLocalTimes()
        && (request.localZone.normalized().equals(ZoneOffset.UTC)
            || mapping.latestLocalMillis() > untimedMillis - Duration.ofDays(1).toMillis())) {
      String zone = request.localZone.getId().replaceFirst("^Z$", "UTC");
      changes.add("Some of its times name no zone, and are read as " + zone + ".", wayOut);
    }
    long limitMillis = nowMillis + CLOCK_ERROR.toMillis();
    if ((op == Op.SET || op == Op.ADD) && times.getMax() > limitMillis) {
      forEach(row -> {
        if (row.timeMillis() > limitMillis) {
          changes.add(
              "%s is dated %s, which has not come. Until then it outranks every report or count of \"%s\"."
                  .formatted(listed(row), Instant.ofEpochMilli(row.timeMillis()), row.key()),
              wayOut);
        }
      });
    }
  }

  /** Whether the row's words, or the rows above it, say that it is a balance. */
  boolean isBalance(TableRow row) {
    return balances.get(Math.toIntExact(row.number()));
  }

  /** Whether a report has a date, but no time of day. */
  boolean hasOnlyADate(TableRow row) {
    return datesOnly.get(Math.toIntExact(row.number()));
  }

  /** How a message names a row. */
  String at(TableRow row) {
    return rowNoun + " " + row.number();
  }

  /** The same at the start of a sentence. */
  String listed(TableRow row) {
    return Character.toUpperCase(rowNoun.charAt(0)) + at(row).substring(1);
  }

  long timeOf(TableRow row) {
    return request.time == null && row.timeMillis() == 0 ? untimedMillis : row.timeMillis();
  }

  /** The latest that a time can mean in a file that was saved then. A date means all its day. */
  long latestMillis(long millis, long savedMillis) {
    return mapping.times.latestMillis(millis, savedMillis);
  }

  /**
   * A count takes the latest time that it can have, since what is dated after it is added with no
   * doubt. One with no time, or one before its proof, takes its file's date.
   */
  private long countMillis(TableRow row) {
    return row.timeMillis() == 0 || row.timeMillis() < request.seenMillis
        ? Math.max(savedByMillis, request.seenMillis)
        : latestMillis(timeOf(row), savedByMillis);
  }

  /** The row at the time of an earlier, equal count, if it is a count and can have that time. */
  TableRow countedAt(TableRow row, long millis) {
    return op == Op.COUNT
            && timeOf(row) >= request.seenMillis
            && millis >= row.timeMillis()
            && millis <= countMillis(row)
        ? row.dated(millis)
        : row;
  }

  /** A row's record in version 2. */
  FieldRecord record(TableRow row, Details details) {
    return FieldRecord.of(
        request.kind,
        row.key(),
        op,
        op == Op.COUNT ? countMillis(row) : timeOf(row),
        "",
        List.of(),
        row.value().getBytes(UTF_8),
        row.place() == null ? new byte[0] : row.place().encode(timeOf(row)),
        request.seen == null ? details : details.withCount(request.seen));
  }

  long skipped() {
    return rowsRead - times.getCount();
  }

  List<Long> skippedTotals() {
    return request.totalsAt.isEmpty()
        ? totals.numbers(skipsAsides)
        : request.totalsAt.stream().sorted().toList();
  }

  @Nullable BigInteger total() {
    return request.hasAmounts() ? sum : null;
  }

  List<FieldRecord> preview() {
    return firstRows.toList().stream().map(row -> record(row, Details.NONE)).toList();
  }

  private boolean looksForTotals() {
    return request.hasAmounts() && request.totals != Treatment.KEEP && request.totalsAt.isEmpty();
  }

  /** Has the row make its JSON, which it keeps, and returns about how much memory it takes. */
  private static long prepare(Row row) {
    try {
      return 8L * row.json().length();
    } catch (MalformedException _) {
      // It says that again when it is taken. Only a few such are.
      return FieldRecord.MAX_BYTES / 8;
    }
  }

  private void take(Row row) {
    if (unmetTotals.remove(row.number())
        || (request.skipBlankKeys
            && mapping.keyParts(row).contains("")
            && mapping.isSkipped(row))) {
      omit(row);
      return;
    }
    if (mapping.isSkipped(row)) {
      return;
    }
    String value = mapping.value(row);
    List<String> keyParts = mapping.keyParts(row);
    boolean labelled = (looksForTotals() || op == Op.ADD) && words.mayLabel(row);
    Label label =
        labelled && looksForTotals() ? Totals.labelOf(row, mapping.keyAndTime(row)) : Label.NONE;
    if (looksForTotals()) {
      totals.add(row, label, keyParts, new BigInteger(value));
    }
    if (label == Label.TOTAL) {
      return;
    }
    String key = mapping.key(row);
    if (op == Op.ADD && label == Label.NONE) {
      boolean saysTotal = !request.totalsAt.isEmpty() && !TotalLabel.cellIn(row).isEmpty();
      runningSums.add(row, key, value, saysTotal, line -> balances.set(Math.toIntExact(line)));
    }
    if (op == Op.ADD && labelled && !value.equals("0") && TotalLabel.isBalance(row)) {
      balances.set(Math.toIntExact(row.number()));
    }
    if (row.isHiddenByHand() && !(op == Op.ADD && value.equals("0"))) {
      hidden.add(row.number());
    }
    long millis = mapping.timeMillis(row);
    if (op == Op.SET && request.time == null && request.value == null) {
      selfChanging.add(row);
    }
    if (op == Op.SET && mapping.hasOnlyADate(row, millis)) {
      datesOnly.set(Math.toIntExact(row.number()));
    }
    String name = Details.NONE.withName(mapping.name(row)).name();
    FieldRecord record =
        FieldRecord.of(
            request.kind,
            key,
            op.series(),
            millis,
            "",
            List.of(),
            value.getBytes(UTF_8),
            new byte[0]);
    Fingerprint print = Fingerprint.of(record, row.json());
    plainPrint = label == Label.NONE ? plainPrint.with(print) : plainPrint;
    asidesPrint = label == Label.NONE ? asidesPrint : asidesPrint.with(print);
    int tag = (keyParts.hashCode() << 1) | (label == Label.NONE ? 0 : LABELLED);
    RowPlace place = null;
    if (op == Op.ADD) {
      boolean isIssue = value.startsWith("-");
      List<String> cited =
          name.isEmpty() || isIssue || request.nameBy.size() > 1
              ? waybills.add(row, mapping.mayNameLoad(row, isIssue), key, isIssue)
              : List.of();
      place = mapping.place(row, name, cited, cites);
    }
    sorted.add(
        new TableRow(key, value, millis, name, row.number(), print.cells().w0(), tag, place));
  }

  /** A total is known by its label, since its amount changes as its ledger grows. */
  private void omit(Row row) {
    String load = "";
    try {
      load += mapping.keyParts(row);
      if (request.value != null && request.hasAmounts() && TotalLabel.cellIn(row).isEmpty()) {
        load += row.text(request.value);
      }
    } catch (MalformedException _) {
      // A row that is left out need not be readable.
    }
    omitted.add(load.hashCode(), rowNoun + " " + row.number());
  }

  private void judgeTotals() {
    try {
      skipsAsides =
          looksForTotals() && totals.skipsAsides(request.totals == Treatment.SKIP, request.total);
    } catch (MalformedException e) {
      problems.add(rowNoun + " " + e.getMessage());
    }
    unmetTotals.forEach(number ->
        problems.add("--totals-at names %s %d, where no row starts".formatted(rowNoun, number)));
  }

  private void summarise(Consumer<String> eachKey) {
    forEachWithLast((row, last) -> {
      boolean newKey = last == null || !last.key().equals(row.key());
      if (newKey) {
        eachKey.accept(row.key());
      }
      String clash =
          last == null || newKey ? null : RowClashes.between(last, row, request, rowNoun);
      if (clash != null && problems.size() < MAX_PROBLEMS) {
        problems.add(clash);
      }
      if (!isRepeat(row, last)) {
        count(row);
      }
    });
    if (times.getCount() == 0) {
      problems.add("it has no rows to import");
    } else if (request.total != null && !request.total.equals(sum)) {
      problems.add(
          "its rows add up to %s, and --total says %s; correct the file, or name its totals with --totals-at"
              .formatted(sum, request.total));
    }
  }

  /** A name counts once. */
  private static boolean isRepeat(TableRow row, @Nullable TableRow last) {
    return last != null && !row.name().isEmpty() && TableRow.BY_KEY.compare(row, last) == 0;
  }

  private void count(TableRow row) {
    times.accept(timeOf(row));
    if (!row.name().isEmpty()) {
      spoiltNames.add(row.name());
    }
    someRows.add(row.cells());
    // Sheets of one template share their zeros.
    if (op == Op.ADD && !row.value().equals("0")) {
      sample.add(row.fingerprint());
      someLoads.add(row.valued(row.value() + " " + row.timeMillis() / 60_000).fingerprint());
    }
    hashes.add(row);
    sum = request.hasAmounts() ? sum.add(new BigInteger(row.value())) : sum;
    firstRows.add(row);
  }

  private void forEachWithLast(BiConsumer<TableRow, @Nullable TableRow> action) {
    TableRow last = null;
    for (TableRow row : sorted) {
      if (!skipsAsides || (row.tag() & LABELLED) == 0) {
        action.accept(row, last);
        last = row;
      }
    }
  }

  private void requireNoProblem() {
    if (!problems.isEmpty()) {
      throw new ImportRefusedException(
          problems.stream()
              .map(problem -> file.path() + ": " + problem.replace("\n", "\\n") + ".")
              .collect(Collectors.joining("\n")),
          "");
    }
  }
}
