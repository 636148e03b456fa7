package muster.client.unit;

import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import muster.client.attach.Attachments;
import muster.client.outbox.Outbox;
import muster.io.disk.Attempts;

/** Removes from a unit's disk what the authority has ordered erased, for those who must wait. */
record UnitEraser(Outbox outbox, Attachments attachments, Driver driver, ReentrantLock writing) {
  void finish() throws IOException {
    if (driver.roster().orders().isEmpty()) {
      return;
    }
    writing.lock();
    try {
      erase();
    } finally {
      writing.unlock();
    }
  }

  void erase() throws IOException {
    try (Attempts attempts = new Attempts()) {
      attempts.run(() -> attachments.erase(driver.roster().erasures()));
      attempts.run(() -> outbox.wipe(driver.roster().erasures()));
    }
  }
}
