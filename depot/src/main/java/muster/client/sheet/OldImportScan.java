package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import muster.api.ApiJson;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/** Finds the imports in version 1 records: in a log, and in the notes that 0.1 to 0.3 kept. */
final class OldImportScan {
  /** Starts the blob of a record that takes a row back. The id of what replaces it follows. */
  private static final String SUCCESSOR = "for import ";

  /** Starts the id of every undo. */
  private static final String UNDO_CONTENT = Fingerprint.NONE.content();

  /** The fields of {@code imports/ID.json} that still matter. Some came after 0.1. */
  private record OldNote(
      String file,
      String kind,
      Op op,
      boolean timed,
      @Nullable String content,
      @Nullable String cells,
      @Nullable List<Long> someRows,
      long fileMillis,
      long rows,
      long to,
      @Nullable String replacedBy) {
    /** A note that was made from the log has no cells, and only a remark for its file. */
    boolean hasFile() {
      return cells != null && !cells.isEmpty();
    }
  }

  /** An import so far, with the position after its last record. */
  private record Seen(FieldRecord first, LongSummaryStatistics times, long rows, long end) {}

  private final Path folder;
  private final Map<String, Seen> seen = new LinkedHashMap<>();
  private final Map<String, String> successors = new LinkedHashMap<>();

  OldImportScan(Path unitFolder) {
    folder = unitFolder.resolve(ImportNotes.FOLDER);
  }

  /** Takes any record, with the position after it if it is in this unit's log. */
  void add(FieldRecord record, long end) {
    OldRowId id = OldRowId.of(record);
    if (id != null && id.undoes()) {
      String blob = new String(record.blob(), UTF_8);
      successors.put(
          id.importId(), blob.startsWith(SUCCESSOR) ? blob.substring(SUCCESSOR.length()) : "");
    } else if (id != null) {
      Seen was =
          seen.getOrDefault(id.importId(), new Seen(record, new LongSummaryStatistics(), 0, 0));
      was.times.accept(record.timeMillis());
      seen.put(
          id.importId(), new Seen(was.first, was.times, Math.max(was.rows, id.index() + 1), end));
    }
  }

  /** Adds the imports that have notes, and whose records lie before those that are kept. */
  void addTrimmed(KnownImports known, long keptFrom) throws IOException {
    if (keptFrom == 0 || !Files.isDirectory(folder)) {
      return;
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.json")) {
      for (Path file : files) {
        String id = file.getFileName().toString().replace(".json", "");
        OldNote note = noteOf(id);
        if (note != null && note.to > 0 && note.to <= keptFrom) {
          known.addOld(id, note.kind, described(id, note, copiedTimes(id)), note.to);
          if (note.replacedBy != null) {
            known.replaceOld(id, note.replacedBy);
          }
        }
      }
    }
  }

  /** Adds those whose records it has been given. */
  void addSeen(KnownImports known) throws IOException {
    for (Map.Entry<String, Seen> entry : seen.entrySet()) {
      String id = entry.getKey();
      Seen rows = entry.getValue();
      OldNote note = noteOf(id);
      if (note == null || !note.hasFile()) {
        // The log does not show whether rows that all have one time took it from a column.
        boolean timed = rows.times.getMin() != rows.times.getMax();
        Op op = rows.first.op();
        note =
            new OldNote("", rows.first.kind(), op, timed, null, null, null, 0, rows.rows, 0, null);
      }
      known.addOld(id, note.kind, described(id, note, rows.times), rows.end);
    }
    for (Map.Entry<String, String> entry : successors.entrySet()) {
      OldNote note = noteOf(entry.getKey());
      String successor =
          entry.getValue().isEmpty() && note != null && note.replacedBy != null
              ? note.replacedBy
              : entry.getValue();
      known.replaceOld(entry.getKey(), successor);
      KnownImport undone = known.withId(entry.getKey());
      if (undone != null && successor.startsWith(UNDO_CONTENT)) {
        known.addOld(successor, undone.kind(), Description.UNDO, 0);
      }
    }
  }

  private Description described(String id, OldNote note, LongSummaryStatistics times)
      throws IOException {
    Path copy = folder.resolve(id + ".records");
    boolean hasFile = note.hasFile();
    // 0.1 did not note its file's time, which was no later than that of the copy.
    long savedMillis =
        note.fileMillis == 0 && note.to > 0 && Files.exists(copy)
            ? Files.getLastModifiedTime(copy).toMillis()
            : note.fileMillis;
    boolean hasTimes = times.getCount() > 0;
    return new Description(
        note.rows == 0 ? null : note.op,
        hasFile ? TableFile.nameOf(note.file) : "",
        hasFile ? Description.digestOf(note.file) : "",
        savedMillis,
        // The id that 0.1 gave a replacement does not start with its content.
        hasFile && note.content != null
            ? new Fingerprint(Hash.ZERO, Hash.fromHex(note.content)).content()
            : id.substring(0, Math.min(id.length(), UNDO_CONTENT.length())),
        hasFile ? Hash.fromHex(Objects.requireNonNull(note.cells)).w0() : 0,
        Objects.requireNonNullElse(note.someRows, List.of()),
        note.timed && hasTimes,
        false,
        hasTimes ? times.getMin() : 0,
        hasTimes ? times.getMax() : 0,
        note.rows,
        note.rows,
        "",
        null,
        null,
        null,
        null);
  }

  private @Nullable OldNote noteOf(String id) {
    try {
      return ApiJson.MAPPER.readValue(folder.resolve(id + ".json").toFile(), OldNote.class);
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * The times in {@code imports/ID.records}, which has each row after its length. None if it is
   * damaged.
   */
  private LongSummaryStatistics copiedTimes(String id) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    try (var in =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(folder.resolve(id + ".records"))))) {
      while (in.available() > 0) {
        times.accept(FieldRecord.fromBytes(in.readNBytes(in.readInt())).timeMillis());
      }
      return times;
    } catch (IOException | IllegalArgumentException _) {
      return new LongSummaryStatistics();
    }
  }
}
