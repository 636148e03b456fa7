package muster.depot.phone;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.depot.phone.SubmissionNote.Original;
import muster.depot.phone.SubmissionNote.Step;
import muster.proof.log.Op;
import muster.proof.merge.FormLine;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Converts the notes of release 0.4.0, and deletes them, since they have hashes of hidden files.
 */
final class OldNotes {
  private static final String FIRST = ".id.json";

  private record Version(
      String id,
      Times original,
      Map<String, String> files,
      List<Written> replaced,
      List<Written> records) {}

  private record Times(String id, long timeMillis, long clockMillis) {}

  /** Only a plain {@code set} with no files has its value. A hidden one has "?", and others "". */
  private record Written(
      String kind,
      String key,
      Op op,
      String name,
      long timeMillis,
      String value,
      String requestId,
      String id) {}

  private OldNotes() {}

  static void convert(Path unit) throws IOException {
    Path folder = unit.resolve(Gateway.FOLDER, "submissions");
    Path notes = SubmissionNotes.folderOf(unit);
    if (Files.notExists(folder)) {
      return;
    }
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(FIRST)).toList()) {
        Version first = read(file);
        if (first != null && first.id.equals(first.original.id)) {
          convert(file, first, notes);
          // Its edits go later, so a conversion that is cut short never sees only some of them.
          Files.delete(file);
        }
      }
    }
    PathUtils.deleteDirectory(folder);
  }

  private static void convert(Path file, Version first, Path notes) throws IOException {
    Original original =
        Original.of(first.id, first.original.clockMillis, first.original.timeMillis);
    SubmissionNote note = new SubmissionNote(FormLine.keyOf(first.id), original, List.of());
    String name = file.getFileName().toString();
    for (Version next = first; next != null; ) {
      Step known = note.lastStepOf(next.id);
      note = note.plus(stepOf(next, known == null ? note.newest() + 1 : known.number()));
      SubmissionNotes.write(notes, note, next.id);
      String ending = ".version" + note.steps().size() + ".json";
      next = read(file.resolveSibling(name.replace(FIRST, ending)));
    }
  }

  private static Step stepOf(Version version, int number) {
    List<NotedRecord> records = new ArrayList<>();
    for (Written old : version.records) {
      records.add(
          new NotedRecord(
              new FormRules.Target(old.kind, old.key, old.op),
              old.name,
              old.timeMillis,
              old.requestId,
              old.id,
              null,
              records.isEmpty() ? version.replaced.stream().map(Written::id).toList() : List.of(),
              old.value.isEmpty() || old.value.equals("?") ? null : NotedRecord.hashOf(old.value),
              old.value.isEmpty() ? version.files.size() : 0,
              null,
              true));
    }
    PhoneRequestId request = PhoneRequestId.parse(version.records.getFirst().requestId);
    return new Step(
        version.id, number, request == null ? 0 : request.missingFiles(), null, records);
  }

  private static @Nullable Version read(Path file) throws IOException {
    try {
      return SubmissionNotes.read(file, Version.class);
    } catch (JacksonException damaged) {
      // Its records are noted from the log, as far as the outbox keeps them.
      return null;
    }
  }
}
