package muster.cli.phone;

import static muster.proof.codec.MalformedException.require;

import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.api.Words;
import muster.api.secret.Encrypter;
import muster.client.attach.AttachmentFolder;
import muster.client.input.RecordVersions;
import muster.client.input.ScratchFiles;
import muster.client.outbox.Lineage;
import muster.client.unit.Unit;
import muster.client.unit.UnitStatus;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * Writes each submission once, however often it comes, and says whether the phone may let it go.
 */
final class Submissions {
  private static final Pattern INSTANCE_ID = Pattern.compile("[!-~&&[^/]]{1,128}");
  private static final Duration CLOCK_SLACK = Duration.ofMinutes(10);

  /** Only so many submissions are in memory. The others wait on disk. */
  private static final int AT_ONCE = 8;

  /** A phone takes 201 and 202 for success, and keeps its form after any other status. */
  record Outcome(int status, String message) {}

  /**
   * The positions of a submission's new records, those that it keeps, and how many of its files
   * they lack.
   */
  private record Queued(long from, long to, List<SubmissionNote.Written> kept, int missingFiles) {
    static Queued of(SubmissionNote note, int missingFiles) {
      long end = note.end().size();
      return new Queued(end - note.records().size(), end, note.kept(), missingFiles);
    }

    boolean mayBeDeniedBy(UnitStatus.Limits grant) {
      return LongStream.concat(
              LongStream.range(from, to), kept.stream().mapToLong(SubmissionNote.Written::position))
          .anyMatch(at -> at < grant.denied().listedFrom() || grant.deniesAny(at, at + 1));
    }
  }

  /** A phone, with a check that throws once it has been revoked. */
  record Sender(String name, Runnable requireAdmitted) {}

  private record Filled(
      String phone,
      String id,
      String editOf,
      SubmissionNote.Original asOriginal,
      Hash xmlHash,
      List<FormRules.Fact> facts) {}

  private final Unit unit;
  private final CurrentForms forms;
  private final SubmissionNotes notes;
  private final Path scratch;
  private final DeviceNumbers numbers;
  private final Semaphore inMemory = new Semaphore(AT_ONCE, true);
  private final List<ReentrantLock> locks = Stream.generate(ReentrantLock::new).limit(256).toList();

  Submissions(Unit unit, CurrentForms forms, Path folder) throws IOException {
    this.unit = unit;
    this.forms = forms;
    notes = new SubmissionNotes(unit, folder.resolve("submissions"));
    numbers = new DeviceNumbers(folder.resolve("numbers"));
    // Nothing there was synced, and the phones still have all of it. Backups skip it.
    scratch = Files.createDirectories(folder.resolve(".incoming"));
    PathUtils.cleanDirectory(scratch);
  }

  Outcome take(Sender phone, HttpRequest request, InputStream body, Duration wait)
      throws IOException {
    Queued queued;
    long deadlineNanos;
    try (PostedForm post = new PostedForm(scratch)) {
      post.read(request, body);
      deadlineNanos = System.nanoTime() + wait.toNanos();
      inMemory.acquireUninterruptibly();
      try {
        phone.requireAdmitted.run();
        queued = queue(parse(phone.name, post.xml()), post);
      } finally {
        inMemory.release();
      }
    }
    return queued == null
        ? new Outcome(202, "Send the remaining files.")
        : await(queued, deadlineNanos);
  }

  private Outcome await(Queued queued, long deadlineNanos) throws IOException {
    Supplier<Duration> left =
        () -> Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
    if (unit.awaitSaved(queued.to, left.get()).saved() < queued.to) {
      unit.requireNotRevoked();
      return new Outcome(
          503,
          "Not saved yet. The unit has the report, and goes on sending it. Send it again later.");
    }
    UnitStatus.Limits grant = judged(queued.to);
    if (grant != null && grant.judged() < queued.to) {
      return new Outcome(
          503, "No hub has said yet whether this unit may report that. Send it again later.");
    }
    if (grant != null && queued.mayBeDeniedBy(grant)) {
      return new Outcome(
          403,
          "The report does not count, since it is outside this unit's grant. Send it to another unit.");
    }
    if (queued.missingFiles > 0) {
      return new Outcome(
          422,
          "The report is saved, but without %s that it names. Send it again."
              .formatted(Words.count(queued.missingFiles, "file")));
    }
    long unsaved = unit.attachments().awaitSaved(queued.from, queued.to, left.get());
    for (SubmissionNote.Written old : queued.kept) {
      if (old.hasFiles()) {
        unsaved += unit.attachments().awaitSaved(old.position(), old.position() + 1, left.get());
      }
    }
    if (unsaved > 0) {
      return new Outcome(
          503, "The report is saved, and the unit goes on sending its files. Send it again later.");
    }
    return new Outcome(201, "Saved.");
  }

  /** It asks a hub about these saved records even if the phone's wait is over. */
  private UnitStatus.@Nullable Limits judged(long size) throws IOException {
    unit.awaitSaved(size, Duration.ofMillis(1));
    return unit.status().grant();
  }

  private void requireSealed(FormRules rules) throws IOException {
    if (rules.objection(unit.roster()) != null) {
      unit.awaitHubs();
    }
    String objection = rules.objection(unit.roster());
    if (objection != null) {
      throw new PhoneRefusal(503, objection);
    }
  }

  private Filled parse(String phone, byte[] xml) throws IOException {
    Element data = Xml.parse(xml);
    FormRules rules =
        forms.get().find(data.getAttribute("id"), data.getAttribute("version")).rules();
    requireSealed(rules);
    String id = Xml.text(Xml.at(data, "meta/instanceID"));
    require(
        INSTANCE_ID.matcher(id).matches(),
        "it needs a meta/instanceID of up to 128 ASCII characters, with no /");
    String editOf = Xml.text(Xml.at(data, "meta/deprecatedID"));
    long now = System.currentTimeMillis();
    long finished = rules.finishedMillis(data, now);
    var original = new SubmissionNote.Original(id, Math.min(finished, now), finished);
    return new Filled(phone, id, editOf, original, Hash.of(xml), rules.facts(data, finished));
  }

