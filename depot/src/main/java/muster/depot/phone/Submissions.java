package muster.depot.phone;

import static muster.proof.codec.MalformedException.require;

import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import muster.api.Words;
import muster.client.input.ScratchFiles;
import muster.client.unit.UnitBackup;
import muster.client.unit.WriteOutcome;
import muster.client.unit.WriteState;
import muster.depot.phone.SubmissionWriter.Queued;
import muster.proof.crypto.Hash;
import org.apache.commons.io.file.PathUtils;
import org.w3c.dom.Element;

/** Takes what a phone posts, and says whether the phone may let it go. */
public final class Submissions {
  private static final Pattern INSTANCE_ID = Pattern.compile("[!-~&&[^/]]{1,128}");

  /** Only so many submissions are in memory, and one of each phone. The others wait on disk. */
  private static final int AT_ONCE = 8;

  /** A phone takes 201 and 202 for success, and keeps its form after any other status. */
  record Outcome(int status, String message) {}

  private final PhoneLog log;
  private final CurrentForms forms;
  private final Devices devices;
  private final InstantSource clock;
  private final LogFollower follower;
  private final SubmissionWriter writer;
  private final Path scratch;
  private final Semaphore inMemory = new Semaphore(AT_ONCE, true);
  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();

  public Submissions(PhoneLog log, CurrentForms forms, Path unit, InstantSource clock)
      throws IOException {
    this.log = log;
    this.forms = forms;
    this.clock = clock;
    devices = new Devices(unit);
    if (devices.hasCopiedFile()) {
      UnitBackup.mark(unit);
    }
    devices.stampAll();
    Path folder = unit.resolve(Gateway.FOLDER);
    var notes = new SubmissionNotes(log, SubmissionNotes.folderOf(unit));
    OldNotes.convert(unit);
    var numbers = new DeviceNumbers(folder.resolve("numbers"));
    follower = new LogFollower(log, notes, numbers, devices, clock);
    writer = new SubmissionWriter(log, notes, numbers, follower);
    // Nothing there was synced, and the phones still have all of it. Backups skip it.
    scratch = Files.createDirectories(folder.resolve(".incoming"));
    PathUtils.cleanDirectory(scratch);
  }

  /** Refuses a phone that the log shows to be revoked, though a restored folder may not. */
  public void admit(Devices.Login phone) throws IOException {
    follower.catchUp();
    devices.require(phone);
  }

  Outcome take(Devices.Login phone, HttpRequest request, InputStream body, Duration wait)
      throws IOException {
    try (PostedForm post = new PostedForm(scratch)) {
      post.read(request, body);
      long deadlineNanos = System.nanoTime() + wait.toNanos();
      Set<Long> lost = new HashSet<>();
      while (true) {
        Taken taken = inTurn(phone, post, lost);
        Queued queued = taken.queued;
        WriteOutcome files = log.awaitOutcome(queued.fileHolders(), until(deadlineNanos));
        // The phone's copy of a lost file is at hand, so it is written again at once.
        if (!lost.addAll(files.lostFilesAt())) {
          WriteOutcome records = log.awaitOutcome(queued.records(), until(deadlineNanos));
          if (queued.missingFiles() == 0) {
            taken.early.delete();
          }
          return outcomeOf(
              records.state(), files.state(), queued.missingFiles(), post.isIncomplete());
        }
      }
    } catch (IOException perhapsFull) {
      // The body cannot be read again, so the room is for the phone's next try.
      log.makeRoom();
      throw perhapsFull;
    }
  }

  /** The one place that lets a phone delete its form. */
  private static Outcome outcomeOf(
      WriteState records, WriteState files, int missingFiles, boolean isPart) {
    return switch (records) {
      case REVOKED -> new Outcome(403, "This unit has been revoked. Send the form to another.");
      case DENIED ->
          new Outcome(
              403,
              "The report does not count, since it is outside this unit's grant. Send it to another unit.");
      case UNSAVED ->
          new Outcome(
              503,
              "Not saved yet. The unit has the report, and goes on sending it. Send it again later.");
      case UNJUDGED ->
          new Outcome(
              503, "No hub has said yet whether this unit may report that. Send it again later.");
      case FILES_LOST, FILES_UNSAVED, SAVED -> {
        if (missingFiles > 0 && !isPart) {
          yield new Outcome(
              422,
              "The report is saved, but without %s that it names. Send it again."
                  .formatted(Words.count(missingFiles, "file")));
        }
        if (files != WriteState.SAVED) {
          yield new Outcome(
              503,
              "The report is saved, and the unit goes on sending its files. Send it again later.");
        }
        yield isPart
            ? new Outcome(202, "This part is saved. Send the remaining files.")
            : new Outcome(201, "Saved.");
      }
    };
  }

  private static Duration until(long deadlineNanos) {
    return Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
  }

  private record Taken(Queued queued, EarlyFiles early) {}

  private Taken inTurn(Devices.Login phone, PostedForm post, Set<Long> lost) throws IOException {
    Semaphore turn = turns.computeIfAbsent(phone.name(), _ -> new Semaphore(1, true));
    turn.acquireUninterruptibly();
    inMemory.acquireUninterruptibly();
    try {
      devices.require(phone);
      return queue(phone, post, lost);
    } finally {
      inMemory.release();
      turn.release();
    }
  }

  private Taken queue(Devices.Login phone, PostedForm post, Set<Long> lost) throws IOException {
    byte[] xml = post.xml();
    SentVersion.Form form = parse(phone.name(), xml);
    EarlyFiles early = new EarlyFiles(scratch.resolve("from-" + phone.name()), Hash.of(xml));
    Map<String, Path> paths = early.with(post, form.fileNames());
    Map<String, ServedFile.Content> files = new HashMap<>();
    paths.forEach((name, path) -> files.put(name, () -> ScratchFiles.read(path)));
    Queued queued = writer.write(form, files, lost, () -> devices.require(phone));
    if (queued.missingFiles() > 0) {
      early.keep(paths);
    }
    return new Taken(queued, early);
  }

  private SentVersion.Form parse(String phone, byte[] xml) throws IOException {
    Element data = Xml.parse(xml);
    FormRules rules =
        forms.get().find(data.getAttribute("id"), data.getAttribute("version")).rules();
    requireSealed(rules);
    String id = Xml.text(Xml.at(data, "meta/instanceID"));
    require(
        INSTANCE_ID.matcher(id).matches(),
        "it needs a meta/instanceID of up to 128 ASCII characters, with no /");
    return new SentVersion.Form(
        phone,
        id,
        Xml.text(Xml.at(data, "meta/deprecatedID")),
        rules.hash(log.roster().release()),
        rules.finishedMillis(data),
        clock.millis(),
        FormRules.withSpareFilesLogged(rules.facts(data, log.roster().release()), log.roster()));
  }

  private void requireSealed(FormRules rules) throws IOException {
    if (rules.objection(log.roster()) != null) {
      log.awaitHubs();
    }
    String objection = rules.objection(log.roster());
    if (objection != null) {
      throw new PhoneRefusal(503, objection);
    }
  }
}
