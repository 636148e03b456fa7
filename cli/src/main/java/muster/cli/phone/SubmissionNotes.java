package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.api.ApiJson;
import muster.client.unit.Unit;
import muster.hub.api.PrivateJson;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** A unit's notes of submissions, by id and by version. */
record SubmissionNotes(Unit unit, Path folder) {
  /** The first note of this id, or null if there is none or its records are gone from the log. */
  @Nullable SubmissionNote first(String id) throws IOException {
    return read(fileOf("id", id));
  }

  /** All versions of a submission, in the order in which they were written. */
  List<SubmissionNote> versions(SubmissionNote.Original original) throws IOException {
    List<SubmissionNote> versions = new ArrayList<>();
    for (SubmissionNote next = first(original.id());
        next != null;
        next = read(fileOf("version" + versions.size(), original.id()))) {
      versions.add(next);
    }
    return versions;
  }

  /**
   * Takes the ids of an append. The note is on disk before the append is whole, so no crash leaves
   * records with no note.
   */
  Consumer<RecordId> writer(
      SubmissionNote note,
      List<SubmissionNote> earlier,
      List<FieldRecord> records,
      Map<FormRules.Target, Long> tags) {
    return id -> {
      note.add(records.get(note.records().size()), id, tags);
      if (note.records().size() == records.size()) {
        try {
          write(note, earlier);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  void write(SubmissionNote note, List<SubmissionNote> earlier) throws IOException {
    if (!earlier.isEmpty()) {
      PrivateJson.replace(fileOf("version" + earlier.size(), note.original().id()), note);
    }
    if (earlier.stream().noneMatch(version -> version.id().equals(note.id()))) {
      PrivateJson.replace(fileOf("id", note.id()), note);
    }
  }

  private @Nullable SubmissionNote read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    SubmissionNote note = ApiJson.MAPPER.readValue(file.toFile(), SubmissionNote.class);
    return unit.place(note.end()).isLost() ? null : note;
  }

  private Path fileOf(String index, String name) {
    String hash = Hash.of(name.getBytes(UTF_8)).hex();
    return folder.resolve(hash.substring(0, 2), hash + "." + index + ".json");
  }
}
