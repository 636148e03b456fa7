package muster.client.unit;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import muster.api.secret.Encrypter;
import muster.client.attach.Attachments;
import muster.client.attach.NotedRecords;
import muster.client.input.RecordVersions;
import muster.client.input.RefusedException;
import muster.client.outbox.AppendInDoubtException;
import muster.client.outbox.GivenOut;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.OtherCopies;
import muster.client.outbox.Outbox;
import muster.client.outbox.Outbox.Span;
import muster.client.outbox.UnprovenRecords;
import muster.io.disk.Attempts;
import muster.io.disk.FolderLock;
import muster.proof.claim.Copies;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.proof.roster.Grants;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.share.Attached;
import muster.protocol.unit.Progress;
import muster.protocol.unit.Signer;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import org.jspecify.annotations.Nullable;

/**
 * A field unit: the only writer of its log. While it is open it sends its outbox to a hub, checks
 * the receipts, and changes hubs as needed. Safe for use from several threads.
 *
 * <p>A record that {@link #append} has returned is <i>queued</i>, and survives a power cut. It is
 * <i>saved</i> once {@link Progress#saved} has passed its position. Never append it again.
 */
public final class Unit implements Closeable {
  private static final Duration ASK_HUBS_WAIT = Duration.ofSeconds(5);
  private static final Duration MOVE_UP_WAIT = Duration.ofSeconds(10);
  private static final Duration SETTLE_TURN = Duration.ofMillis(250);

  private final UnitFolder folder;
  private final FolderLock lock;
  private final Outbox outbox;
  private final Attachments attachments;
  private final Driver driver;
  private final LogReader log;
  private final ForkReader forks;
  private final Outcomes outcomes;

  /** False on the second outbox of a carry, whose log is not the one that the notes are of. */
  private final boolean ownOutbox;

  private final ReentrantLock writing = new ReentrantLock();
  private volatile boolean hasAwaitedHubs;

  private Unit(
      UnitFolder folder,
      FolderLock lock,
      Outbox outbox,
      Attachments attachments,
      UnitOptions options,
      boolean ownOutbox)
      throws IOException {
    this.folder = folder;
    this.ownOutbox = ownOutbox;
    this.lock = lock;
    this.outbox = outbox;
    this.attachments = attachments;
    this.driver = new Driver(folder, options, outbox, attachments, writing);
    this.log = new LogReader(id(), folder.key(), outbox, driver.ownLog());
    this.forks =
        new ForkReader(
            new Signer(roster().cluster(), id(), folder.key()), outbox, log, driver.ownLog());
    this.outcomes = new Outcomes(this, log, driver.ownLog());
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
        folder.path(), folder.key(), folder.self(), roster(), folder.rosterSeal(), folder.disk());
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
   * the first call waits briefly for a hub.
   */
  public Entry end() throws IOException {
    awaitHubsOnce();
    learnQuotaUse();
    Entry end = Entry.of(id(), outbox.awaitAppended());
    awaitQueued(end.size());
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
    awaitQueued(entry().size());
    return log.place(entry, Deadline.after(ASK_HUBS_WAIT));
  }

  /**
   * Gives the records {@code [from, to)} of this unit's log, reading at a hub those that the outbox
   * lacks. Whoever keeps notes of the log brings them up to its {@link #end} with this.
   *
   * @throws LogUnreadException if no hub has shown one in time; all before it have been given
   */
  public void readLog(long from, long to, Duration timeout, LogVisitor visitor) throws IOException {
    awaitQueued(Math.min(to, entry().size()));
    log.read(from, to, Deadline.after(timeout), visitor);
  }

  /**
   * Waits until the records at these positions and their files are saved, or cannot be, or the time
   * is up. Tell a writer that its work is saved only on {@link WriteState#SAVED}.
   */
  public WriteOutcome awaitOutcome(Collection<Long> positions, Duration timeout)
      throws IOException {
    awaitQueued(entry().size());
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
    return Files.exists(folder.path().resolve(UnitBackup.MARK));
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
    return append(null, mapped(records, RecordVersions::ofApp), ids);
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
    awaitHubsOnce();
    requireNotRevoked();
    learnQuotaUse();
    RetryCheck retries = new RetryCheck(this, outbox, log, outcomes);
    return queued(
        write(
            mapped(records, retries::admit),
            false,
            retries::admitStored,
            all -> outbox.append(after, all, ids)));
  }

  /** Throws if the unit has heard that it is revoked. */
  public void requireNotRevoked() throws UnitRevokedException {
    if (driver.ask(this::isRevoked)) {
      throw new UnitRevokedException(name());
    }
  }

  /** See {@link Outbox#appendCarried}. It returns once the records are queued. */
  public Span appendCarried(Entry after, Iterator<FieldRecord> rest) throws IOException {
    return queued(
        write(rest, true, UnaryOperator.identity(), all -> outbox.appendCarried(after, all)));
  }

