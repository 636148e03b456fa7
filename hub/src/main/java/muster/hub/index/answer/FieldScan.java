package muster.hub.index.answer;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.scope.Scope;
import muster.hub.index.store.StoreView;
import muster.hub.index.table.DoubtSearch;
import muster.hub.index.table.KindTable;
import muster.proof.field.FieldName;
import muster.proof.field.ValueFields;
import muster.proof.log.Op;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.RowReport;
import org.jspecify.annotations.Nullable;

/** Finds which fields the records of a kind have. */
public final class FieldScan {
  private static final int MAX_OTHER_NAMES = 1_000;

  private final Set<String> sought;
  private final Set<String> found = new HashSet<>();
  private boolean anyRecord;

  private FieldScan(Set<String> sought) {
    this.sought = sought;
  }

  /** See {@code QueryIndex.fieldsOf}. */
  public static @Nullable Set<String> of(String kind, Set<String> sought, QuerySource source) {
    Query.Select all = new Query.Select(Keys.all(kind), true, Filter.NONE, null, Page.FIRST);
    FieldScan scan = new FieldScan(sought);
    boolean done =
        !sought.isEmpty()
            && source.tables().has(kind)
            && source
                .withTable(kind, table -> scan.readTable(all, table.caughtUp(source::pace), source))
                .orElse(false);
    new IndexedRows(source)
        .visit(all, (_, rows) -> rows.records().noneMatch(one -> scan.completes(one) || done));
    return scan.anyRecord ? scan.found : null;
  }

  /**
   * Takes the names of the columns, and reads the series that they leave out. Returns false if the
   * table cannot tell this kind's names.
   */
  private boolean readTable(Query.Select all, KindTable table, QuerySource source) {
    Set<String> names = table.fields().names();
    if (names == null
        || !table.hasOnly(IndexKeys.prefix(all.keys()))
        || !sought.stream()
            .filter(names::contains)
            .allMatch(name -> isWithin(source.scope(), table, name))) {
      return false;
    }
    found.addAll(names);
    if (!found.containsAll(sought)) {
      IndexedRows index = new IndexedRows(source);
      try (StoreView view = source.store().view()) {
        var _ =
            table.incomplete().stream()
                .mapToObj(number -> IndexKeys.parse(table.name(number)))
                .filter(series -> all.reads(series.op()))
                .map(series -> index.rowsOf(all, series, view, DoubtSearch.NOWHERE, null))
                .anyMatch(rows -> rows.records().anyMatch(this::completes));
      }
    }
    return true;
  }

  /** The table also has the rows beyond the frontier. */
  private static boolean isWithin(Scope frontier, KindTable table, String field) {
    return IntStream.range(0, table.extent().rows())
        .filter(table.fields().rowsWith(field))
        .anyMatch(row -> table.position(row) < frontier.end(table.origin(row).group().segment()));
  }

  private boolean completes(Report report) {
    RowReport record = RowReport.of(report);
    anyRecord = true;
    if (report.series().op() == Op.ADD) {
      found.add(ValueFields.WHOLE);
    }
    ValueFields.forEachName(
        record.value(),
        name -> {
          if (found.size() < MAX_OTHER_NAMES || sought.contains(name)) {
            found.add(name);
          }
        });
    if (sought.contains(FieldName.PLACE) && record.geometry() != null) {
      found.add(FieldName.PLACE);
    }
    return found.containsAll(sought);
  }
}
