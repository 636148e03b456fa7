package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import muster.proof.log.FieldRecord;

/** Finds in a log the imports of releases 0.1 to 0.3, which are in version 1 records. */
final class OldImportScan {
  /** Starts the blob of a record that takes a row back. The id of what replaces it follows. */
  private static final String SUCCESSOR = "for import ";

  /** Starts the id of every undo. */
  private static final String UNDO_CONTENT = Fingerprint.NONE.content();

  private final Map<String, KnownImport> seen = new LinkedHashMap<>();
  private final Map<String, String> successors = new LinkedHashMap<>();

  /** Takes any record, with the position after it if it is in this unit's log. */
  void add(FieldRecord record, long end) {
    OldRowId row = OldRowId.of(record);
    if (row == null) {
      return;
    }
    String id = row.importId();
    if (row.undoes()) {
      String blob = new String(record.blob(), UTF_8);
      successors.put(id, blob.startsWith(SUCCESSOR) ? blob.substring(SUCCESSOR.length()) : "");
      return;
    }
    Description was = seen.containsKey(id) ? seen.get(id).about() : null;
    long first = Math.min(record.timeMillis(), was == null ? Long.MAX_VALUE : was.firstMillis());
    long last = Math.max(record.timeMillis(), was == null ? Long.MIN_VALUE : was.lastMillis());
    long rows = Math.max(row.index() + 1L, was == null ? 0 : was.rows());
    String content = id.substring(0, UNDO_CONTENT.length());
    seen.put(
        id,
        KnownImport.old(
            id, record.kind(), Description.ofOld(record.op(), content, first, last, rows), end));
  }

  /** Adds those whose records it has been given. */
  void addTo(KnownImports known) {
    seen.values().forEach(known::addOld);
    successors.forEach((id, successor) -> {
      known.replaceOld(id, successor);
      KnownImport undone = known.withId(id);
      if (undone != null && successor.startsWith(UNDO_CONTENT)) {
        known.addOld(KnownImport.old(successor, undone.kind(), Description.UNDO, 0));
      }
    });
  }
}
