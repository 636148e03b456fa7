package muster.client.decision;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import muster.client.input.RefusedException;
import muster.client.read.Question;
import muster.client.unit.QuotaUse;
import muster.client.unit.UnitFolder;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.roster.Grants;
import muster.proof.roster.Grants.Used;
import muster.proof.roster.WriteGrant;

/** Keeps a unit that has lost count of its bytes from a go whose records hubs would deny. */
final class QuotaCheck {
  private final long size;
  private Used used;
  private long lastBytes;

  private QuotaCheck(Used from, long size) {
    this.used = from;
    this.size = size;
  }

  /**
   * Learns from the hub the sizes that the unit does not know, if any. Throws {@link
   * RefusedException} if it cannot, or if the records then pass the quota.
   */
  static void requireRoom(
      List<FieldRecord> records,
      UnitFolder folder,
      OwnLog log,
      Dispatcher.HubOpener hub,
      Duration fresh)
      throws IOException {
    Grants grants = folder.roster().grants(folder.self().id());
    if (grants == null || !grants.present().hasQuota()) {
      return;
    }
    long size = log.end().size();
    QuotaUse use = QuotaUse.noted(folder, grants).upTo(size, folder);
    if (use.isExact()) {
      return;
    }
    QuotaCheck count = new QuotaCheck(use.exact(), size);
    try {
      CheckedRead.of(hub.open(), List.of(), new OwnKnowledge(log, List.of()), fresh)
          .visit(Question.ofUnit(folder.self().name(), use.exact().records()), count::add);
    } catch (IOException e) {
      throw unknown(String.valueOf(e.getMessage()));
    }
    use = QuotaUse.exactly(count.used).upTo(size, folder);
    if (!use.isExact()) {
      throw unknown("It lacks some.");
    }
    use.note(folder);
    use.requireRoom(records.stream().mapToLong(WriteGrant::bytesOf).sum(), grants.present());
  }

  /** Rows come by position. Of a forked log, the largest record at each is counted. */
  private void add(Result row) {
    if (row instanceof Report report && report.id().position() < size) {
      long counted = report.id().position() < used.records() ? lastBytes : 0;
      lastBytes = Math.max(counted, WriteGrant.bytesOf(report.toBlankRecord()));
      used = new Used(report.id().position() + 1, used.bytes() - counted + lastBytes);
    }
  }

  private static RefusedException unknown(String why) {
    return new RefusedException(
        "This unit does not know how much of its quota is left, and the hub did not list its records. "
            + why,
        "Nothing was written. Decide once with a token that reads every kind, or have the authority set the quota again.");
  }
}
