package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import muster.api.secret.Encrypter;
import muster.client.attach.Attachments;
import muster.client.input.RecordVersions;
import muster.client.input.RefusedException;
import muster.client.outbox.AppendInDoubtException;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.OtherCopies;
import muster.client.outbox.Outbox;
import muster.client.outbox.Outbox.Span;
import muster.io.disk.FolderLock;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.share.Attached;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEvent;
import org.jspecify.annotations.Nullable;

/**
 * A field unit: the only writer of its log. While it is open it sends its outbox to a hub, checks
 * the receipts, and changes hubs as needed. Safe for use from several threads.
 *
 * <p>A record that {@link #append} has returned is <i>queued</i>, and survives a power cut. It is
 * <i>saved</i> once {@link Progress#saved} has passed its position. Never append it again.
 */
public final class Unit implements Closeable {
  static final Duration ASK_HUBS_WAIT = Duration.ofSeconds(5);

  private final UnitFolder folder;
  private final FolderLock lock;
  private final Outbox outbox;
  private final Attachments attachments;
  private final Driver driver;
  private final LogReader log;
  private final ForkReader forks;
  private final Outcomes outcomes;
  private final UnitWriter writer;
  private final UnitSettler settler;
  private final UnitEraser eraser;
  private final GrantNews grantNews;
  private final UnitStatuses statuses;

  private Unit(
      UnitFolder folder,
      FolderLock lock,
      Outbox outbox,
      Attachments attachments,
      UnitOptions options,
      boolean ownOutbox)
      throws IOException {
    this.folder = folder;
    this.lock = lock;
    this.outbox = outbox;
    this.attachments = attachments;
    ReentrantLock writing = new ReentrantLock();
    this.driver = new Driver(folder, options, outbox, attachments, writing);
    this.log = new LogReader(id(), folder.key(), outbox, driver.ownLog());
    this.forks = new ForkReader(folder.signer(), outbox, log, driver.ownLog());
    this.outcomes = new Outcomes(this, log, driver.ownLog());
    this.writer = new UnitWriter(folder, outbox, attachments, driver, log, writing);
    this.eraser = new UnitEraser(outbox, attachments, driver, writing);
    this.grantNews = new GrantNews(folder, outbox, driver, log, writing);
    this.statuses = new UnitStatuses(folder, outbox, attachments, driver);
    this.settler =
        new UnitSettler(
            folder,
            ownOutbox,
            outbox,
            attachments,
            driver,
            forks,
            outcomes,
            writer,
            grantNews,
            statuses,
            writing);
    attachments.whenDiskIsFull(this::makeRoom);
    attachments.setSecrecy(this::mayProtect);
  }

  public static Unit open(Path folder) throws IOException {
    return open(folder, UnitOptions.defaults());
  }

  /**
   * Opens a unit's folder, and starts sending what is not yet saved.
   *
   * @throws UnitBusyException if it is already open, in this process or another
   */
  public static Unit open(Path path, UnitOptions options) throws IOException {
    return open(UnitFolder.read(path, options), options);
  }

  /** The same, for a folder that has been read with these options. */
  public static Unit open(UnitFolder folder, UnitOptions options) throws IOException {
    return open(folder.path(), folder, options);
  }

  /** The same with a second outbox, which says nothing of the records in the unit's own. */
  static Unit openOn(SecondOutbox second, UnitFolder folder, UnitOptions options)
      throws IOException {
    return open(folder.path(), second.standingFor(folder), options);
  }

