package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.client.read.ApiJson;
import muster.client.unit.Unit;
import muster.hub.api.PrivateJson;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** A unit's notes of submissions, by id, by version and by the keys that they set. */
record SubmissionNotes(Unit unit, Path folder) {
  private static final int REPORTERS_OF_A_KEY = 32;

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

  /** The newest report that sets a key and has not been edited away, from any other submission. */
  SubmissionNote.@Nullable Written newestOther(FormRules.Target key, SubmissionNote.Original own)
      throws IOException {
    for (Reporter reporter : reporters(key)) {
      List<SubmissionNote> versions =
          reporter.original.equals(own) ? List.of() : versions(reporter.original);
      for (SubmissionNote.Written record :
          versions.isEmpty()
              ? List.<SubmissionNote.Written>of()
              : versions.getLast().ownRecords().reversed()) {
        if (record.target().equals(key) && record.timeMillis() == reporter.timeMillis) {
          return record;
        }
      }
    }
    return null;
  }

  /** The disputes of a key that other submissions raised and have not edited away. */
  List<SubmissionNote.Written> otherDisputes(FormRules.Target key, SubmissionNote.Original own)
      throws IOException {
    List<SubmissionNote.Written> disputes = new ArrayList<>();
    for (Reporter reporter : reporters(key)) {
      List<SubmissionNote> versions = versions(reporter.original);
      if (!reporter.original.equals(own) && !versions.isEmpty()) {
        versions.getLast().ownRecords().stream()
            .filter(record -> record.isDispute() && record.target().equals(key))
            .forEach(disputes::add);
      }
    }
    return disputes;
  }

  /** What an edit of this version must supersede: its records, and restatements of them. */
  List<SubmissionNote.Written> standingFor(SubmissionNote note) throws IOException {
    Set<SubmissionNote.Written> all = new LinkedHashSet<>(note.ownRecords());
    for (SubmissionNote.Written own : note.ownRecords()) {
      for (Reporter reporter : reporters(own.target())) {
        versions(reporter.original).stream()
            .flatMap(version -> version.records().stream())
            .filter(record -> record.isOf(note.original()) && record.target().equals(own.target()))
            .forEach(all::add);
      }
    }
    return List.copyOf(all);
  }

  /**
   * Takes the ids of an append. The note is on disk before the append is whole, so no crash leaves
   * records with no note.
   */
  Consumer<RecordId> writer(
      SubmissionNote note, List<SubmissionNote> earlier, List<FieldRecord> records) {
    return id -> {
      note.records().add(SubmissionNote.Written.of(records.get(note.records().size()), id));
      if (note.records().size() == records.size()) {
        try {
          write(note, earlier);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  /** A submission that may have set a key at that time. Only its notes can say that it did. */
  private record Reporter(SubmissionNote.Original original, long timeMillis) {}

  private void write(SubmissionNote note, List<SubmissionNote> earlier) throws IOException {
    for (SubmissionNote.Written record : note.ownRecords()) {
      if (record.op() == Op.SET && !record.isDispute()) {
        PrivateJson.replace(
            fileOf(record.target()),
            Stream.concat(
                    Stream.of(new Reporter(note.original(), record.timeMillis())),
                    reporters(record.target()).stream())
                .distinct()
                .sorted(Comparator.comparingLong(Reporter::timeMillis).reversed())
                .limit(REPORTERS_OF_A_KEY)
                .toList());
      }
    }
    if (!earlier.isEmpty()) {
      PrivateJson.replace(fileOf("version" + earlier.size(), note.original().id()), note);
    }
    if (earlier.stream().noneMatch(version -> version.id().equals(note.id()))) {
      PrivateJson.replace(fileOf("id", note.id()), note);
    }
  }

  private List<Reporter> reporters(FormRules.Target key) throws IOException {
    return Files.exists(fileOf(key))
        ? List.of(ApiJson.MAPPER.readValue(fileOf(key).toFile(), Reporter[].class))
        : List.of();
  }

  private @Nullable SubmissionNote read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    SubmissionNote note = ApiJson.MAPPER.readValue(file.toFile(), SubmissionNote.class);
    return unit.place(note.end()).isLost() ? null : note;
  }

  private Path fileOf(FormRules.Target key) {
    return fileOf(key.op().text(), key.kind().length() + ":" + key.kind() + key.key());
  }

  private Path fileOf(String index, String name) {
    String hash = Hash.of(name.getBytes(UTF_8)).hex();
    return folder.resolve(hash.substring(0, 2), hash + "." + index + ".json");
  }
}
