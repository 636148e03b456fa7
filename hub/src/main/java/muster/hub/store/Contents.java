package muster.hub.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.protocol.replica.LogTable;
import org.jspecify.annotations.Nullable;

/** What the writes up to some mark add up to. One thread changes it, and any may read. */
final class Contents {
  /** Any odd number would do; a large one spreads nearby addresses apart. */
  private static final long DOUBT_MIXER = 0x9e3779b97f4a7c15L;

  private final LogTable<List<StoredBranch>> logs = new LogTable<>();
  private final Map<String, Bytes> notes = new TreeMap<>();
  private long notesBytes;
  private long doubt;
  private long clearedDoubt;

  List<Long> units() {
    List<Long> units = new ArrayList<>();
    logs.forEach((unit, log) -> {
      if (!log.isEmpty()) {
        units.add(unit);
      }
    });
    return units.stream().sorted().toList();
  }

  List<StoredBranch> log(long unit) {
    List<StoredBranch> log = logs.get(unit);
    return log == null ? List.of() : log;
  }

  void setLog(long unit, List<StoredBranch> log) {
    logs.put(unit, log);
  }

  synchronized Map<String, Bytes> notes() {
    return Collections.unmodifiableMap(new TreeMap<>(notes));
  }

  /** The size that the notes' values would have after this one. */
  synchronized long notesBytesWith(Write.Note note) {
    return notesBytes - length(notes.get(note.name())) + length(note.value());
  }

  synchronized void setNote(Write.Note note) {
    notesBytes = notesBytesWith(note);
    Bytes value = note.value();
    if (value == null) {
      notes.remove(note.name());
    } else {
      notes.put(note.name(), value);
    }
  }

  /**
   * A digest of all that replay has had to skip. A flag would not do: a later rebuild that meets
   * new damage would have it cleared by a write that was made for older damage.
   */
  synchronized long doubt() {
    return doubt;
  }

  synchronized void addDoubt(long fromAddress, long toAddress) {
    doubt = ((doubt + fromAddress + 1) * DOUBT_MIXER + toAddress) * DOUBT_MIXER;
  }

  synchronized void clearDoubt(Write.ClearDoubt write) {
    clearedDoubt = write.doubt();
  }

  synchronized boolean unsure() {
    return doubt != clearedDoubt;
  }

  synchronized Contents copy() {
    Contents copy = new Contents();
    logs.forEach(copy.logs::put);
    copy.notes.putAll(notes);
    copy.notesBytes = notesBytes;
    copy.doubt = doubt;
    copy.clearedDoubt = clearedDoubt;
    return copy;
  }

  synchronized void write(Encoder out) {
    List<Long> units = units();
    out.i64(doubt).i64(clearedDoubt).varint(units.size());
    for (long unit : units) {
      out.i64(unit).list(log(unit), LogBranches::write);
    }
    out.varint(notes.size());
    notes.forEach((name, value) -> value.write(out.text(name)));
  }

  /** Fills empty contents with what {@link #write} wrote. */
  synchronized void load(Decoder in, LogBranches forest) {
    doubt = in.i64();
    clearedDoubt = in.i64();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      long unit = in.i64();
      setLog(unit, in.list(in.remaining(), branch -> forest.read(unit, branch)));
    }
    for (int left = in.count(in.remaining()); left > 0; left--) {
      setNote(
          new Write.Note(in.text(Write.MAX_NOTE_NAME_BYTES), Bytes.read(in, Write.MAX_NOTE_BYTES)));
    }
  }

  private static int length(@Nullable Bytes value) {
    return value == null ? 0 : value.length();
  }
}
