package muster.client.attach;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import muster.client.input.InputTooLargeException;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.roster.Erasures;
import muster.protocol.share.Attached;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;

/**
 * An open unit's attachments. {@linkplain #add Add} a file, and then append a record that names it.
 * The unit sends the file once that record is saved, and keeps it until enough hubs have signed for
 * their shares. Safe for use from several threads.
 */
public final class Attachments {
  private static final int TIDY_EVERY_FILES = 256;

  private final AttachmentFolder folder;
  private final long unit;
  private final StagedFiles staged;
  private final SavedMarks marks;
  private final FileNotes notes;

  /** Those with no note and no mark, for which a hub is asked for receipts. */
  private final Set<Attached> asked = ConcurrentHashMap.newKeySet();

  /** Those of them whose bytes the hub wanted. It is asked again at the next opening. */
  private final Set<Attached> wanted = new HashSet<>();

  private Runnable whenNoted = () -> {};
  private long addedFiles;
  private volatile Secrecy secrecy = _ -> false;
  private volatile AttachmentFolder.DiskStep makeRoom = () -> {};
  private volatile LongSupplier lastLoss = () -> 0;
  private boolean closed;
  private volatile String trouble = "";

  /** Says whether a file must be encrypted as it is added. */
  public interface Secrecy {
    /** With no kind, whether any kind is protected. */
    boolean covers(@Nullable String kind) throws IOException;
  }

  /**
   * Reads the notes, and drops those of appends that a crash cut short, if it is given the unit's
   * log.
   */
  public Attachments(Path unitFolder, long unit, @Nullable UnitLog log) throws IOException {
    this.folder = new AttachmentFolder(unitFolder, () -> makeRoom.run());
    this.unit = unit;
    this.staged = new StagedFiles(folder);
    this.marks = new SavedMarks(unitFolder);
    this.notes = new FileNotes(folder, unit, log);
    if (log != null) {
      mendNotes(position -> notes.filesAt(log, position));
      forgetReplaced(log);
    }
    folder.deleteUnclaimed();
  }

  /** Gives the files of the unit's record at a position, or none if that cannot be read. */
  public interface ListedFiles {
    List<Attached> at(long position) throws IOException;
  }

  /** Writes damaged notes again, from their records. */
  public void mendNotes(ListedFiles listed) throws IOException {
    for (NoteName note : notes.damaged) {
      if (note.unit() == unit) {
        mend(note, listed.at(note.position()));
      }
    }
  }

  private synchronized void mend(NoteName note, List<Attached> listed) {
    if (notes.mend(note, listed)) {
      whenNoted.run();
    }
  }

  /** Keeps a copy for a record of any kind, with the type that the file's name suggests. */
  public Attachment add(Path file) throws IOException {
    InputTooLargeException.checkAttachment(Files.size(file));
    try (InputStream in = Files.newInputStream(file)) {
      return add(in, URLConnection.guessContentTypeFromName(file.toString()));
    }
  }

  /**
   * The same for the rest of a stream, which it does not close.
   *
   * @throws muster.client.input.InputTooLargeException past {@link Attachment#MAX_BYTES}
   */
  public Attachment add(InputStream in, @Nullable String mediaType) throws IOException {
    return add(in, mediaType, null);
  }

  /**
   * The same for a record of that kind, if it is given. A file that may be for a protected kind is
   * encrypted at once, and must be added again if the unit closes before a record names it.
   */
  public Attachment add(InputStream in, @Nullable String mediaType, @Nullable String kind)
      throws IOException {
    tidy();
    return secrecy.covers(kind) ? staged.add(in, mediaType) : added(folder.add(in, mediaType));
  }

  public void setSecrecy(Secrecy byRoster) {
    secrecy = byRoster;
  }

  /** Says what to do when the disk refuses a part of a file. */
  public void whenDiskIsFull(AttachmentFolder.DiskStep step) {
    makeRoom = step;
  }

  public StagedFiles staged() {
    return staged;
  }

  /**
   * Whether a file that was attached at this unit is known to be saved, for every record that names
   * it. Nothing on disk ties a protected file to its ciphertext, so once the unit has been opened
   * again, only {@code Unit.awaitOutcome} can tell of one.
   */
  public synchronized boolean isSaved(Attachment file) {
    // A file that was added in the clear is gone once a protected record has its ciphertext.
    List<Attached> noted = notes.byHash.get(file.hash());
    return (noted == null || (noted.isEmpty() && !Files.exists(folder.anyCopy(file))))
        && !staged.holds(file)
        && marks.hasForSomeKind(staged.savedAs(file), lastLoss.getAsLong());
  }

