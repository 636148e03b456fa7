package muster.client.unit;

import muster.client.attach.Attachments;
import muster.client.outbox.Outbox;
import muster.proof.claim.Copies;
import muster.proof.log.Entry;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitNode;
import org.jspecify.annotations.Nullable;

/** Works out a unit's {@link UnitStatus}. */
record UnitStatuses(UnitFolder folder, Outbox outbox, Attachments attachments, Driver driver) {
  UnitStatus status(long size) {
    driver.noteAccepted(size);
    return driver.ask(node -> {
      Progress progress = driver.asNoted(node.progress());
      Copies copies = node.copies(size);
      // A hub gives no receipt for records that it alone holds.
      int have = Math.max(copies.have(), progress.accepted() >= size ? 1 : 0);
      HubInfo hub = node.hub();
      String trouble =
          driver.trouble().isEmpty()
                  || (progress.unsaved() == 0 && hub != null && !attachments.trouble().isEmpty())
              ? attachments.trouble()
              : driver.trouble();
      String undone = OtherBranches.advice(folder.path(), node.roster(), node.keptBranches());
      if (undone != null) {
        trouble = trouble.isEmpty() ? undone : trouble + ". " + undone;
      }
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
          driver.roster().grants(folder.self().id()) == null
              ? null
              : UnitStatus.Limits.of(driver.denials().latest()));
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
