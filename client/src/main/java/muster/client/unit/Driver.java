package muster.client.unit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import muster.client.attach.Attachments;
import muster.client.attach.UploadRunner;
import muster.client.outbox.GivenOut;
import muster.client.outbox.Outbox;
import muster.io.address.AddressBook;
import muster.io.folder.RosterFile;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.runner.UnitHost;
import muster.protocol.runner.UnitRunner;
import muster.protocol.unit.OtherBranch;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.GrantMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.OwnLogMessage;
import muster.protocol.wire.UnitMessage;

/**
 * Runs a {@link UnitNode}. Whichever thread has an event handles it under one lock and carries out
 * the effects. One platform thread keeps the time, and another syncs the outbox. Virtual ones would
 * wait for whatever else the process runs on their carriers.
 */
final class Driver implements UnitHost, UploadRunner.RecordSide {
  private static final UnitEvent TICK = new UnitEvent.Tick();
  private static final long ASK_DENIALS_EVERY_MILLIS = 10_000;
  private static final long WIPE_AGAIN_MILLIS = 10_000;

  /** Most records are saved by then, and a later sync of the outbox has said so at no cost. */
  private static final long NOTE_AFTER_MILLIS = 2_000;

  private final UnitFolder folder;
  private final UnitOptions options;
  private final Outbox outbox;
  private final AddressBook addresses;
  private final UnitNode node;
  private final UnitRunner runner;
  private final UploadRunner uploads;
  private final KnownDenials denials;
  private final OwnLogRequests ownLog;
  private final GivenOut givenOut;
  private final LateProtection lateProtection;
  private final Lock writing;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();

  /** Each of its threads holds the read lock for as long as it runs. */
  private final ReadWriteLock running = new ReentrantReadWriteLock();

  private final Semaphore syncWanted = new Semaphore(0);
  private final Semaphore syncUrgent = new Semaphore(0);
  private final Thread timer =
      Thread.ofPlatform()
          .daemon()
          .name("unit-timer")
          .unstarted(() -> runUntilStopped(this::keepTime));
  private volatile Progress progress;
  private volatile Roster roster;
  private volatile List<Roster> otherBranches;
  private volatile List<OtherBranch> keptBranches;
  private volatile boolean stopped;
  private volatile boolean wipeIsPaused;
  private boolean isProtecting;
  private int givenBackInEpoch;

  private volatile boolean isNotePlanned;

  /** How many records the syncing thread is to note as accepted. */
  private volatile long dueNote;

  private long wakeAtMillis = Long.MIN_VALUE;

  /** When the timer's thread next looks at that. It is not woken to be told of a later time. */
  private long ringsAtMillis = Long.MIN_VALUE;

  private long askDenialsAtMillis = Long.MIN_VALUE;

  /** Each append holds {@code writing}, which is taken before this driver's own lock. */
  Driver(
      UnitFolder folder, UnitOptions options, Outbox outbox, Attachments attachments, Lock writing)
      throws IOException {
    this.writing = writing;
    this.folder = folder;
    this.options = options;
    this.outbox = outbox;
    this.addresses = AddressBook.on(folder.disk());
    this.node = new UnitNode(folder.logKey(), folder.roster(), outbox, options.checks());
    this.runner = new UnitRunner(node, this);
    this.givenOut = new GivenOut(folder.disk(), outbox, folder.self().id());
    this.lateProtection =
        new LateProtection(folder, outbox, attachments, givenOut, runner::closeThoseGiven);
    node.rosterSealedBy(folder.rosterSeal());
    node.keepBranches(folder.others());
    this.otherBranches = node.otherBranches();
    this.keptBranches = node.keptBranches();
    this.progress = node.progress();
    this.roster = node.roster();
    this.uploads = new UploadRunner(attachments, this, options.clock());
    this.denials = new KnownDenials(folder, outbox);
    this.ownLog = new OwnLogRequests(folder.self().id(), this);
  }

  void start() {
    boolean _ = storeBranches();
    handle(options.hubs() == null ? TICK : new UnitEvent.UseHubs(options.hubs()));
    timer.start();
    wantWipe();
    Thread.ofVirtual().name("unit-uploads").start(() -> runUntilStopped(uploads::run));
    Thread.ofPlatform().daemon().name("unit-sync").start(() -> runUntilStopped(this::keepSyncing));
  }

