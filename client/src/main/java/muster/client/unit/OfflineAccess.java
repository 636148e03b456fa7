package muster.client.unit;

import java.io.IOException;
import java.util.Comparator;
import muster.api.pouch.Homecoming;
import muster.api.pouch.ParcelReply;
import muster.client.attach.Attachments;
import muster.client.attach.CarriedFiles;
import muster.client.outbox.KeptLog;
import muster.client.outbox.Outbox;
import muster.proof.log.Entry;
import muster.proof.tree.Peaks;
import muster.protocol.unit.CarriedReceipts;
import muster.protocol.unit.SharedChecks;
import muster.protocol.unit.UnitEvent;

/** What a mirror and a pouch need of an open unit. None of it waits for a hub. */
public final class OfflineAccess {
  private final UnitFolder folder;
  private final Outbox outbox;
  private final Attachments attachments;
  private final Driver driver;
  private final UnitEraser eraser;

  OfflineAccess(
      UnitFolder folder, Outbox outbox, Attachments attachments, Driver driver, UnitEraser eraser) {
    this.folder = folder;
    this.outbox = outbox;
    this.attachments = attachments;
    this.driver = driver;
    this.eraser = eraser;
  }

  public KeptLog kept() {
    return KeptLog.of(outbox);
  }

  /** Encrypts what the roster now wants encrypted, and returns the size of the log. */
  public long protectQueue() throws IOException {
    return driver.protectQueue();
  }

  /**
   * Notes durably that the log up to there is leaving, so that it is never rewritten. Call it once
   * the copy is whole and synced, just before that gets the name under which it is delivered.
   *
   * @throws IOException if the copy must not leave, as when it lacks a newer protection
   */
  public void giveOut(Entry end) throws IOException {
    driver.giveOut(end);
  }

  /** Checks all of it, and notes durably what that saves. */
  public void take(Homecoming brought) throws IOException {
    driver.handle(
        new UnitEvent.Carried(
            brought.rosters(),
            brought
                .all(ParcelReply.RecordsSaved.class)
                .map(ParcelReply.RecordsSaved::receipts)
                .sorted(Comparator.comparingLong(some -> -some.head().size()))
                .toList()));
    // The first writes down what is saved, and the second makes that last.
    outbox.sync();
    outbox.sync();
    if (driver.roster().lastForcedEpoch() > 0) {
      brought.all(ParcelReply.RecordsSaved.class).forEach(some -> noteGivenBack(some.receipts()));
    }
    new CarriedFiles(folder.path(), folder.key())
        .take(
            brought.all(ParcelReply.FileSaved.class).toList(),
            attachments,
            driver.progress().saved(),
            driver.roster());
    eraser.finish();
  }

  private void noteGivenBack(CarriedReceipts some) {
    long size = some.head().size();
    Peaks own = size <= outbox.saved() ? outbox.peaksAt(size) : null;
    if (own != null
        && Entry.of(folder.self().id(), own).equals(some.head().entry())
        && some.count(driver.roster(), new SharedChecks(), _ -> {}).saved()) {
      GivenBack.raise(folder.disk(), driver.roster(), size < outbox.saved() ? size : GivenBack.ALL);
    }
  }
}