  /** The lock and the attachments are always those of the unit's {@code home}. */
  private static Unit open(Path home, UnitFolder folder, UnitOptions options) throws IOException {
    FolderLock lock = FolderLock.tryTake(home);
    if (lock == null) {
      throw new UnitBusyException(home);
    }
    try {
      boolean ownOutbox = home.equals(folder.path());
      SecondOutbox.deleteAllBut(folder.path(), home);
      Outbox outbox = Outbox.open(folder.disk(), folder.self().id(), options.keptBytes());
      QuotaUse.forgetBeyond(outbox.queued().size(), folder);
      Attachments attachments =
          new Attachments(home, folder.self().id(), ownOutbox ? outbox : null);
      Unit unit = new Unit(folder, lock, outbox, attachments, options, ownOutbox);
      unit.driver.start();
      return unit;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Its folder, with the newest roster that it has checked. */
  public UnitFolder folder() {
    return new UnitFolder(
        folder.path(),
        folder.key(),
        folder.logKey(),
        folder.self(),
        roster(),
        folder.rosterSeal(),
        driver.keptBranches(),
        folder.disk());
  }

  public long id() {
    return folder.self().id();
  }

  public String name() {
    return folder.self().name();
  }

  /** The newest roster that the unit has checked. */
  public Roster roster() {
    return driver.roster();
  }

  public OfflineAccess offline() {
    return new OfflineAccess(folder, outbox, attachments, driver, eraser);
  }

  /** The files that its records name. */
  public Attachments attachments() {
    return attachments;
  }

  /** The log with all that has been appended or submitted. */
  public Entry entry() {
    return Entry.of(id(), outbox.appended());
  }

  /**
   * Where the log ends after any append that is under way, all of it queued. Like the first append,
   * the first call waits briefly for a hub, which tells a restored unit what ids it has used.
   */
  public Entry end() throws IOException {
    settler.awaitHubsOnce();
    grantNews.learnQuotaUse();
    log.learnMissedIds(Deadline.after(ASK_HUBS_WAIT));
    Entry end = Entry.of(id(), outbox.awaitAppended());
    writer.awaitQueued(end.size());
    return end;
  }

  /**
   * Compares an entry, from a proof or a note, with this unit's own log by its root. Where the
   * outbox lacks that record, a hub is asked. So it is {@link Lineage#NOT_KEPT} only if no hub
   * answers, and this folder wrote the record at that position.
   *
   * @throws LogUnreadException if no hub answers, and another copy of the unit wrote that record
   */
  public Lineage place(Entry entry) throws IOException {
    writer.awaitQueued(entry().size());
    return log.place(entry, Deadline.after(ASK_HUBS_WAIT));
  }

  /**
   * Gives the records {@code [from, to)} of this unit's log, reading at a hub those that the outbox
   * lacks. Whoever keeps notes of the log brings them up to its {@link #end} with this.
   *
   * @throws LogUnreadException if no hub has shown one in time; all before it have been given
   */
  public void readLog(long from, long to, Duration timeout, LogVisitor visitor) throws IOException {
    writer.awaitQueued(Math.min(to, entry().size()));
    log.read(from, to, Deadline.after(timeout), visitor);
  }

  /**
   * Waits until the records at these positions and their files are saved, or cannot be, or the time
   * is up. Tell a writer that its work is saved only on {@link WriteState#SAVED}.
   */
  public WriteOutcome awaitOutcome(Collection<Long> positions, Duration timeout)
      throws IOException {
    writer.awaitQueued(entry().size());
    return outcomes.await(positions, Deadline.after(timeout));
  }

  /**
   * Takes a new copy of a file that the record at this position lists, in place of one that is lost
   * or damaged. It is false if the record lists no such file, as a protected one never does.
   */
  public boolean attachAgain(long position, InputStream file) throws IOException {
    List<Attached> listed = outcomes.filesAt(position, Deadline.after(ASK_HUBS_WAIT));
    // The file of a protected record must not touch the disk in the clear.
    return !listed.isEmpty()
        && listed.getFirst().erasable() == null
        && attachments.addAgain(listed, file);
  }

  /**
   * Gives the log from a position to its {@link #end}, as {@link #readLog} does, but for what this
   * folder itself wrote and has trimmed. So only a restored unit needs a hub for it.
   */
  public void follow(long from, Duration timeout, LogVisitor visitor) throws IOException {
    long to = end().size();
    long ownFrom = Math.clamp(OtherCopies.end(folder.disk()), from, to);
    readLog(from, ownFrom, timeout, visitor);
    readLog(Math.min(outbox.keptFrom(ownFrom), to), to, timeout, visitor);
  }

  /**
   * Gives the records that the hub in use has on other branches of this unit's log. It is false if
   * no hub says which there are.
   *
   * @param timeout for each answer of the hub
   */
  public boolean readOtherBranches(Duration timeout, LogVisitor visitor) throws IOException {
    var _ = end();
    return forks.read(timeout, visitor);
  }

  /**
   * Whether its folder is a backup that has yet to {@link #settle}, so that it may lack any news.
   */
  public boolean isRestored() {
    return settler.isRestored();
  }

  /**
   * Compares a plain record with the first that had its request id, even an encrypted one.
   *
   * @param handed what an earlier key has {@link Encrypter#handOver handed over} for that id, or
   *     zero
   */
  public Likeness likeness(FieldRecord record, Hash handed) throws IOException {
    log.learnMissedIds(Deadline.after(ASK_HUBS_WAIT));
    Long first = outbox.digestOf(record.requestId());
    if (first == null) {
      return Likeness.UNKNOWN;
    }
    Encrypter encrypter = new Encrypter(folder.key());
    if (first == Retries.digest(record)
        || first == encrypter.keyedDigest(record)
        || first == encrypter.keyedDigest(record, handed)) {
      return Likeness.SAME;
    }
    return first == encrypter.shortDigest(record) ? Likeness.LIKELY_SAME : Likeness.DIFFERENT;
  }

  public RecordId append(FieldRecord record) throws IOException {
    return append(List.of(record)).getFirst();
  }

  /** Appends all of the records or none, and returns their ids once they are queued. */
  public List<RecordId> append(List<FieldRecord> records) throws IOException {
    List<RecordId> ids = new ArrayList<>(records.size());
    append(records.iterator(), ids::add);
    return ids;
  }

  /**
   * Appends any number of records in bounded memory, all or none, and returns once they are queued.
   * The first append after opening waits a few seconds at most to hear from a hub, so that a unit
   * restored from a backup goes on from its saved head instead of forking.
   *
   * @param ids told each record's id in turn, which is void if this throws
   * @throws IdInUseException if a different record has the request id of one of these
   * @throws RefusedException if a record needs a release that the roster has not turned on, or is
   *     outside the unit's grant
   * @throws UnitRevokedException if the unit knows that it has been revoked
   * @throws AppendInDoubtException if the sync failed; after any other failure, none is queued
   */
  public Span append(Iterator<FieldRecord> records, @Nullable Consumer<RecordId> ids)
      throws IOException {
    return append(null, UnitWriter.mapped(records, RecordVersions::ofApp), ids);
  }

  /**
   * The same, but only if the log still ends at {@code after}, where that is given. This is for
   * Muster's own writers, so the request id of a version 1 record keeps any meaning that it has.
   *
   * @throws LogMovedException if it has another {@link #end}
   */
  public Span append(
      @Nullable Entry after, Iterator<FieldRecord> records, @Nullable Consumer<RecordId> ids)
      throws IOException {
    settler.awaitHubsOnce();
    requireNotRevoked();
    grantNews.learnQuotaUse();
    RetryCheck retries = new RetryCheck(this, outbox, log, outcomes);
    return writer.queued(
        writer.write(
            UnitWriter.mapped(records, retries::admit),
            false,
            retries::admitStored,
            all -> outbox.append(after, all, ids)));
  }

  /** Throws if the unit has heard that it is revoked. */
  public void requireNotRevoked() throws UnitRevokedException {
    if (driver.ask(statuses::isRevoked)) {
      throw new UnitRevokedException(name());
    }
  }

  /** See {@link Outbox#appendCarried}. It returns once the records are queued. */
  public Span appendCarried(Entry after, Iterator<FieldRecord> rest) throws IOException {
    return writer.queued(
        writer.write(
            rest, true, UnaryOperator.identity(), all -> outbox.appendCarried(after, all)));
  }

  public RecordId submit(FieldRecord record) throws IOException {
    return submit(List.of(record)).getFirst();
  }

  /**
   * Appends all of the records or none, without waiting for a sync or a hub. Until they are queued,
   * a power cut can drop them and give their positions to others.
   */
  public List<RecordId> submit(List<FieldRecord> records) throws IOException {
    List<RecordId> ids = new ArrayList<>(records.size());
    writer.write(
        UnitWriter.mapped(records.iterator(), RecordVersions::ofApp),
        false,
        UnaryOperator.identity(),
        all -> outbox.append(all, ids::add));
    driver.requestSync(false);
    return ids;
  }

  /**
   * Waits briefly until a hub has said where this unit's log ends, and moves up if it is behind.
   */
  public void awaitHubs() throws IOException {
    settler.awaitHubs();
  }

  /**
   * Waits until all that has been appended is saved at today's hubs, and a current hub has shown
   * that the unit stands at the end of its saved log. A restored unit moves up to that end, and
   * learns what ids it has used.
   *
   * @return why that is not so when the time is up, or null if it is
   */
  public @Nullable String settle(Duration timeout) throws IOException {
    return settle(timeout, () -> false);
  }

  /** The same, but it also ends soon after {@code calledOff} is true. */
  public @Nullable String settle(Duration timeout, BooleanSupplier calledOff) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    String obstacle = settler.settle(timeout, calledOff);
    if (obstacle == null) {
      log.learnMissedIds(Deadline.after(deadline.leftUpTo(ASK_HUBS_WAIT)));
    }
    return obstacle;
  }

  /**
   * For a settled unit: gives up the files that were noted for records of another log, from this
   * position on and past the end.
   */
  public void forgetLostFiles(long from) throws IOException {
    settler.forgetLostFiles(from);
  }

  /**
   * Where the hub's copy of the log ends, if the rest was given up. The hub then still shows the
   * longer head, for which no receipts can come.
   */
  @Nullable Peaks endOfCutLog(Duration timeout) throws IOException {
    return settler.endOfCutLog(timeout);
  }

  /** Waits until all that has been appended is saved, or the time is up. */
  public Progress flush(Duration timeout) throws IOException {
    return awaitSaved(outbox.appended().size(), timeout);
  }

  /**
   * Waits until the first {@code size} records are saved, or the time is up. A unit with a grant
   * then waits a few seconds at most to hear which are denied, as its {@link #status} will show.
   */
  public Progress awaitSaved(long size, Duration timeout) throws IOException {
    if (driver.await(_ -> driver.progress().saved() >= size, timeout) && timeout.isPositive()) {
      grantNews.askDenials();
    }
    driver.noteAccepted(size);
    return progress();
  }

  /** A record may be accepted up to two seconds before this says so, since it waits for no disk. */
  public Progress progress() {
    return driver.asNoted(driver.progress());
  }

  public UnitStatus status() {
    return status(progress().saved() + 1);
  }

  /** The status, with the copies of the first {@code size} records. */
  public UnitStatus status(long size) {
    return statuses.status(size);
  }

  /** Deletes the saved records that it keeps, if its disk is nearly full. */
  public void makeRoom() throws IOException {
    // Records may go only once it is on the disk that they are saved.
    outbox.sync();
    outbox.makeRoom();
  }

  /** Uses only these hubs from now on, home first. With none, the unit only queues. */
  public void useHubs(List<Integer> hubs) {
    driver.handle(new UnitEvent.UseHubs(hubs));
  }

  /** Blocks until the unit is closed or its disk fails, and throws the cause. */
  public void awaitFailure() throws IOException {
    driver.await(_ -> false, ChronoUnit.FOREVER.getDuration());
  }

  /** Syncs the outbox and closes. What is not saved is sent when the unit is next open. */
  @Override
  public void close() throws IOException {
    driver.finish();
    try (lock) {
      try {
        eraser.erase();
      } catch (IOException _) {
        // It is tried again when the unit is next open, and must not keep records from being
        // queued.
      }
      driver.noteAccepted(driver.progress().accepted());
      outbox.close();
      attachments.markQueued(outbox.queued().size());
    }
  }

  /** Closes without syncing, as the end of the process would. */
  public void abort() throws IOException {
    driver.stop();
    try (lock) {
      outbox.abort();
    }
  }

  /**
   * Returns once the unit's disk has nothing that the orders it knows of erase. An open unit works
   * at that by itself.
   *
   * @throws IOException if something may be left, after it has erased all that it could
   */
  public void finishErasing() throws IOException {
    eraser.finish();
  }

  private boolean mayProtect(@Nullable String kind) throws IOException {
    settler.awaitHubsOnce();
    return kind == null ? !roster().protections().isEmpty() : roster().protection(kind) != null;
  }
}