  /** Null if more POSTs are to come. A record holds its files' hashes, so it waits for the last. */
  private @Nullable Queued queue(Filled form, PostedForm post) throws IOException {
    Set<String> named =
        form.facts.stream().flatMap(fact -> fact.files().stream()).collect(Collectors.toSet());
    EarlyFiles early = new EarlyFiles(scratch.resolve("from-" + form.phone), form.xmlHash);
    SubmissionNote.Original original = originalOf(form);
    Lock lock = locks.get(Math.floorMod(original.id().hashCode(), locks.size()));
    lock.lock();
    try {
      Map<String, Path> files = early.with(post, named);
      Queued queued =
          post.isIncomplete()
              ? null
              : writeOnce(form, original, files, named.size() - files.size());
      if (queued == null || queued.missingFiles > 0) {
        early.keep(files);
      } else {
        early.delete(named);
      }
      return queued;
    } finally {
      lock.unlock();
    }
  }

  private Queued writeOnce(
      Filled form, SubmissionNote.Original given, Map<String, Path> paths, int missing)
      throws IOException {
    Map<String, Attachment> files = new TreeMap<>();
    Map<String, String> hashes = new TreeMap<>();
    for (Map.Entry<String, Path> path : paths.entrySet()) {
      try (InputStream in = ScratchFiles.read(path.getValue())) {
        // The type follows from the name, so that every unit writes the same record.
        Attachment file = AttachmentFolder.describe(path.getKey(), in);
        files.put(path.getKey(), file);
        hashes.put(path.getKey(), file.hash().hex());
      }
    }
    List<SubmissionNote> versions = notes.versions(given);
    SubmissionNote known =
        versions.reversed().stream()
            .filter(note -> note.id().equals(form.id))
            .findFirst()
            .orElse(notes.first(form.id));
    Encrypter writer = new Encrypter(unit.folder().key());
    long xmlTag = writer.tag(new Encoder().hash(form.xmlHash));
    if (known != null && !known.agreesWith(xmlTag, hashes)) {
      throw new PhoneRefusal(
          409, "Another submission has the id " + form.id + ". Fill in a new form.");
    }
    if (known != null && !hashes.keySet().containsAll(known.files().keySet())) {
      return new Queued(known.end().size(), known.end().size(), List.of(), missing);
    }
    if (known != null && known.files().equals(hashes)) {

      // If the outbox can no longer show that they were written, a repeat does no harm.
      return known.records().isEmpty() || unit.place(known.end()) == Lineage.ON_LOG
          ? Queued.of(known, missing)
          : append(form, known, files, paths, missing, _ -> null);
    }
    // A submission that brings files which it lacked is an edit of itself.
    if (known != null && !known.equals(versions.getLast())) {
      throw new PhoneRefusal(409, "An edit has replaced this submission. Send that one.");
    }
    SubmissionNote.Original original = versions.isEmpty() ? given : versions.getFirst().original();
    var tags =
        SubmissionNote.tagsOf(
            form.facts,
            original,
            form.editOf.isEmpty() ? original.clockMillis() : form.asOriginal.clockMillis(),
            hashes,
            writer);
    var note =
        SubmissionNote.after(versions, form.id, original, xmlTag, hashes, form.facts.size(), tags);
    if (note.kept().size() == form.facts.size()) {
      unit.requireNotRevoked();
      notes.write(note, versions);
      return Queued.of(note, missing);
    }
    return append(
        form, note, files, paths, missing, records -> notes.writer(note, versions, records, tags));
  }

  private Queued append(
      Filled form,
      SubmissionNote note,
      Map<String, Attachment> files,
      Map<String, Path> paths,
      int missing,
      Function<List<FieldRecord>, @Nullable Consumer<RecordId>> noter)
      throws IOException {
    // A clock that is far ahead cannot be compared with the same phone's while that was right.
    boolean ahead =
        note.original().clockMillis() - note.original().timeMillis() > CLOCK_SLACK.toMillis();
    var sender =
        new SubmissionRecords.Sender(
            form.phone,
            numbers.of(form.phone + (ahead ? "/ahead" : "")),
            missing,
            form.editOf.isEmpty() ? null : form.asOriginal.clockMillis());
    List<FieldRecord> records = SubmissionRecords.of(form.facts, note, sender, files);
    // A unit that would refuse the records must not be left with their files at each retry.
    unit.requireNotRevoked();
    RecordVersions.fitting(records.getFirst(), unit.roster());
    for (Map.Entry<String, Path> path : paths.entrySet()) {
      List<String> kinds =
          form.facts.stream()
              .filter(fact -> fact.files().contains(path.getKey()))
              .map(FormRules.Fact::kind)
              .distinct()
              .toList();
      try (InputStream in = ScratchFiles.read(path.getValue())) {
        unit.attachments().add(in, null, kinds.size() == 1 ? kinds.getFirst() : null);
      }
    }
    long end = unit.append(records.iterator(), noter.apply(records)).to();
    return new Queued(end - records.size(), end, note.kept(), missing);
  }

  private SubmissionNote.Original originalOf(Filled form) throws IOException {
    if (form.editOf.isEmpty()) {
      return form.asOriginal;
    }
    SubmissionNote edited = notes.first(form.editOf);
    if (edited == null) {
      throw new PhoneRefusal(
          409,
          "This edits a submission that this unit lacks. Send it to the unit that took that one.");
    }
    return edited.original();
  }
}
