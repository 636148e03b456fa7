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

/** Learns from hubs how a unit stands against its grant: what is denied, and what it has used. */
final class GrantNews {
  private final UnitFolder folder;
  private final Outbox outbox;
  private final Driver driver;
  private final LogReader log;
  private final ReentrantLock writing;

  GrantNews(UnitFolder folder, Outbox outbox, Driver driver, LogReader log, ReentrantLock writing) {
    this.folder = folder;
    this.outbox = outbox;
    this.driver = driver;
    this.log = log;
    this.writing = writing;
  }

  void askDenials() throws IOException {
    Progress now = driver.progress();
    if (driver.roster().grants(folder.self().id()) != null && now.saved() > 0) {
      driver.askDenials(new Entry(folder.self().id(), now.saved(), now.savedRoot()), Unit.ASK_HUBS_WAIT);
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