  /** It takes no lock, so it works even on a unit that is stuck. */
  void stop() {
    stopped = true;
    uploads.stop();
    requestSync(true);
    LockSupport.unpark(timer);
    runner.closeAll();
  }

  /** Stops, and waits until nothing writes to the folder, unless its own listener is the caller. */
  void finish() {
    stop();
    if (!lock.isHeldByCurrentThread()) {
      running.writeLock().lock();
      try {
        handle(TICK);
      } finally {
        running.writeLock().unlock();
      }
    }
  }

  @Override
  public Progress progress() {
    return progress;
  }

  /** Makes it last that the first {@code size} records are accepted, if they are not yet saved. */
  void noteAccepted(long size) {
    Progress now = progress;
    if (now.saved() < size && size <= now.accepted()) {
      givenOut.raise(now.accepted());
    }
  }

  /** Calls no record accepted that the unit could forget, and then replace. */
  Progress asNoted(Progress now) {
    long accepted = Math.min(now.accepted(), Math.max(now.saved(), givenOut.size()));
    return new Progress(
        now.queued(), accepted, now.saved(), now.savedRoot(), now.copies(), now.needed());
  }

  @Override
  public Roster roster() {
    return roster;
  }

  /** Appends that come during a sync share the next one. */
  void requestSync(boolean awaited) {
    if (awaited || outbox.appended().size() - outbox.queued().size() >= UnitNode.AMPLE_RECORDS) {
      syncUrgent.release();
    }
    syncWanted.release();
  }

  <T> T ask(Function<UnitNode, T> question) {
    lock.lock();
    try {
      return question.apply(node);
    } finally {
      lock.unlock();
    }
  }

  /** Waits until the condition holds, and says whether it does. It throws if the outbox fails. */
  boolean await(Predicate<UnitNode> condition, Duration timeout) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    lock.lock();
    try {
      while (!condition.test(node)) {
        IOException failure = outbox.failure();
        if (failure != null || stopped) {
          throw new IOException(
              failure == null ? "The unit is closed." : failure.getMessage(), failure);
        }
        if (deadline.isOver()) {
          return false;
        }
        var _ = changed.awaitNanos(TimeUnit.NANOSECONDS.convert(deadline.left()));
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the unit.");
    } finally {
      lock.unlock();
    }
  }

  OwnLogRequests ownLog() {
    return ownLog;
  }

  /** Waits while {@link UnitNode#awaitsRoster}, which may end with no event. */
  void awaitRoster() throws IOException {
    for (boolean known = false; !known; ) {
      known = await(_ -> !node.awaitsRoster(options.clock().get()), Duration.ofMillis(250));
    }
  }

  List<Roster> otherBranches() {
    return otherBranches;
  }

  KnownDenials denials() {
    return denials;
  }

