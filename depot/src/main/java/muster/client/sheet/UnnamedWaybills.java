package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.client.table.Table.Row;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Citations;
import muster.proof.merge.Inclusions;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import muster.proof.merge.TakeIds;
import muster.proof.roster.ReleaseLevel;
import org.jspecify.annotations.Nullable;

/**
 * Finds the added rows whose load is also on record under a number that is not their name. Such a
 * cell may be about a person, so it is compared here and not stored. Only a cell that says that it
 * is a load's number is cited, by a digest, so that hubs can compare it with what comes later.
 */
final class UnnamedWaybills {
  private static final String LOAD =
      "(?:way ?bill|wb|ref|reference|truck|grn|consignment|shipment|convoy|bordereau|guía|lieferschein|накладная)";

  /** All of a heading such as "Waybill no.", or of a cell such as WB-7. */
  private static final Pattern HEADING =
      Pattern.compile(
          "(?iu)\\P{L}*%1$s(?:\\P{L}*(?:%1$s|n[or]?|num|number|id|code))*\\P{L}*".formatted(LOAD));

  private static final Pattern CELL =
      Pattern.compile("(?iu)" + LOAD + "(?:[ #]*\\p{N}|[/._-])[^ ]*");

  private static final Pattern SERIAL =
      Pattern.compile("(?=.*\\p{N})[\\p{L}\\p{N}#][\\p{L}\\p{N} #/._-]{0,39}");

  /** The tag of a cell that its row cites, unless the kind is protected. */
  private static final int CITED = 1;

  private static final int MOST_REMEMBERED = 500;

  /** How many cells were accepted as no load's number, by a hash of their column and that load. */
  final Map<Long, Integer> chance = new TreeMap<>();

  private final String kind;
  private final Map<String, Boolean> isOfLoads = new HashMap<>();

  /** Each has its row's key and line, its column as its value, and its digest as its name. */
  private final SortedRows cells;

  private @Nullable String columnOfLoads;

  UnnamedWaybills(String kind, RowSorts sorts) {
    this.kind = kind;
    cells = sorts.by(TableRow.BY_FACT);
  }

  /** Takes those of a row's cells that pass the test, and returns its {@link Citations}. */
  List<String> add(Row row, Predicate<String> mayNameLoad, String key, boolean isIssue) {
    List<String> cited = new ArrayList<>();
    List<String> stems = new ArrayList<>();
    List<String> columns = row.columns();
    List<String> texts = row.texts();
    for (int i = 0; i < Math.min(columns.size(), texts.size()); i++) {
      String cell = texts.get(i);
      if (!mayNameLoad.test(cell)
          || !SERIAL.matcher(cell).matches()
          || !SerialNumbers.isPlain(cell)) {
        continue;
      }
      String column = columns.get(i);
      String digest =
          Citations.digestOf(isIssue ? TakeIds.labelOf(cell, new Series(kind, key, Op.ADD)) : cell);
      boolean cites =
          cited.size() < Citations.MAX_IN_A_ROW
              && (isOfLoads.computeIfAbsent(column, _ -> HEADING.matcher(column).matches())
                  || CELL.matcher(cell).matches());
      if (cites) {
        cited.add(digest);
        columnOfLoads = column;
        Citations.digestOfStem(cell, isIssue).forEach(stems::add);
      }
      // A line's number or a size is too often a short waybill by chance.
      if (cites || cell.length() > 2) {
        cells.add(new TableRow(key, column, 0, digest, row.number(), 0, cites ? CITED : 0));
      }
    }
    // The exact ones come first, since a take of release 0.5.0 is found by no other.
    return Stream.concat(cited.stream(), stems.stream())
        .distinct()
        .limit(Citations.MAX_IN_A_ROW)
        .sorted()
        .toList();
  }

  /** Lists what hubs would not doubt. */
  void list(ImportJob job, SheetComparison with) throws IOException {
    boolean hubsCompare =
        with.rows().cites() && job.own.unit().roster().allows(ReleaseLevel.V0_5_1);
    if (with.rows().hidesCells()
        && columnOfLoads != null
        && with.last() == null
        && job.request.nameBy.isEmpty()) {
      job.changes.add(
          "Its column \"%s\" seems to number the loads. In a protected kind, nothing would show that a form or a decision has one of them too."
              .formatted(columnOfLoads),
          "Give --name-by with that column, unless it is about people. Names are never hidden.");
    }
    KnownImport last = with.earlier().versions.undone() ? null : with.last();
    Description.Reading before = last == null ? null : last.about().reading();
    if (before != null && before.chance() != null) {
      chance.putAll(before.chance());
    }
    Map<Long, Integer> excused = new HashMap<>(chance);
    SortedRows uncited = job.sorts.by(TableRow.BY_FACT);
    cells.stream().filter(cell -> !hubsCompare || !cell.has(CITED)).forEach(uncited::add);
    if (uncited.size() == 0) {
      return;
    }
    RowCursor loads = new RowCursor(loadsOnRecord(job, with.earlier().versions));
    for (TableRow cell : uncited) {
      loads.takeWhile(load -> TableRow.BY_FACT.compare(load, cell) < 0, _ -> {});
      TableRow load = loads.peek();
      if (load == null || TableRow.BY_FACT.compare(load, cell) != 0) {
        continue;
      }
      Encoder pair = new Encoder().i64(load.fingerprint()).text(cell.name()).text(cell.value());
      long hash = with.rows().toStore(Hash.of(pair).w0());
      if (excused.getOrDefault(hash, 0) > 0) {
        excused.merge(hash, -1, Integer::sum);
      } else {
        if (chance.size() < MOST_REMEMBERED || chance.containsKey(hash)) {
          chance.merge(hash, 1, Integer::sum);
        }
        job.changes.add(
            "%s has a number in \"%s\" under which %s of \"%s\" is on record already. Both would count."
                .formatted(with.rows().listed(cell), cell.value(), load.value(), cell.key()),
            "If that column numbers the loads, give it alone with --name-by. Leave out a row whose goods a decision has taken.");
      }
    }
  }

  /** By key and digest. The rows that the file replaces are not among them. */
  private SortedRows loadsOnRecord(ImportJob job, EarlierVersions replaced) throws IOException {
    SortedRows loads = job.sorts.by(TableRow.BY_FACT.thenComparing(TableRow::value));
    RowOwners others =
        new RowOwners(job.standing().filter(one -> !replaced.all().contains(one)).toList());
    List<String> sheets = replaced.all().stream().map(KnownImport::sheet).toList();
    Consumer<FieldRecord> take =
        record -> {
          var row = record.details().row();
          if (record.op() == Op.ADD
              && record.kind().equals(kind)
              && !record.valueText().equals("0")
              && (row == null || !sheets.contains(row.sheet()))) {
            Inclusions.textsOf(record)
                .forEach(text -> loads.add(TableRow.of(record, 0).named(Citations.digestOf(text))));
          }
        };
    job.own.visitKept((record, _) -> {
      if (!RowOwners.isRow(record) || others.indexOf(record) >= 0) {
        take.accept(record);
      }
    });
    if (job.hub != null) {
      job.hub.visitHistory(
          Keys.all(kind),
          report -> {
            if (report.status() == Report.Status.COUNTED) {
              take.accept(report.toRecord());
            }
          });
    }
    return loads;
  }
}
