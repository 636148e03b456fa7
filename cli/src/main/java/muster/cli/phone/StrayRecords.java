package muster.cli.phone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.hub.api.PrivateJson;
import muster.proof.log.Op;

/**
 * The records that stand beside those in a submission's note, since the unit took its form twice:
 * before and after a restore. An edit that left them alone would not count.
 */
record StrayRecords(Path folder) {
  /** {@code number} says how many edits led to its version. */
  record Stray(FormRules.Target target, String name, int number, String id) {
    /** One form's reports on a key change together, whatever their names. */
    boolean standsBeside(NotedRecord noted) {
      return target.equals(noted.target()) && (target.op() == Op.SET || name.equals(noted.name()));
    }
  }

  List<Stray> of(String submission) throws IOException {
    Stray[] stored = SubmissionNotes.read(fileOf(submission), Stray[].class);
    return stored == null ? List.of() : List.of(stored);
  }

  void add(String submission, int number, NotedRecord record) throws IOException {
    Set<Stray> all = new LinkedHashSet<>(of(submission));
    all.add(new Stray(record.target(), record.name(), number, record.id()));
    PrivateJson.replace(fileOf(submission), all);
  }

  private Path fileOf(String submission) {
    return folder.resolve(submission + ".json");
  }
}