  /**
   * Asks the hub in use which of these saved records are denied, unless that is known. It leaves a
   * hub that is silent or wrong.
   */
  void askDenials(Entry saved, Duration timeout) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    long rosterSize = roster.size();
    for (boolean hasLeft = false; !denials.covers(saved.size(), rosterSize); ) {
      long link = link();
      if (link < 0 || deadline.isOver()) {
        return;
      }
      Deadline due = denials.dueFrom(link);
      send(link, denials.question(rosterSize, saved));
      boolean heard =
          await(
              now ->
                  denials.covers(saved.size(), rosterSize)
                      || (now.link() >= 0 && now.link() != link),
              deadline.leftUpTo(due.left()));
      if (!heard && denials.givesUpOn(link)) {
        handle(new UnitEvent.Closed(link, "did not say which records are denied"));
        deadline = hasLeft ? deadline : Deadline.after(timeout);
        hasLeft = true;
        await(now -> now.link() >= 0, deadline.left());
      }
    }
  }

  @Override
  public long link() {
    return ask(UnitNode::link);
  }

  @Override
  public void send(long link, Message message) {
    if (!stopped) {
      runner.send(link, message);
    }
  }

  @Override
  public void handle(UnitEvent event) {
    if (event instanceof UnitEvent.Received(long _, AttachmentMessage message)) {
      uploads.receive(message);
      return;
    }
    lock.lock();
    try {
      if (!stopped && event instanceof UnitEvent.Received(long _, GrantMessage.TellDenials told)) {
        denials.receive(told, roster.grants(folder.self().id()));
      } else if (event instanceof UnitEvent.Received(long _, OwnLogMessage told)) {
        ownLog.receive(told);
      } else if (!stopped) {
        runner.accept(event);
        otherBranches = node.otherBranches();
        if (!keptBranches.equals(node.keptBranches())) {
          keptBranches = node.keptBranches();
          boolean _ = storeBranches();
        }
        if (!roster.equals(node.roster())) {
          if (!roster.protectionChanges().equals(node.roster().protectionChanges())) {
            // An import reads from the note which of its rows will stay as they are.
            noteAccepted(progress.accepted());
          }
          roster = node.roster();
          wantWipe();
        }
        askDenialsIfDue();
      }
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** So that the status knows of denied records for which nobody waited. */
  private void askDenialsIfDue() {
    long unit = folder.self().id();
    if (roster.grants(unit) != null
        && progress.saved() > 0
        && node.link() >= 0
        && !denials.covers(progress.saved(), roster.size())
        && options.clock().get().millis() >= askDenialsAtMillis) {
      askDenialsAtMillis = options.clock().get().millis() + ASK_DENIALS_EVERY_MILLIS;
      Entry saved = new Entry(unit, progress.saved(), progress.savedRoot());
      send(node.link(), denials.question(roster.size(), saved));
    }
  }

  @Override
  public Moment now() {
    return options.clock().get();
  }

  @Override
  public void wakeAt(long millis) {
    if (millis < ringsAtMillis) {
      ringsAtMillis = millis;
      LockSupport.unpark(timer);
    }
    wakeAtMillis = millis;
  }

  @Override
  public Connection dial(UnitEffect.Dial dial) {
    Connection link =
        new LinkRunner(dial, options.connector(), addresses, folder.logKey(), this::handle);
    Message device = folder.presentTo(dial.hub().key());
    if (device != null) {
      link.send(device);
    }
    return link;
  }

  @Override
  public void storeRoster(Run run) {
    try {
      if (storeBranches()) {
        RosterFile.write(folder.disk(), run);
      }
    } catch (IOException diskFull) {
      // It stays in memory, and after a restart a hub sends the changes again.
    }
  }

  /** It may fail, since a unit with a full disk must go on sending. */
  private boolean storeBranches() {
    try {
      if (!node.keptBranches().isEmpty()) {
        OtherBranches.add(folder.path(), node.roster(), node.keptBranches());
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  List<OtherBranch> keptBranches() {
    return keptBranches;
  }

  @Override
  public void report(Progress news) {
    if (news.saved() > progress.saved() && node.roster().lastForcedEpoch() > givenBackInEpoch) {
      // No hub signs for a record without those before it.
      givenBackInEpoch = node.roster().lastForcedEpoch();
      GivenBack.raise(folder.disk(), node.roster(), GivenBack.ALL);
    }
    progress = news;
    if (!stopped) {
      planNote();
      tellListener(news);
    }
  }

  /** So that a unit which nobody asks also knows, after a power cut, what hubs have. */
  private void planNote() {
    long accepted = progress.accepted();
    if (!isNotePlanned && accepted > Math.max(dueNote, outbox.durablySaved())) {
      isNotePlanned = true;
      CompletableFuture.delayedExecutor(NOTE_AFTER_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> {
            dueNote = accepted;
            isNotePlanned = false;
            if (!stopped && accepted > outbox.durablySaved()) {
              syncWanted.release();
            }
            planNote();
          });
    }
  }

  /** Records that should have been encrypted stay here until they are. */
  @Override
  public boolean lets(long link, UnitMessage.Append append) {
    long accepted = node.progress().accepted();
    // A trial on a spare link has only what a hub has accepted, and is no news to the protection.
    if ((link != node.link() && append.run().end() <= accepted)
        || lateProtection.lets(link, append.run(), accepted, node.roster(), node.otherBranches())) {
      return !stopped;
    }
    if (!isProtecting) {
      isProtecting = true;
      Thread.ofPlatform().daemon().name("unit-protect").start(() -> runUntilStopped(this::protect));
    }
    return false;
  }

  /** See {@link OfflineAccess#protectQueue}. */
  long protectQueue() throws IOException {
    writing.lock();
    lock.lock();
    try {
      outbox.sync();
      if (lateProtection.protectRest(progress.accepted(), roster, otherBranches)) {
        startLinksAgain();
      }
      return outbox.queued().size();
    } finally {
      lock.unlock();
      writing.unlock();
    }
  }

  /** See {@link OfflineAccess#giveOut}. */
  void giveOut(Entry end) throws IOException {
    lock.lock();
    try {
      lateProtection.giveOut(end, progress.accepted(), roster, otherBranches);
    } finally {
      lock.unlock();
    }
  }

  /** Every link has been told of the old log. */
  private void startLinksAgain() {
    for (long link : runner.links()) {
      handle(new UnitEvent.Closed(link, "was left while queued records were encrypted"));
    }
    wantWipe();
    handle(TICK);
  }

  private void protect() {
    writing.lock();
    lock.lock();
    try {
      isProtecting = false;
      if (!stopped && lateProtection.protect(progress.accepted(), roster, otherBranches)) {
        startLinksAgain();
      }
      handle(TICK);
    } finally {
      lock.unlock();
      writing.unlock();
    }
  }

  /** Why records are not being saved, or nothing. */
  String trouble() {
    return ask(_ -> lateProtection.trouble().isEmpty() ? node.trouble() : lateProtection.trouble());
  }

  /** The app's fault is reported as the JVM reports any other, and is no reason to stop saving. */
  private void tellListener(Progress news) {
    try {
      options.listener().accept(news);
    } catch (Throwable e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }

  /** If one of its threads dies, the unit stops, so that nobody waits for that thread. */
  private void runUntilStopped(Runnable loop) {
    running.readLock().lock();
    try {
      loop.run();
    } catch (Throwable e) {
      stop();
      handle(TICK);
      throw e;
    } finally {
      running.readLock().unlock();
    }
  }

  private void keepTime() {
    while (!stopped) {
      long leftMillis = ask(_ -> setTimer() - options.clock().get().millis());
      if (leftMillis > 0 && !stopped) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(leftMillis));
      } else {
        handle(TICK);
      }
    }
    // A last event may have dialled while the unit was being stopped.
    handle(TICK);
    runner.closeAll();
  }

  private long setTimer() {
    ringsAtMillis = wakeAtMillis;
    return wakeAtMillis;
  }

  /** Records that nobody waits for share one sync, which is to end as their batch falls due. */
  private void awaitBatch(long syncMillis) {
    if (stopped || syncUrgent.availablePermits() > 0) {
      return;
    }
    long leftMillis = ask(node -> node.syncSlackMillis(options.clock().get()));
    try {
      var _ = syncUrgent.tryAcquire(leftMillis - syncMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      // Syncing early does no harm.
    }
  }

  private void keepSyncing() {
    long syncMillis = 0;
    while (!stopped && outbox.failure() == null) {
      syncWanted.acquireUninterruptibly();
      awaitBatch(syncMillis);
      long startNanos = System.nanoTime();
      SyncTurns.OF_PROCESS.run(this::sync);
      syncMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      handle(TICK);
      wipeMore();
    }
  }

  private void sync() {
    syncWanted.drainPermits();
    syncUrgent.drainPermits();
    try {
      if (!stopped) {
        outbox.sync();
        givenOut.raise(dueNote);
      }
    } catch (IOException kept) {
      // The outbox keeps the cause, and the tick wakes those who wait to hear it.
    }
  }

  private void wantWipe() {
    if (!roster.orders().isEmpty()) {
      syncWanted.release();
    }
  }

  private void wipeMore() {
    try {
      if (!stopped && !wipeIsPaused && outbox.wipeMore(roster.erasures())) {
        requestSync(true);
      }
    } catch (IOException _) {
      // Unit.finishErasing reports it. A bad sector is slow, and must not delay every sync.
      wipeIsPaused = true;
      CompletableFuture.delayedExecutor(WIPE_AGAIN_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> {
            wipeIsPaused = false;
            wantWipe();
          });
    }
  }
}
