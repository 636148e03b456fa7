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

/** Works out a unit's {@link UnitStatus}. */
final class UnitStatuses {
  private final UnitFolder folder;
  private final Outbox outbox;
  private final Attachments attachments;
  private final Driver driver;

  UnitStatuses(UnitFolder folder, Outbox outbox, Attachments attachments, Driver driver) {
    this.folder = folder;
    this.outbox = outbox;
    this.attachments = attachments;
    this.driver = driver;
  }

  UnitStatus status(long size) {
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
          folder.self().name(),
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
          driver.roster().grants(folder.self().id()) == null ? null : UnitStatus.Limits.of(driver.denials().latest()));
    });
  }

  boolean isRevoked(UnitNode node) {
    UnitInfo self = node.roster().unit(folder.self().id());
    return self == null || self.revoked();
  }

  /** Of a cut-off on another branch, the unit cannot tell how many of its own records it keeps. */
  private @Nullable Long cutOff(Roster roster) {
    UnitInfo self = roster.unit(folder.self().id());
    Entry cutOff = self == null ? Entry.empty(folder.self().id()) : self.cutOff();
    if (cutOff == null) {
      return null;
    }
    Peaks own = outbox.peaksAt(cutOff.size());
    return own == null || own.root().equals(cutOff.root()) ? cutOff.size() : 0;
  }
}