  /**
   * Waits until none of these is unsaved, one is lost, the time is up or the unit closes. A hub is
   * asked about any that the unit knows nothing of.
   */
  public Map<Attached, FileState> awaitStates(List<Attached> files, Duration timeout)
      throws IOException {
    Map<Attached, FileState> states = new HashMap<>();
    for (Attached each : files) {
      // Its copy also goes when it is saved.
      if (notes.unsaved.contains(each)
          && !folder.hasSound(each.file().hash())
          && notes.unsaved.contains(each)) {
        states.put(each, FileState.LOST);
      }
    }
    boolean _ =
        await(
            () -> {
              files.forEach(each ->
                  states.compute(
                      each,
                      (_, last) ->
                          last == null || last == FileState.UNSAVED ? stateOf(each) : last));
              return !states.containsValue(FileState.UNSAVED)
                  || (states.containsValue(FileState.LOST)
                      && files.stream().noneMatch(asked::contains));
            },
            timeout);
    return states;
  }

  /**
   * Takes a new copy of one of these files, and sends it unless it is saved. It keeps nothing, and
   * returns false, if the rest of the stream is none of them.
   */
  public boolean addAgain(List<Attached> listed, InputStream in) throws IOException {
    Attachment file = folder.add(in, null);
    List<Attached> same =
        listed.stream().filter(each -> each.file().hash().equals(file.hash())).toList();
    synchronized (this) {
      if (same.isEmpty()
          || (!notes.unsaved.contains(same.getFirst()) && isMarked(same.getFirst()))) {
        folder.discard(file);
        return !same.isEmpty();
      }
      asked.remove(same.getFirst());
      wanted.remove(same.getFirst());
      return note(same.getFirst());
    }
  }

  /**
   * Waits until all of these are saved, the time is up or the unit closes, and says if they are.
   */
  public boolean awaitSaved(List<Attachment> files, Duration timeout) throws IOException {
    return await(() -> files.stream().allMatch(this::isSaved), timeout);
  }

  /**
   * The same for the attachments of the records {@code [from, to)}. It says how many are unsaved.
   */
  public long awaitSaved(long from, long to, Duration timeout) throws IOException {
    boolean _ = await(() -> unsaved(from, to) == 0, timeout);
    return unsaved(from, to);
  }

  public long unsaved() {
    return (long) notes.unsaved.size() + notes.damaged.size();
  }

  /** How many attachments of those records are not saved. */
  public long unsaved(long from, long to) {
    return Stream.concat(notes.unsaved.stream().map(NoteName::of), notes.damaged.stream())
        .filter(note -> note.isOf(unit, from, to))
        .count();
  }

  /** False once the unit has closed. */
  public synchronized boolean isOpen() {
    return !closed;
  }

  /** What last went wrong since an attachment was saved, or nothing. */
  public String trouble() {
    return notes.damaged.stream().findAny().map(NoteName::advice).orElse(trouble);
  }

  /**
   * Takes over the unsaved attachments in the folder of a unit that this one replaces, and returns
   * the hashes of those of which that has no sound copy.
   */
  public Set<Hash> adopt(Path otherUnitFolder, Entry cutOff) throws IOException {
    AttachmentFolder other = new AttachmentFolder(otherUnitFolder);
    AttachmentFolder.Unsaved found = other.unsaved();
    if (!found.damaged().isEmpty()) {
      throw new IOException(otherUnitFolder + "/" + found.damaged().getFirst().advice());
    }
    Set<Hash> lacking = new LinkedHashSet<>();
    for (Attached each : found.files()) {
      // A later record is about to be copied, and its copy then names the file.
      boolean copied = each.unit() == cutOff.unit() && each.position() >= cutOff.size();
      if (!other.hasSound(each.file().hash())) {
        lacking.add(each.file().hash());
      } else {
        try (InputStream in = Files.newInputStream(other.pathOf(each.file()))) {
          Attachment _ =
              copied && each.erasable() == null && secrecy.covers(each.kind())
                  ? staged.add(in, null)
                  : folder.add(in, null);
        }
      }
      if (!copied) {
        boolean _ = note(each);
      }
    }
    return lacking;
  }

  /** Gives up the notes, from that position on, of records that a settled log does not have. */
  public synchronized void forgetLost(long from, UnitLog log) throws IOException {
    notes.forgetLost(from, log);
  }

  /** Whether a file has bytes that are still to be sent, and its copy is missing or damaged. */
  public boolean isLost(Attachment file) throws IOException {
    return file.size() > 0 && hasNote(file) && folder.isMissingOrDamaged(file.hash());
  }

