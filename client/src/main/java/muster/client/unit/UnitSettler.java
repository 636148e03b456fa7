package muster.client.unit;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import muster.client.attach.Attachments;
import muster.client.outbox.Outbox;
import muster.client.outbox.UnprovenRecords;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import org.jspecify.annotations.Nullable;

/**
 * Brings a unit to the end of its saved log, so that one that was restored does not fork. The
 * second outbox of a carry is not its {@code ownOutbox}: that log is not the one that the notes are
 * of.
 */
final class UnitSettler {
  private static final Duration MOVE_UP_WAIT = Duration.ofSeconds(10);
  private static final Duration SETTLE_TURN = Duration.ofMillis(250);

  private final UnitFolder folder;
  private final boolean ownOutbox;
  private final Outbox outbox;
  private final Attachments attachments;
  private final Driver driver;
  private final ForkReader forks;
  private final Outcomes outcomes;
  private final UnitWriter writer;
  private final GrantNews grantNews;
  private final UnitStatuses statuses;
  private final ReentrantLock writing;
  private volatile boolean hasAwaitedHubs;

  UnitSettler(
      UnitFolder folder,
      boolean ownOutbox,
      Outbox outbox,
      Attachments attachments,
      Driver driver,
      ForkReader forks,
      Outcomes outcomes,
      UnitWriter writer,
      GrantNews grantNews,
      UnitStatuses statuses,
      ReentrantLock writing) {
    this.folder = folder;
    this.ownOutbox = ownOutbox;
    this.outbox = outbox;
    this.attachments = attachments;
    this.driver = driver;
    this.forks = forks;
    this.outcomes = outcomes;
    this.writer = writer;
    this.grantNews = grantNews;
    this.statuses = statuses;
    this.writing = writing;
  }

  boolean isRestored() {
    return Files.exists(folder.path().resolve(UnitBackup.MARK));
  }

  void awaitHubs() throws IOException {
    driver.await(UnitNode::hasAskedHubs, Unit.ASK_HUBS_WAIT);
    driver.awaitRoster();
    driver.await(node -> !node.isBehind(), MOVE_UP_WAIT);
  }

  void awaitHubsOnce() throws IOException {
    if (!hasAwaitedHubs) {
      awaitHubs();
      hasAwaitedHubs = true;
      resendUnproven();
    }
    driver.awaitRoster();
  }

  @Nullable String settle(Duration timeout, BooleanSupplier calledOff) throws IOException {
    if (UnprovenRecords.mayExist(folder.disk())) {
      awaitHubs();
      resendUnproven();
    }
    writer.awaitQueued(outbox.appended().size());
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
        grantNews.askDenials();
        grantNews.learnQuotaUse();
        return null;
      }
      if (driver.ask(statuses::isRevoked)) {
        return "it has been revoked";
      }
      if (leftNanos <= SETTLE_TURN.toNanos() || calledOff.getAsBoolean()) {
        return driver
            .<Optional<String>>ask(node -> Optional.ofNullable(node.unsettled()))
            .orElse(null);
      }
    }
  }

  void forgetLostFiles(long from) throws IOException {
    writing.lock();
    try {
      long size = outbox.appended().size();
      outbox.syncUpTo(size);
      attachments.forgetLost(Math.min(from, size), outbox);
    } finally {
      writing.unlock();
    }
  }

  @Nullable Peaks endOfCutLog(Duration timeout) throws IOException {
    driver.await(UnitNode::hasAskedHubs, timeout);
    return driver.await(node -> !node.isBehind(), Unit.ASK_HUBS_WAIT)
        ? null
        : driver.ownLog().endShortOfHead(forks.signer(), Deadline.after(timeout));
  }

  private void finishRestoring() throws IOException {
    try {
      if (isRestored() && forks.find(Unit.ASK_HUBS_WAIT) != null) {
        outbox.sync();
        Files.deleteIfExists(folder.path().resolve(UnitBackup.MARK));
      }
    } catch (LogUnreadException _) {
      // The mark stays until the unit settles again.
    }
  }

  /** It must not come before the hubs have been asked, or it would fork a restored unit's log. */
  private synchronized void resendUnproven() throws IOException {
    if (UnprovenRecords.mayExist(folder.disk()) && driver.roster().allows(ReleaseLevel.V0_4)) {
      writer.queued(
          outbox.appendCarried(
              null, UnprovenRecords.copies(folder.disk(), folder.self().id()).iterator()));
      UnprovenRecords.noteChecked(folder.disk());
    }
  }
}
