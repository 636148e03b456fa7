package muster.depot.phone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.proof.merge.FormLine;
import org.jspecify.annotations.Nullable;

/** The files of a unit's notes: one for each submission, and one that leads to it for each edit. */
record SubmissionNotes(PhoneLog log, Path folder) {
  private static final String NOTE = ".json";
  private static final String EDIT = ".edit.json";

  private record Edit(String submission) {}

  static Path folderOf(Path unit) {
    return unit.resolve(Gateway.FOLDER, "notes");
  }

  /** That of each submission. */
  static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
      return all.filter(file -> file.toString().endsWith(NOTE) && !file.toString().endsWith(EDIT))
          .toList();
    }
  }

  /** The note that has, or once had, the version with this id. */
  @Nullable SubmissionNote ofVersion(String id) throws IOException {
    String key = FormLine.keyOf(id);
    Edit edit = read(fileOf(folder, key, EDIT), Edit.class);
    return withKey(edit == null ? key : edit.submission);
  }

  /** It ends before the first step that the log has lost, and is null if that leaves nothing. */
  @Nullable SubmissionNote withKey(String key) throws IOException {
    SubmissionNote note = read(fileOf(folder, key, NOTE), SubmissionNote.class);
    if (note == null) {
      return null;
    }
    int sound = note.steps().size();
    for (int i = sound - 1; i >= 0; i--) {
      List<NotedRecord> records = note.steps().get(i).records();
      if (!records.isEmpty()) {
        if (!log.place(records.getLast().end()).isLost()) {
          break;
        }
        sound = i;
      }
    }
    return sound == 0 ? null : note.with(note.steps().subList(0, sound));
  }

  StrayRecords strays() {
    return StrayRecords.beside(folder);
  }

  /** Stores a note, to which that version then leads. */
  void write(SubmissionNote note, String version) throws IOException {
    write(folder, note, version);
  }

  static void write(Path folder, SubmissionNote note, String version) throws IOException {
    String key = FormLine.keyOf(version);
    if (!key.equals(note.key())) {
      PrivateJson.replace(fileOf(folder, key, EDIT), new Edit(note.key()));
    }
    PrivateJson.replace(fileOf(folder, note.key(), NOTE), note);
  }

  static <T> @Nullable T read(Path file, Class<T> type) throws IOException {
    try {
      return ApiJson.MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static Path fileOf(Path folder, String key, String ending) {
    return folder.resolve(key.substring(0, 2), key + ending);
  }
}
