package muster.depot.phone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import muster.client.unit.UnitFolder;
import muster.depot.phone.StrayRecords.Stray;
import muster.proof.log.Op;
import org.apache.commons.io.function.IOConsumer;

/** Tells a unit's successor which records a phone's edit must replace beside its own. */
public final class InheritedForms {
  private InheritedForms() {}

  /** For use after a carry. A note that fails is named, and stops no other. */
  public static void pass(UnitFolder old, UnitFolder successor, Consumer<String> warnings)
      throws IOException {
    pass(
        old.path(),
        successor.path(),
        note -> new CarriedKeys(successor).inherit(old, note),
        warnings);
  }

  static void pass(
      Path old, Path successor, IOConsumer<SubmissionNote> passKeys, Consumer<String> warnings)
      throws IOException {
    StrayRecords inherited = StrayRecords.beside(SubmissionNotes.folderOf(successor));
    OldNotes.convert(old);
    Path notes = SubmissionNotes.folderOf(old);
    for (Path file : SubmissionNotes.filesIn(notes)) {
      try {
        SubmissionNote note = SubmissionNotes.read(file, SubmissionNote.class);
        if (note != null) {
          inherited.add(note.key(), recordsOf(note, StrayRecords.beside(notes)));
          passKeys.accept(note);
        }
      } catch (IOException e) {
        warnings.accept(
            "warning: An edit of the form in %s will be in doubt. %s"
                .formatted(file, e.getMessage()));
      }
    }
  }

  private static List<Stray> recordsOf(SubmissionNote note, StrayRecords strays)
      throws IOException {
    List<Stray> all = new ArrayList<>(strays.of(note.key()));
    note.steps()
        .forEach(step -> step.records().forEach(each -> all.add(Stray.of(step.number(), each))));
    // To supersede another unit's report settles it, which would bury the phone's earlier ones.
    all.removeIf(stray -> stray.target().op() == Op.SET);
    return all;
  }
}