  private Span queued(Span span) throws AppendInDoubtException {
    try {
      awaitQueued(span.to());
    } catch (IOException e) {
      throw new AppendInDoubtException("The unit could not sync (" + e.getMessage() + ")", e);
    }
    return span;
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
    write(
        mapped(records.iterator(), RecordVersions::ofApp),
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
    driver.await(UnitNode::hasAskedHubs, ASK_HUBS_WAIT);
    driver.awaitRoster();
    driver.await(node -> !node.isBehind(), MOVE_UP_WAIT);
  }

  /**
   * Waits until all that has been appended is saved at today's hubs, and a current hub has shown
   * that the unit stands at the end of its saved log. A restored unit moves up to that end.
   *
   * @return why that is not so when the time is up, or null if it is
   */
  public @Nullable String settle(Duration timeout) throws IOException {
    return settle(timeout, () -> false);
  }

  /** The same, but it also ends soon after {@code calledOff} is true. */
  public @Nullable String settle(Duration timeout, BooleanSupplier calledOff) throws IOException {
    if (UnprovenRecords.mayExist(folder.disk())) {
      awaitHubs();
      resendUnproven();
    }
    awaitQueued(entry().size());
    long startNanos = System.nanoTime();
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    driver.handle(new UnitEvent.Settle(TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    while (true) {
      long leftNanos = timeoutNanos - (System.nanoTime() - startNanos);
      Duration turn = Duration.ofNanos(Math.min(leftNanos, SETTLE_TURN.toNanos()));
      if (driver.await(node -> node.unsettled() == null, turn)) {
        if (ownOutbox) {
          forgetLostFiles(Long.MAX_VALUE);
          attachments.mendNotes(outcomes::knownFilesAt);
          finishRestoring();
        }
        askDenials();
        learnQuotaUse();
        return null;
      }
      if (driver.ask(this::isRevoked)) {
        return "it has been revoked";
      }
      if (leftNanos <= SETTLE_TURN.toNanos() || calledOff.getAsBoolean()) {
        return driver
            .<Optional<String>>ask(node -> Optional.ofNullable(node.unsettled()))
            .orElse(null);
      }
    }
  }

  /**
   * For a settled unit: gives up the files that were noted for records of another log, from this
   * position on and past the end.
   */
  public void forgetLostFiles(long from) throws IOException {
    writing.lock();
    try {
      long size = entry().size();
      outbox.syncUpTo(size);
      attachments.forgetLost(Math.min(from, size), outbox);
    } finally {
      writing.unlock();
    }
  }

  /**
   * Where the hub's copy of the log ends, if the rest was given up. The hub then still shows the
   * longer head, for which no receipts can come.
   */
  @Nullable Peaks endOfCutLog(Duration timeout) throws IOException {
    driver.await(UnitNode::hasAskedHubs, timeout);
    return driver.await(node -> !node.isBehind(), ASK_HUBS_WAIT)
        ? null
        : driver.ownLog().endShortOfHead(forks.signer(), Deadline.after(timeout));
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
      askDenials();
    }
    return progress();
  }

  public Progress progress() {
    return driver.progress();
  }

  public UnitStatus status() {
    return status(progress().saved() + 1);
  }

  /** The status, with the copies of the first {@code size} records. */
  public UnitStatus status(long size) {
    return driver.ask(node -> {
      Progress progress = node.progress();
      Copies copies = node.copies(size);
      // A hub gives no receipt for records that it alone holds.
      int have = Math.max(copies.have(), progress.accepted() >= size ? 1 : 0);
      HubInfo hub = node.hub();
      String trouble =
          driver.trouble().isEmpty()
                  || (progress.unsaved() == 0 && hub != null && !attachments.trouble().isEmpty())
              ? attachments.trouble()
              : driver.trouble();
      return new UnitStatus(
          name(),
          progress.queued(),
          progress.accepted(),
          progress.saved(),
          progress.unsaved(),
          attachments.unsaved(),
          progress.saved() >= Math.min(size, progress.queued()) ? copies.need() : have,
          copies.need(),
          isRevoked(node),
          cutOff(node.roster()),
          hub == null ? null : hub.name(),
          trouble.isEmpty() ? null : trouble,
          roster().grants(id()) == null ? null : UnitStatus.Limits.of(driver.denials().latest()));
    });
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
    driver.stop();
    try (lock) {
      try {
        erase();
      } catch (IOException _) {
        // It is tried again when the unit is next open, and must not keep records from being
        // queued.
      }
      GivenOut.raise(folder.disk(), outbox, id(), progress().accepted());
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
    if (roster().orders().isEmpty()) {
      return;
    }
    writing.lock();
    try {
      erase();
    } finally {
      writing.unlock();
    }
  }

  private void erase() throws IOException {
    try (Attempts attempts = new Attempts()) {
      attempts.run(() -> attachments.erase(roster().erasures()));
      attempts.run(() -> outbox.wipe(roster().erasures()));
    }
  }

  private boolean mayProtect(@Nullable String kind) throws IOException {
    awaitHubsOnce();
    return kind == null ? !roster().protections().isEmpty() : roster().protection(kind) != null;
  }

  private interface OutboxWrite {
    Span of(Iterator<FieldRecord> records) throws IOException;
  }

  private Span write(
      Iterator<FieldRecord> records,
      boolean copies,
      UnaryOperator<FieldRecord> lastCheck,
      OutboxWrite write)
      throws IOException {
    Protector protector =
        new Protector(
            folder.key(), id(), outbox, attachments.staged(), _ -> false, driver.otherBranches());
    GrantCheck grants = new GrantCheck(folder, outbox);
    CurrentIds ids = new CurrentIds(folder, outbox, log);
    NotedRecords noted =
        new NotedRecords(
            mapped(
                fitting(records),
                record ->
                    grants.admit(
                        lastCheck.apply(
                            ids.protect(
                                record, roster(), one -> protector.protect(one, roster(), copies))),
                        roster(),
                        copies)),
            attachments,
            this::entry,
            copies);
    // The notes of a failed append must go before another takes their positions.
    writing.lock();
    try {
      Span span = write.of(noted);
      grants.commit(span.to());
      return span;
    } catch (IOException | RuntimeException e) {
      if (outbox.failure() == null) {
        noted.undo();
        protector.undo();
      }
      throw e;
    } finally {
      writing.unlock();
    }
  }

  private Iterator<FieldRecord> fitting(Iterator<FieldRecord> records) {
    return mapped(records, record -> RecordVersions.fitting(record, roster()));
  }

  private static Iterator<FieldRecord> mapped(
      Iterator<FieldRecord> records, UnaryOperator<FieldRecord> change) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return records.hasNext();
      }

      @Override
      public FieldRecord next() {
        return change.apply(records.next());
      }
    };
  }

