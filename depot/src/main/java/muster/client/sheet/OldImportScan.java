package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import muster.api.ApiJson;
import muster.client.unit.UnitFolder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;

/** Finds in a log the imports of releases 0.1 to 0.3, which are in version 1 records. */
final class OldImportScan {
  /** Starts the blob of a record that takes a row back. The id of what replaces it follows. */
  private static final String SUCCESSOR = "for import ";

  /** Starts the id of every undo. */
  private static final String UNDO_CONTENT = Fingerprint.NONE.content();

  private record Seen(String kind, Description about, long end) {}

  private final UnitFolder unit;
  private final Map<String, Seen> seen = new LinkedHashMap<>();
  private final Map<String, String> successors = new LinkedHashMap<>();

  OldImportScan(UnitFolder unit) {
    this.unit = unit;
  }

  /** What those releases noted of an import, which is nothing if that is absent or damaged. */
  static JsonNode noteOf(UnitFolder unit, String id) {
    try {
      return ApiJson.MAPPER.readTree(
          unit.path().resolve(ImportNotes.FOLDER, id + ".json").toFile());
    } catch (IOException _) {
      return ApiJson.MAPPER.missingNode();
    }
  }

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
    String content = was == null ? contentOf(id) : was.content();
    Description about = Description.ofOld(record.op(), content, first, last, rows);
    seen.put(id, new Seen(record.kind(), about, end));
  }

  /** Adds those whose records it has been given. */
  void addTo(KnownImports known) {
    seen.forEach((id, one) -> known.addOld(id, one.kind, one.about, one.end));
    successors.forEach((id, successor) -> {
      known.replaceOld(id, successor);
      KnownImport undone = known.withId(id);
      if (undone != null && successor.startsWith(UNDO_CONTENT)) {
        known.addOld(successor, undone.kind(), Description.UNDO, 0);
      }
    });
  }

  /** The id that 0.1 gave a correction does not start with its content. */
  private String contentOf(String id) {
    String noted = noteOf(unit, id).path("content").asText();
    return noted.matches("[0-9a-f]{64}")
        ? new Fingerprint(Hash.ZERO, Hash.fromHex(noted)).content()
        : id.substring(0, UNDO_CONTENT.length());
  }
}
