package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import muster.client.outbox.KeptRecords;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import org.jspecify.annotations.Nullable;

/**
 * Finds a file's earlier rows that were superseded from another key, as a report under the wrong
 * key is. One that was superseded on its own key has a report in its place, which shows any
 * disagreement.
 */
final class WithdrawnRows {
  /** For more rows than this, one read of their kind's history takes fewer round trips. */
  private static final int MOST_ASKED_SINGLY = 100;

  private final Map<String, Long> latestMillis = new HashMap<>();

  /** What the outbox's records supersede, and from which key. */
  private final Map<RecordId, Keys> listed = new HashMap<>();

  /**
   * Reads the outbox, and at a hub the rows that are dated from {@code fromMillis} up to the last
   * version's time. Only a hub shows what other units have withdrawn.
   */
  void read(
      KnownImport last,
      long fromMillis,
      Predicate<FieldRecord> isRow,
      OwnRecords own,
      @Nullable SavedRecords hub)
      throws IOException {
    own.visitKept((record, _) -> {
      if (record.op() != Op.SHEET) {
        record.supersedes().forEach(id -> listed.put(id, keyOf(record)));
      }
    });
    if (!listed.isEmpty()) {
      KeptRecords.walk(
          own.unit().disk(),
          own.end().unit(),
          own.end().size(),
          (record, id) -> {
            if (isRow.test(record) && isWithdrawnHere(record, id)) {
              note(record);
            }
          });
    }
    if (hub == null) {
      return;
    }
    List<Report> superseded = new ArrayList<>();
    hub.visitDated(
        last.kind(),
        fromMillis,
        last.about().lastMillis() + 1,
        report -> {
          FieldRecord record = report.toRecord();
          if (isRow.test(record) && isWithdrawnHere(record, report.id())) {
            note(record);
          } else if (isRow.test(record) && report.superseded()) {
            superseded.add(report);
          }
        });
    if (superseded.size() > MOST_ASKED_SINGLY) {
      noteUnlessOverruled(superseded, Keys.all(last.kind()), hub);
    } else {
      for (Report row : superseded) {
        noteUnlessOverruled(List.of(row), keyOf(row.toRecord()), hub);
      }
    }
  }

  /** Whether a row of that key, of that time or later, is withdrawn. */
  boolean hasSince(String key, long sinceMillis) {
    Long millis = latestMillis.get(key);
    return millis != null && millis >= sinceMillis;
  }

  private boolean isWithdrawnHere(FieldRecord row, RecordId id) {
    RecordId origin = row.details().origin();
    Keys by = listed.getOrDefault(id, origin == null ? null : listed.get(origin));
    return by != null && !by.equals(keyOf(row));
  }

  /** A row is overruled if a record on its own key supersedes it, or a copy of it. */
  private void noteUnlessOverruled(List<Report> rows, Keys among, SavedRecords hub)
      throws IOException {
    Map<RecordId, Set<RecordId>> idsOfRows = new HashMap<>();
    Map<String, Set<RecordId>> overruled = new HashMap<>();
    for (Report row : rows) {
      idsOfRows.put(row.identity(), new HashSet<>(List.of(row.identity())));
      overruled.put(row.toRecord().key(), new HashSet<>());
    }
    hub.visitHistory(
        among,
        report -> {
          Set<RecordId> ids = idsOfRows.get(report.identity());
          if (ids != null) {
            ids.add(report.id());
          }
          Set<RecordId> onKey = overruled.get(report.toRecord().key());
          if (onKey != null && report.status().stands()) {
            onKey.addAll(report.supersedes());
          }
        });
    for (Report row : rows) {
      FieldRecord record = row.toRecord();
      if (Collections.disjoint(
          overruled.getOrDefault(record.key(), Set.of()),
          idsOfRows.getOrDefault(row.identity(), Set.of()))) {
        note(record);
      }
    }
  }

  private void note(FieldRecord row) {
    latestMillis.merge(row.key(), row.timeMillis(), Math::max);
  }

  private static Keys keyOf(FieldRecord record) {
    return Keys.one(record.kind(), record.key());
  }
}