  private void awaitHubsOnce() throws IOException {
    if (!hasAwaitedHubs) {
      awaitHubs();
      hasAwaitedHubs = true;
      resendUnproven();
    }
    driver.awaitRoster();
  }

  private void finishRestoring() throws IOException {
    try {
      if (isRestored() && forks.find(ASK_HUBS_WAIT) != null) {
        outbox.sync();
        Files.deleteIfExists(folder.path().resolve(UnitBackup.MARK));
      }
    } catch (LogUnreadException _) {
      // The mark stays until the unit settles again.
    }
  }

  private void askDenials() throws IOException {
    Progress now = progress();
    if (roster().grants(id()) != null && now.saved() > 0) {
      driver.askDenials(new Entry(id(), now.saved(), now.savedRoot()), ASK_HUBS_WAIT);
    }
  }

  /** A restored unit counts the records that it skipped, as far as a hub proves them in time. */
  private void learnQuotaUse() throws IOException {
    Grants grants = roster().grants(id());
    if (grants == null || !grants.present().hasQuota()) {
      return;
    }
    long size = outbox.queued().size();
    QuotaUse known = QuotaUse.noted(folder, grants).upTo(size, folder);
    if (known.isExact()) {
      return;
    }
    Grants.Used counted = log.countOn(known.exact(), size, Deadline.after(ASK_HUBS_WAIT));
    if (!counted.equals(known.exact())) {
      writing.lock();
      try {
        QuotaUse.exactly(counted).note(folder);
      } finally {
        writing.unlock();
      }
    }
  }

  /** It must not come before the hubs have been asked, or it would fork a restored unit's log. */
  private synchronized void resendUnproven() throws IOException {
    if (UnprovenRecords.mayExist(folder.disk()) && roster().allows(ReleaseLevel.V0_4)) {
      queued(outbox.appendCarried(null, UnprovenRecords.copies(folder.disk(), id()).iterator()));
      UnprovenRecords.noteChecked(folder.disk());
    }
  }

  /** What is written cannot be called off, so neither an interrupt nor a close ends the wait. */
  private void awaitQueued(long size) throws IOException {
    if (progress().queued() >= size) {
      return;
    }
    driver.requestSync(true);
    try {
      driver.await(_ -> progress().queued() >= size, ChronoUnit.FOREVER.getDuration());
    } catch (IOException interruptedOrClosed) {
      outbox.syncUpTo(size);
    }
  }

  /** Of a cut-off on another branch, the unit cannot tell how many of its own records it keeps. */
  private @Nullable Long cutOff(Roster roster) {
    UnitInfo self = roster.unit(id());
    Entry cutOff = self == null ? Entry.empty(id()) : self.cutOff();
    if (cutOff == null) {
      return null;
    }
    Peaks own = outbox.peaksAt(cutOff.size());
    return own == null || own.root().equals(cutOff.root()) ? cutOff.size() : 0;
  }

  private boolean isRevoked(UnitNode node) {
    UnitInfo self = node.roster().unit(id());
    return self == null || self.revoked();
  }
}
