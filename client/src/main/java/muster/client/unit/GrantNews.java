package muster.client.unit;

import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import muster.client.outbox.Outbox;
import muster.proof.log.Entry;
import muster.proof.roster.Grants;
import muster.protocol.unit.Progress;

/** Learns from hubs how a unit stands against its grant: what is denied, and what it has used. */
record GrantNews(
    UnitFolder folder, Outbox outbox, Driver driver, LogReader log, ReentrantLock writing) {
  void askDenials() throws IOException {
    Progress now = driver.progress();
    if (driver.roster().grants(folder.self().id()) != null && now.saved() > 0) {
      driver.askDenials(
          new Entry(folder.self().id(), now.saved(), now.savedRoot()), Unit.ASK_HUBS_WAIT);
    }
  }

  /** A restored unit counts the records that it skipped, as far as a hub proves them in time. */
  void learnQuotaUse() throws IOException {
    Grants grants = driver.roster().grants(folder.self().id());
    if (grants == null || !grants.present().hasQuota()) {
      return;
    }
    long size = outbox.queued().size();
    QuotaUse known = QuotaUse.noted(folder, grants).upTo(size, folder);
    if (known.isExact()) {
      return;
    }
    Grants.Used counted = log.countOn(known.exact(), size, Deadline.after(Unit.ASK_HUBS_WAIT));
    if (!counted.equals(known.exact())) {
      writing.lock();
      try {
        QuotaUse.exactly(counted).note(folder);
      } finally {
        writing.unlock();
      }
    }
  }
}
