package muster.depot.phone;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import muster.api.PrivateJson;
import muster.depot.phone.SubmissionNote.Original;
import muster.depot.phone.SubmissionNote.Step;
import muster.proof.codec.MalformedException;
import muster.proof.log.Device;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Brings all that the gateway remembers up to the end of its unit's log: submissions, phones'
 * numbers and revocations. It makes no difference whether a record was written just now, before a
 * crash, or after the backup from which the unit was restored.
 */
final class LogFollower {
  private final PhoneLog log;
  private final SubmissionNotes notes;
  private final DeviceNumbers numbers;
  private final Devices devices;
  private final ForkFollower forks;
  private final InstantSource clock;

  /** A backup copies it before the folders beside it, so it is never ahead of the notes. */
  private final Path watermark;

  private final Lock lock = new ReentrantLock();
  private final List<NotedRecord> run = new ArrayList<>();
  private @Nullable PhoneRequestId runId;
  private boolean runIsAhead;
  private @Nullable RecordId seen;
  private @Nullable RecordId noted;
  private volatile @Nullable IOException lastFailure;

  LogFollower(
      PhoneLog log,
      SubmissionNotes notes,
      DeviceNumbers numbers,
      Devices devices,
      InstantSource clock)
      throws IOException {
    this.log = log;
    this.notes = notes;
    this.numbers = numbers;
    this.devices = devices;
    this.clock = clock;
    forks = new ForkFollower(log, notes, devices);
    watermark = notes.folder().resolveSibling("watermark.json");
    try {
      String stored = SubmissionNotes.read(watermark, String.class);
      noted = stored == null ? null : RecordId.parse(stored);
    } catch (JacksonException | MalformedException damaged) {
      // Reading the whole log again does no harm.
    }
  }

  /** If this throws, the notes are behind the log and must not answer. */
  void catchUp() throws IOException {
    IOException failedBefore = lastFailure;
    lock.lock();
    try {
      IOException failed = lastFailure;
      if (failed != null && !failed.equals(failedBefore)) {
        // Those that waited for a failed try share it, or each would wait for a hub in turn.
        throw new IOException(failed.getMessage(), failed);
      }
      follow();
    } finally {
      lock.unlock();
    }
  }

  private void follow() throws IOException {
    run.clear();
    runId = null;
    runIsAhead = false;
    seen = noted;
    try {
      log.requireRestoreDone();
      if (seen != null
          && log.place(new Entry(seen.unit(), seen.position() + 1, seen.root())).isLost()) {
        seen = null;
      }
      log.follow(seen == null ? 0 : seen.position() + 1, this::take);
      forks.catchUp();
      lastFailure = null;
    } catch (IOException e) {
      lastFailure = e;
      throw e;
    } finally {
      noteRun();
      if (seen != null && !seen.equals(noted)) {
        noted = seen;
        PrivateJson.replace(watermark, seen.text());
      }
    }
  }

  private void take(FieldRecord record, RecordId id) throws IOException {
    devices.follow(record);
    PhoneRequestId request = PhoneRequestId.parse(record.requestId());
    if (request != null && !record.details().name().isEmpty()) {
      if (runId != null
          && (!runId.version().equals(request.version())
              || runId.missingFiles() != request.missingFiles())) {
        noteRun();
      }
      Device device = record.details().device();
      if (device != null) {
        runIsAhead = numbers.follow(request.phone(), device.number());
      }
      runId = request;
      run.add(NotedRecord.of(record, id));
    }
    seen = id;
  }

  /** Notes the records that one sending of a version wrote in a row. */
  private void noteRun() throws IOException {
    PhoneRequestId request = runId;
    if (request == null) {
      return;
    }
    SubmissionNote note =
        request.number() == 0
            ? notes.ofVersion(request.version())
            : notes.withKey(request.submission());
    if (note == null) {
      note = new SubmissionNote(request.submission(), originalOf(request), List.of());
    }
    Map<String, NotedRecord> fresh = new LinkedHashMap<>();
    run.forEach(record -> fresh.putIfAbsent(record.requestId(), record));
    note = note.with(note.steps().stream().map(step -> takeKnown(step, fresh)).toList());
    if (!fresh.isEmpty()) {
      Step known = note.lastStepOf(request.version());
      int number = known == null ? request.number() : known.number();
      List<NotedRecord> records = List.copyOf(fresh.values());
      // A copy may be of only some of the version's records.
      String rules = records.getFirst().origin() == null ? request.rules() : null;
      note =
          note.plus(
              note.nextStep(request.version(), number, request.missingFiles(), rules, records));
    }
    noteStrays(note, request);
    notes.write(note, request.version());
    run.clear();
    runId = null;
    runIsAhead = false;
  }

  private void noteStrays(SubmissionNote note, PhoneRequestId request) throws IOException {
    Set<NotedRecord> inNote = Set.copyOf(note.writtenBy(0, note.newest()));
    Step step = note.lastStepOf(request.version());
    for (NotedRecord record : run) {
      if (!inNote.contains(record)) {
        int number = step == null ? request.number() : step.number();
        notes.strays().add(note.key(), List.of(StrayRecords.Stray.of(number, record)));
      }
    }
  }

  /** Takes out a step's own records, which the log tells best, and their repeats. */
  private static Step takeKnown(Step step, Map<String, NotedRecord> fresh) {
    List<NotedRecord> records = new ArrayList<>();
    for (NotedRecord known : step.records()) {
      NotedRecord again = fresh.remove(known.requestId());
      records.add(again != null && again.id().equals(known.id()) ? again : known);
    }
    return new Step(step.version(), step.number(), step.missingFiles(), step.rules(), records);
  }

  /** One that gives each of the run's facts the time that its record has. */
  private Original originalOf(PhoneRequestId request) {
    long clockMillis = run.stream().mapToLong(NotedRecord::timeMillis).max().orElseThrow();
    long timeMillis =
        run.stream()
            .filter(record -> record.target().op() != Op.SET)
            .mapToLong(NotedRecord::timeMillis)
            .max()
            .orElse(Math.min(clockMillis, clock.millis()));
    return new Original(request.version(), timeMillis, clockMillis, runIsAhead);
  }
}
