package muster.client.unit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.proof.log.Entry;
import muster.proof.tree.Peaks;
import muster.protocol.unit.Signer;
import muster.protocol.wire.OwnLogMessage.AskRecords;
import muster.protocol.wire.OwnLogMessage.TellRecords;
import org.jspecify.annotations.Nullable;

/** Reads at a hub what other copies of a unit wrote on other branches of its log. Thread-safe. */
record ForkReader(Signer signer, Outbox outbox, LogReader own, OwnLogRequests hub) {
  /** Notes them as the work of other copies, and gives their ends, or null if no hub tells. */
  @Nullable List<Entry> find(Duration timeout) throws IOException {
    List<OwnLogRequests.End> ends = hub.ends(signer, Deadline.after(timeout));
    if (ends == null) {
      return null;
    }
    List<Entry> others = new ArrayList<>();
    for (OwnLogRequests.End each : ends) {
      Entry end = Entry.of(signer.unit(), each.log());
      if (!isOwn(end, timeout)) {
        outbox.noteOtherCopy(end.size());
        others.add(end);
      }
    }
    return others;
  }

  /** See {@link Unit#readOtherBranches}. */
  boolean read(Duration timeout, LogVisitor visitor) throws IOException {
    List<Entry> others = find(timeout);
    if (others == null) {
      return false;
    }
    for (Entry branch : others) {
      for (long next = sharedSize(branch, timeout); next < branch.size(); ) {
        TellRecords told = ask(new AskRecords(branch, next, branch.size()), timeout);
        next = own.visit(told.before(), told.records(), visitor);
      }
    }
    return true;
  }

  /** How many records that branch and the unit's own have in common. */
  private long sharedSize(Entry branch, Duration timeout) throws IOException {
    long shared = 0;
    for (long apart = branch.size(); apart - shared > 1; ) {
      long middle = shared + (apart - shared) / 2;
      Peaks prefix = ask(new AskRecords(branch, middle, middle + 1), timeout).before();
      if (isOwn(Entry.of(signer.unit(), prefix), timeout)) {
        shared = middle;
      } else {
        apart = middle;
      }
    }
    return shared;
  }

  private boolean isOwn(Entry entry, Duration timeout) throws IOException {
    Lineage place = own.place(entry, Deadline.after(timeout));
    if (place == Lineage.NOT_KEPT) {
      throw new LogUnreadException(entry.size() - 1);
    }
    return place == Lineage.ON_LOG;
  }

  private TellRecords ask(AskRecords question, Duration timeout) throws IOException {
    TellRecords told = hub.ask(question, Deadline.after(timeout));
    if (told == null) {
      throw new LogUnreadException(question.from());
    }
    return told;
  }
}
