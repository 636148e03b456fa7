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

/** Removes from a unit's disk what the authority has ordered erased, for those who must wait. */
final class UnitEraser {
  private final Outbox outbox;
  private final Attachments attachments;
  private final Driver driver;
  private final ReentrantLock writing;

  UnitEraser(Outbox outbox, Attachments attachments, Driver driver, ReentrantLock writing) {
    this.outbox = outbox;
    this.attachments = attachments;
    this.driver = driver;
    this.writing = writing;
  }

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
