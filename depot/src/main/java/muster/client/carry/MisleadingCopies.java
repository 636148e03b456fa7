package muster.client.carry;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.outbox.CarriedLog.Original;
import muster.client.outbox.Outbox;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records whose copies would mislead at the end of a saved log. Only a branch's last
 * version of a sheet or report of a key is a candidate, so such a copy would win with no doubt.
 */
final class MisleadingCopies {
  /** What is kept of the saved log's last record of a series. */
  private record Last(RecordId id, long timeMillis, @Nullable SheetVersion sheet) {}

  private final Outbox old;
  private final boolean forked;

  /** The identities of the originals that would each be the last word on a series. */
  private final Map<Series, Set<RecordId>> lastWords = new HashMap<>();

  private final WholeVersions sheets = new WholeVersions();

  /** The saved log's last words on those series, if the old log does not have them. */
  private final Map<Series, Last> unseen = new HashMap<>();

  /** The old log has {@code forked} if the saved log is not a part of it. */
  MisleadingCopies(Outbox old, boolean forked) {
    this.old = old;
    this.forked = forked;
  }

  /** Takes each record that is to be copied. */
  void survey(Original original) {
    FieldRecord record = original.record();
    sheets.survey(original);
    if (isLastWord(record)) {
      lastWords.computeIfAbsent(Series.of(record), _ -> new HashSet<>()).add(original.identity());
    }
  }

  /** Reads the saved log, if the survey found anything that could mislead. */
  void compareWith(Rewriter.SavedLog saved) throws IOException {
    if (lastWords.isEmpty()) {
      return;
    }
    saved.visit((record, id) -> {
      Original held = new Original(id, record);
      sheets.noteRow(held);
      Set<RecordId> own = isLastWord(record) ? lastWords.get(Series.of(record)) : null;
      if (own != null && !own.contains(held.identity())) {
        unseen.put(Series.of(record), new Last(id, record.timeMillis(), record.details().sheet()));
      }
    });
    for (Iterator<Last> each = unseen.values().iterator(); each.hasNext(); ) {
      RecordId id = each.next().id;
      if (!old.place(new Entry(id.unit(), id.position() + 1, id.root())).isLost()) {
        each.remove();
      }
    }
  }

  /** Those that may be copied. The notes are told of the others. */
  Stream<Original> spared(Stream<Original> originals, Consumer<String> notes) {
    sheets.forget(sheet -> objectionTo(sheet.record()) != null);
    return sheets.wholeOnly(originals.filter(original -> spares(original, notes)), notes);
  }

  private boolean spares(Original original, Consumer<String> notes) {
    FieldRecord record = original.record();
    String objection = isLastWord(record) ? objectionTo(record) : null;
    if (objection != null) {
      notes.accept(original.notCarried(objection));
    }
    return objection == null;
  }

  private @Nullable String objectionTo(FieldRecord record) {
    Last other = unseen.get(Series.of(record));
    SheetVersion sheet = record.details().sheet();
    if (sheet == null) {
      return other != null && other.timeMillis > record.timeMillis()
          ? "another copy of this unit has reported on that key later. Report it again if it still holds."
          : null;
    }
    if (other != null
        && other.sheet != null
        && (other.timeMillis >= record.timeMillis()
            || !sheet.follows().contains(other.sheet.version()))) {
      return "another copy of this unit has imported a version of that sheet. If this one is newer, import it again with --hub.";
    }
    return null;
  }

  /** A phone's reports are ordered by its own clock, and a row counts only through its sheet. */
  private boolean isLastWord(FieldRecord record) {
    return record.op() == Op.SHEET
        || (forked
            && record.op() == Op.SET
            && record.details().device() == null
            && record.details().row() == null);
  }
}