  private synchronized boolean hasNote(Attachment file) {
    return !notes.byHash.getOrDefault(file.hash(), List.of()).isEmpty();
  }

  /** Deletes the plain files of records that encrypted copies have replaced. */
  public synchronized void forgetReplaced(UnitLog log) throws IOException {
    notes.forgetReplaced(log);
  }

  /** Notes that so many records are queued, and may reach hubs. */
  public synchronized void markQueued(long queuedRecords) {
    notes.markQueued(queuedRecords);
  }

  /** Notes durably that a record is about to name a file. It is false if the file is not here. */
  synchronized boolean note(Attached attached) throws IOException {
    if (!folder.claim(attached.file()) && !staged.isStandIn(attached.file())) {
      return false;
    }
    folder.note(attached);
    notes.remember(attached);
    whenNoted.run();
    return true;
  }

  /** The record was not written after all. Its file stays, for another try. */
  synchronized void forget(Attached attached) throws IOException {
    notes.forget(attached);
  }

  /** Only notes of the first {@code savedRecords} go, since a later append may yet be undone. */
  synchronized void saved(Attached attached, long savedRecords, long lastLossOfReceipts)
      throws IOException {
    marks.add(attached, lastLossOfReceipts);
    staged.saved(attached.file());
    drop(attached, savedRecords);
  }

  /** A hub wants the bytes of this file, and the unit cannot read them. */
  synchronized void unreadable(Attachment file) {
    asked.stream().filter(each -> each.file().equals(file)).forEach(wanted::add);
    asked.removeAll(wanted);
    notifyAll();
  }

  /** Whether this has a note. */
  boolean isNoted(Attached attached) {
    return notes.unsaved.contains(attached);
  }

  /** Whether receipts for this are still wanted. */
  boolean isDue(Attached attached) {
    return notes.unsaved.contains(attached) || asked.contains(attached);
  }

  /** Gives it {@link SavedMarks#lastLossIn} the unit's roster. */
  void setLastLoss(LongSupplier byRoster) {
    lastLoss = byRoster;
  }

  private boolean isMarked(Attached attached) {
    return marks.has(attached, lastLoss.getAsLong());
  }

  private FileState stateOf(Attached attached) {
    if (isDue(attached)) {
      return FileState.UNSAVED;
    }
    if (isMarked(attached)) {
      return FileState.SAVED;
    }
    if (wanted.contains(attached)) {
      return FileState.LOST;
    }
    asked.add(attached);
    whenNoted.run();
    return FileState.UNSAVED;
  }

  private void drop(Attached attached, long savedRecords) throws IOException {
    notifyAll();
    asked.removeIf(attached::sharesWith);
    List<Attached> noted = notes.byHash.getOrDefault(attached.file().hash(), List.of());
    for (Attached each : List.copyOf(noted)) {
      if (each.sharesWith(attached) && notes.isReady(each, savedRecords)) {
        forget(each);
      }
    }
    if (noted.isEmpty()) {
      notes.byHash.remove(attached.file().hash());
      Files.deleteIfExists(folder.pathOf(attached.file()));
      staged.forget(attached.file()::equals);
    }
  }

  /** Deletes the files of erased records, which no hub would take. */
  public synchronized void erase(Erasures orders) throws IOException {
    List<Attached> erased =
        orders.isEmpty() ? List.of() : due().filter(each -> each.isErasedBy(orders)).toList();
    for (Attached each : erased) {
      drop(each, Long.MAX_VALUE);
    }
  }

  Iterable<Attached> ready(long savedRecords) {
    return () -> due().filter(each -> notes.isReady(each, savedRecords)).iterator();
  }

  boolean isIdle() {
    return notes.unsaved.isEmpty() && asked.isEmpty();
  }

  Path pathOf(Attachment file) {
    return folder.pathOf(file);
  }

  void setTrouble(String text) {
    trouble = text;
  }

  synchronized void whenNoted(Runnable listener) {
    whenNoted = listener;
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private Stream<Attached> due() {
    return Stream.concat(asked.stream(), notes.unsaved.stream());
  }

  private synchronized void tidy() throws IOException {
    if (++addedFiles % TIDY_EVERY_FILES == 0) {
      folder.deleteUnclaimed();
      staged.forget(file -> !Files.exists(folder.anyCopy(file)));
    }
  }

  private synchronized Attachment added(Attachment file) {
    notes.byHash.putIfAbsent(file.hash(), new ArrayList<>());
    return file;
  }

  private synchronized boolean await(BooleanSupplier condition, Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    try {
      while (!condition.getAsBoolean()) {
        long leftNanos = TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos);
        if (leftNanos <= 0 || closed) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for attachments.");
    }
  }
}
