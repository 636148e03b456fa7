package muster.depot.phone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.api.PrivateJson;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;

/**
 * The records that stand beside those in a submission's note, since its form was taken twice:
 * before and after a restore, or a move to a new key. An edit that left them alone would not count.
 */
record StrayRecords(Path folder) {
  /**
   * One of those records.
   *
   * @param number how many edits led to its version
   * @param isZero whether it states an amount of 0
   */
  record Stray(FormRules.Target target, String name, int number, String id, boolean isZero) {
    static Stray of(int number, NotedRecord record) {
      return new Stray(record.target(), record.name(), number, record.id(), record.statesZero());
    }

    /** Whether an earlier key wrote it, and it lies before that key's cut-off. */
    boolean isKeptByCutOff(Roster roster) {
      RecordId parsed = RecordId.parse(id);
      UnitInfo writer = roster.unit(parsed.unit());
      Entry cutOff = writer == null ? null : writer.cutOff();
      return cutOff != null && parsed.position() < cutOff.size();
    }

    /** One form's reports on a key change together, whatever their names. */
    boolean standsBeside(NotedRecord noted) {
      return target.equals(noted.target()) && (target.op() == Op.SET || name.equals(noted.name()));
    }
  }

  static StrayRecords beside(Path notes) {
    return new StrayRecords(notes.resolveSibling("strays"));
  }

  List<Stray> of(String submission) throws IOException {
    Stray[] stored = SubmissionNotes.read(fileOf(submission), Stray[].class);
    return stored == null ? List.of() : List.of(stored);
  }

  void add(String submission, List<Stray> more) throws IOException {
    Set<Stray> all = new LinkedHashSet<>(of(submission));
    if (all.addAll(more)) {
      PrivateJson.replace(fileOf(submission), all);
    }
  }

  private Path fileOf(String submission) {
    return folder.resolve(submission + ".json");
  }
}
