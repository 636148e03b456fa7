package muster.hub.index;

import java.util.HashSet;
import java.util.Set;
import muster.hub.index.column.FieldColumns;
import muster.proof.field.FieldName;
import muster.proof.field.ValueFields;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.RowReport;
import muster.proof.merge.RowSource;
import org.jspecify.annotations.Nullable;

/** Finds which fields the records of a kind have. */
final class FieldScan {
  private static final int MAX_OTHER_NAMES = 1_000;

  private final Set<String> sought;
  private final Set<String> found = new HashSet<>();
  private boolean anyRecord;

  private FieldScan(Set<String> sought) {
    this.sought = sought;
  }

  /** See {@link QueryIndex#fieldsOf}. */
  static @Nullable Set<String> of(String kind, Set<String> sought, QuerySource source) {
    Set<String> ofTable =
        source.tables().has(kind)
            ? source
                .withTable(kind, table -> table.caughtUp(source::pace).fields())
                .map(FieldColumns::names)
                .orElse(null)
            : null;
    Set<String> read = read(kind, ofTable == null ? sought : Set.of(), new IndexedRows(source));
    return read == null || ofTable == null ? read : ofTable;
  }

  private static @Nullable Set<String> read(String kind, Set<String> sought, RowSource source) {
    FieldScan scan = new FieldScan(sought);
    source.visit(
        new Query.Select(Keys.all(kind), true, Filter.NONE, null, Page.FIRST),
        (_, rows) -> rows.records().map(RowReport::of).noneMatch(scan::completes));
    return scan.anyRecord ? scan.found : null;
  }

  private boolean completes(RowReport record) {
    anyRecord = true;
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
