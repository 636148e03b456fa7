package muster.client.sheet;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import muster.client.table.SpoiltCells;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;

/**
 * Lists the keys or names that a spreadsheet may have made of others, such as 7 of 007. Stock or
 * reports would move to keys that nobody reads, and a load would count twice or two would be one.
 */
final class SpoiltKeys {
  /** A spreadsheet changes all such cells, so some are enough. */
  private static final int MAX_CELLS = 10_000;

  private static final String WAY_OUT =
      "Open the file as UTF-8 and with its keys and names as text, and enter those again.";

  /** The file's cells that a spreadsheet could have written, and that no record in sight has. */
  private final Set<String> suspects = new TreeSet<>();

  /** For each of their forms, a cell of some record's key that could have been turned into it. */
  private final Map<String, String> sources = new HashMap<>();

  private final Set<String> forms = new HashSet<>();

  /** Merging sees to names that have only lost their first zeros. */
  private final boolean ofNames;

  SpoiltKeys(boolean ofNames) {
    this.ofNames = ofNames;
  }

  /** Takes each key, or each name, of the file. */
  void add(String key) {
    cellsOf(key)
        .filter(cell -> suspects.size() < MAX_CELLS && SpoiltCells.mayBeSpoilt(cell, !ofNames))
        .forEach(suspects::add);
  }

  /** Compares the file's keys with all that the unit has written to its kind, and a hub has. */
  void list(ImportJob job) throws IOException {
    String kind = job.request.kind;
    suspects.forEach(cell -> forms.add(SpoiltCells.formOf(cell)));
    if (!suspects.isEmpty()) {
      job.own.visitKept((record, _) -> {
        if (record.kind().equals(kind) && record.op() != Op.SHEET) {
          offer(record);
        }
      });
    }
    if (!suspects.isEmpty() && job.hub != null) {
      job.hub.visitHistory(Keys.all(kind), report -> offer(report.toRecord()));
    }
    for (String cell : suspects) {
      String source = sources.get(SpoiltCells.formOf(cell));
      if (source != null || SpoiltCells.looksSpoilt(cell)) {
        job.changes.add(
            "It has \"%s\" in a %s for the first time. A spreadsheet may have made that of %s."
                .formatted(
                    cell,
                    ofNames ? "name" : "key",
                    source == null ? "another" : "\"" + source + "\""),
            WAY_OUT);
      }
    }
  }

  private void offer(FieldRecord record) {
    for (String cell : cellsOf(ofNames ? record.details().name() : record.key()).toList()) {
      suspects.remove(cell);
      SpoiltCells.spoiltFormsOf(cell).stream()
          .filter(forms::contains)
          .forEach(form -> sources.putIfAbsent(form, cell));
    }
  }

  /** A key is one cell, or several with slashes between them. */
  private static Stream<String> cellsOf(String key) {
    return key.contains("/")
        ? Stream.concat(Stream.of(key), Stream.of(key.split("/"))).filter(cell -> !cell.isEmpty())
        : Stream.of(key);
  }
}
