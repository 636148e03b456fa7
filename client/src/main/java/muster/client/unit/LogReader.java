package muster.client.unit;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import muster.api.secret.Encrypter;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.Grants;
import muster.proof.roster.QuotaCharge;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;
import muster.protocol.wire.OwnLogMessage.AskRecords;
import muster.protocol.wire.OwnLogMessage.TellRecords;
import org.jspecify.annotations.Nullable;

/**
 * Reads any part of a unit's queued log: from the outbox where that keeps it, and else from a hub.
 * What a hub shows must lead to the unit's own root, and is not stored. Thread-safe.
 */
record LogReader(long unit, SigningKey key, Outbox outbox, Hubs hubs) {
  private static final int STRETCH_BYTES = 1 << 20;

  /** The hubs that have saved the log. */
  interface Hubs {
    /** The log as far as it is saved. */
    Entry saved();

    /**
     * An answer that {@linkplain TellRecords#isProved is proved}, or null if none comes in time.
     */
    @Nullable TellRecords ask(AskRecords question, Deadline deadline) throws IOException;
  }

  /** See {@link Unit#readLog}. */
  void read(long from, long to, Deadline deadline, LogVisitor visitor) throws IOException {
    Objects.checkFromToIndex(from, to, outbox.queued().size());
    for (long next = from; next < to; ) {
      Stretch stretch = firstOf(next, to, deadline);
      if (stretch == null) {
        throw new LogUnreadException(next);
      }
      next = visit(stretch.before(), stretch.records(), visitor);
    }
  }

  /** Gives the records that follow that log, and returns the position after them. */
  long visit(Peaks before, List<FieldRecord> records, LogVisitor visitor) throws IOException {
    Peaks log = before;
    for (FieldRecord record : records) {
      log = log.append(record.leafHash());
      visitor.record(record, new RecordId(unit, log.size() - 1, log.root()));
    }
    return log.size();
  }

  /** See {@link Unit#place}. */
  Lineage place(Entry entry, Deadline deadline) throws IOException {
    Lineage kept = outbox.place(entry);
    long last = entry.size() - 1;
    // Where a file begins, the outbox knows the root, but perhaps not the record before it.
    boolean mayBeReplaced = kept == Lineage.OFF_LOG && entry.unit() == unit && last >= 0;
    if (kept != Lineage.NOT_KEPT && !mayBeReplaced) {
      return kept;
    }
    Stretch shown = firstOf(last, entry.size(), deadline);
    if (shown != null) {
      return Entry.of(unit, shown.after()).equals(entry)
              || replaces(shown.records().getLast(), new RecordId(unit, last, entry.root()))
          ? Lineage.ON_LOG
          : Lineage.OFF_LOG;
    }
    if (kept == Lineage.NOT_KEPT && outbox.hasMissed(last)) {
      throw new LogUnreadException(last);
    }
    return kept;
  }

  /**
   * The origin that another copy of the unit has given the record with that id, as a hub shows it
   * in time, or else the id itself.
   */
  RecordId asReplacedElsewhere(RecordId id, Deadline deadline) throws IOException {
    Stretch shown =
        id.unit() == unit && outbox.hasMissed(id.position())
            ? firstOf(id.position(), id.position() + 1, deadline)
            : null;
    FieldRecord there = shown == null ? null : shown.records().getLast();
    return there != null && replaces(there, id)
        ? Objects.requireNonNull(there.details().origin())
        : id;
  }

  private boolean replaces(FieldRecord copy, RecordId id) {
    RecordId origin = copy.details().origin();
    return origin != null
        && origin.equals(
            origin.isMasked() ? ProtectedCopier.mask(id, copy, new Encrypter(key)) : id);
  }

  /**
   * The log as it was at a size of at least 1, or null if neither the outbox nor a hub shows it.
   */
  @Nullable Entry entryAt(long size, Deadline deadline) throws IOException {
    Stretch last = firstOf(size - 1, size, deadline);
    return last == null ? null : Entry.of(unit, last.after());
  }

  /** Gives the outbox the request ids that it has missed, as far as a hub shows them in time. */
  void learnMissedIds(Deadline deadline) throws IOException {
    for (var due = outbox.missedIds(); due != null; due = outbox.missedIds()) {
      Stretch stretch = firstOf(due.from(), due.to(), deadline);
      if (stretch == null) {
        return;
      }
      outbox.noteMissedIds(due.from(), stretch.records());
    }
  }

  /** Counts a quota's use on toward that size, as far as the records are shown in time. */
  Grants.Used countOn(Grants.Used before, long size, Deadline deadline) throws IOException {
    Grants.Used used = before;
    while (used.records() < size) {
      Stretch stretch = firstOf(used.records(), size, deadline);
      if (stretch == null) {
        break;
      }
      long bytes =
          stretch.records().stream().mapToLong(record -> QuotaCharge.of(unit, record)).sum();
      used = new Grants.Used(stretch.after().size(), used.bytes() + bytes);
    }
    return used;
  }

  private @Nullable Stretch firstOf(long from, long to, Deadline deadline) throws IOException {
    Stretch kept = outbox.read(from, to, STRETCH_BYTES);
    return kept != null ? kept : fetch(from, Math.min(to, outbox.keptFrom(from + 1)), deadline);
  }

  private @Nullable Stretch fetch(long from, long to, Deadline deadline) throws IOException {
    Entry saved = hubs.saved();
    TellRecords told =
        from < saved.size()
            ? hubs.ask(new AskRecords(saved, from, Math.min(to, saved.size())), deadline)
            : null;
    return told == null
        ? null
        : new Stretch(
            told.before(),
            told.records(),
            told.before().appendAll(FieldRecord.leafHashes(told.records())));
  }
}
