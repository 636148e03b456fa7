package muster.depot.phone;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import muster.client.attach.AttachmentFolder;
import muster.depot.phone.SubmissionNote.Step;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.merge.FormLine;

/** Writes what is new in a filled form, however often and in whatever order its versions come. */
final class SubmissionWriter {
  /**
   * All that a version rests on, by position in the unit's log.
   *
   * @param records must be saved, and count
   * @param fileHolders those of them whose files must be saved too
   * @param missingFiles how many of its files have never come, or are lost
   */
  record Queued(List<Long> records, List<Long> fileHolders, int missingFiles) {}

  private final PhoneLog log;
  private final SubmissionNotes notes;
  private final DeviceNumbers numbers;
  private final LogFollower follower;
  private final List<ReentrantLock> locks = Stream.generate(ReentrantLock::new).limit(256).toList();

  SubmissionWriter(
      PhoneLog log, SubmissionNotes notes, DeviceNumbers numbers, LogFollower follower) {
    this.log = log;
    this.notes = notes;
    this.numbers = numbers;
    this.follower = follower;
  }

  /**
   * Returns once its records are queued.
   *
   * @param files those that have come, by name
   * @param lost the positions of records whose files are neither at hubs nor at the unit
   * @param lastCheck may still refuse the records
   */
  Queued write(
      SentVersion.Form form,
      Map<String, ServedFile.Content> files,
      Set<Long> lost,
      Runnable lastCheck)
      throws IOException {
    Map<String, Attachment> described = new HashMap<>();
    Map<Attachment, ServedFile.Content> contents = new HashMap<>();
    for (Map.Entry<String, ServedFile.Content> file : files.entrySet()) {
      try (InputStream in = file.getValue().open()) {
        // The type follows from the name, so that every unit writes the same record.
        Attachment attachment = AttachmentFolder.describe(file.getKey(), in);
        described.put(file.getKey(), attachment);
        contents.put(attachment, file.getValue());
      }
    }
    follower.catchUp();
    Lock lock =
        locks.get(Math.floorMod(place(form, described).note().key().hashCode(), locks.size()));
    lock.lock();
    try {
      // The last holder of the lock may have failed between its append and its note.
      follower.catchUp();
      SentVersion sent = place(form, described);
      Revision revision = new Revision(sent, log, stillLost(sent, contents, lost));
      List<FieldRecord> records =
          SubmissionRecords.of(sent, revision, notes.strays().of(sent.note().key()), numbers, log);
      SubmissionNote note = sent.note();
      if (!records.isEmpty()) {
        log.append(records, contents, lastCheck);
        follower.catchUp();
        note = requireNonNull(notes.withKey(note.key())).with(note.original());
      }
      finishNote(note, sent, revision.missingFiles());
      return queued(note, sent, revision);
    } finally {
      lock.unlock();
    }
  }

  /** Finds the form's submission, and its place among the versions. */
  private SentVersion place(SentVersion.Form form, Map<String, Attachment> files)
      throws IOException {
    SubmissionNote note = notes.ofVersion(form.id());
    Step known = note == null ? null : note.lastStepOf(form.id());
    if (note != null && known != null) {
      return version(form, note, known.number(), files);
    }
    if (form.editOf().isEmpty()) {
      List<Step> edits = note == null ? List.of() : note.steps();
      return version(
          form, new SubmissionNote(FormLine.keyOf(form.id()), form.asOriginal(), edits), 0, files);
    }
    note = notes.ofVersion(form.editOf());
    Step edited = note == null ? null : note.lastStepOf(form.editOf());
    if (note == null || edited == null || !note.isWhole()) {
      throw new PhoneRefusal(
          409,
          "This edits a submission that this unit lacks. Send it to the unit that took that one, or send the earlier versions here first.");
    }
    // An edit that changed nothing is not in the log, so after a restore its place may be empty.
    int next = edited.number() + 1;
    return version(form, note, note.hasVersion(next) ? note.newest() + 1 : next, files);
  }

  private SentVersion version(
      SentVersion.Form form, SubmissionNote note, int number, Map<String, Attachment> files)
      throws IOException {
    int keptNumber =
        notes.strays().of(note.key()).stream()
            .filter(stray -> stray.isKeptByCutOff(log.roster()))
            .mapToInt(StrayRecords.Stray::number)
            .max()
            .orElse(-1);
    return new SentVersion(form, note, number, keptNumber, files);
  }

  /** Gives plain records their lost files back. A hidden one needs a new record. */
  private Set<Long> stillLost(
      SentVersion sent, Map<Attachment, ServedFile.Content> contents, Set<Long> lost)
      throws IOException {
    Set<Long> left = new HashSet<>(lost);
    Map<String, ServedFile.Content> byHash = new HashMap<>();
    contents.forEach((file, content) -> byHash.put(file.hash().hex(), content));
    for (NotedRecord old : sent.note().standing(sent.number())) {
      if (lost.contains(old.position()) && old.filesSha256() != null) {
        boolean isWhole = true;
        for (String hash : old.filesSha256()) {
          ServedFile.Content content = byHash.get(hash);
          isWhole &= content != null && log.attachAgain(old.position(), content);
        }
        if (isWhole) {
          left.remove(old.position());
        }
      }
    }
    return left;
  }

  /** Adds what the log does not show. */
  private void finishNote(SubmissionNote note, SentVersion sent, int missingFiles)
      throws IOException {
    String id = sent.form().id();
    Step step =
        sent.note().nextStep(id, sent.number(), missingFiles, sent.form().rules(), List.of());
    if (!step.equals(note.lastStepOf(id)) || (!note.isWhole() && note.plus(step).isWhole())) {
      notes.write(note.plus(step), id);
    }
  }

  /** A version does not rest on a record that only withdraws what does not count. */
  private boolean isPrecaution(NotedRecord record, List<NotedRecord> written) {
    return !record.statesFact()
        && record.files() == 0
        && written.stream()
            .filter(record::supersedes)
            .allMatch(old -> log.isDenied(old.position()));
  }

  private Queued queued(SubmissionNote note, SentVersion sent, Revision revision) {
    Set<NotedRecord> before = Set.copyOf(sent.note().writtenBy(0, sent.number()));
    List<NotedRecord> standing = note.standing(sent.number());
    List<NotedRecord> own = note.writtenBy(sent.number(), sent.number());
    List<NotedRecord> written = note.writtenBy(0, sent.number());
    return new Queued(
        standing.stream()
            .filter(
                record -> record.isMark() ? own.contains(record) : !isPrecaution(record, written))
            .map(NotedRecord::position)
            .toList(),
        standing.stream()
            .filter(record -> record.files() > 0)
            .filter(record -> !before.contains(record) || revision.fileHolders().contains(record))
            .map(NotedRecord::position)
            .toList(),
        revision.missingFiles());
  }
}
