package muster.protocol.repair;

import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.tree.Peaks;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.RecordPart;
import muster.protocol.wire.Want;
import org.jspecify.annotations.Nullable;

/**
 * The logs whose next record is too large for one answer, and is pulled in parts that outlast any
 * link. The oldest few go first. A record stays with one donor for its {@link Tenure}, and a donor
 * gives one at a time, which bounds the memory.
 */
final class LargeRecords {
  private static final class Transfer {
    final long unit;
    final Tenure tenure = new Tenure();
    long position;

    /** Whether the record lengthens the log, and is not on a fork or a copy of a damaged one. */
    boolean isNew;

    @Nullable PullSource donor;

    /** What earlier donors gave. If the record then proves false, nobody can be blamed. */
    int inheritedBytes;

    /** Whether that has happened, so that each donor now starts afresh. */
    boolean spoiled;

    int recordBytes = RecordPart.MAX_RECORD_BYTES;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    Transfer(long unit) {
      this.unit = unit;
    }

    RecordPart.Start start() {
      return new RecordPart.Start(position, bytes.size());
    }

    void clear() {
      bytes = new ByteArrayOutputStream();
      inheritedBytes = 0;
    }
  }

  private final LogsOnDisk onDisk;
  private final Map<Long, Transfer> byUnit = new LinkedHashMap<>();
  private final Map<PullSource, Transfer> byDonor = new HashMap<>();
  private final BitSet ordinals = new BitSet();

  LargeRecords(LogsOnDisk onDisk) {
    this.onDisk = onDisk;
  }

  boolean isEmpty() {
    return byUnit.isEmpty();
  }

  /** Those of the logs, which other pulls must leave out. The caller must not change it. */
  BitSet ordinals() {
    return ordinals;
  }

  /** A peer says that the record at that position is large. */
  void note(long unit, long position) {
    if (!byUnit.containsKey(unit)) {
      Transfer transfer = new Transfer(unit);
      byUnit.put(unit, transfer);
      ordinals.set(UnitId.ordinal(unit));
      begin(transfer, position);
    }
  }

  /** Asks for the next part of at most so many records, from the donors that come first. */
  void plan(PartRound round, int most, int queueMillis) {
    int moving = 0;
    for (Transfer transfer : List.copyOf(byUnit.values())) {
      long unit = transfer.unit;
      if (transfer.isNew && transfer.position < onDisk.writtenSize(unit)) {
        forget(unit);
      } else if (moving < most && !round.donors().isEmpty()) {
        transfer.tenure.run(queueMillis, round.nowMillis());
        moving += round.needs().isAsked(unit) || advance(transfer, round) ? 1 : 0;
      }
    }
  }

  /** Says whether a part has been asked for, or soon will be. */
  private boolean advance(Transfer transfer, PartRound round) {
    long unit = transfer.unit;
    PullSource holder = transfer.donor;
    boolean keeps =
        holder != null
            && !transfer.tenure.isOver(
                transfer.bytes.size() - transfer.inheritedBytes, transfer.recordBytes);
    for (int index = 0; !keeps && index < round.donors().size(); index++) {
      PullSource other = round.donors().get(index);
      boolean free =
          !other.equals(holder) && other.mayBeAsked(round.nowMillis()) && !isBusy(other, round);
      Want want = free ? round.wantOf(other, unit) : null;
      if (want != null) {
        handOver(transfer, other);
        round.asker().ask(other, want, transfer.start());
        return true;
      }
    }
    if (holder == null || !holder.mayBeAsked(round.nowMillis())) {
      return keeps;
    }
    Want want = round.wantOf(holder, unit);
    if (want != null) {
      round.asker().ask(holder, want, transfer.start());
    }
    return keeps || want != null;
  }

  private void handOver(Transfer transfer, PullSource donor) {
    if (transfer.donor != null) {
      transfer.tenure.passOn();
      byDonor.remove(transfer.donor);
    }
    if (transfer.spoiled) {
      transfer.clear();
    }
    transfer.inheritedBytes = transfer.bytes.size();
    transfer.donor = donor;
    Transfer dropped = byDonor.put(donor, transfer);
    if (dropped != null) {
      dropped.donor = null;
      dropped.clear();
    }
  }

  private boolean isBusy(PullSource donor, PartRound round) {
    Transfer own = byDonor.get(donor);
    return own != null
        && (round.needs().isAsked(own.unit) || round.wantOf(donor, own.unit) != null);
  }

  /**
   * Takes the part that ends an answer, and gives the record if that completes it.
   *
   * @throws MalformedException if the parts make no record
   */
  @Nullable Run add(PullSource donor, Pull pull, RecordPart part) {
    Transfer transfer = byUnit.get(part.unit());
    if (pull.start() == null || transfer == null || !donor.equals(transfer.donor)) {
      note(part.unit(), part.position());
      return null;
    }
    // The key beside a record may be erased between two parts.
    if (part.position() != transfer.position || part.recordBytes() != transfer.recordBytes) {
      begin(transfer, part.position());
      transfer.recordBytes = part.recordBytes();
    }
    if (part.offset() == transfer.bytes.size()) {
      transfer.bytes.writeBytes(part.bytes().toArray());
    }
    if (transfer.bytes.size() < transfer.recordBytes) {
      return null;
    }
    byte[] whole = transfer.bytes.toByteArray();
    if (transfer.inheritedBytes > 0 && !isSealed(whole, part)) {
      transfer.spoiled = true;
      transfer.clear();
      return null;
    }
    forget(part.unit());
    return runOf(whole, part);
  }

  private static Run runOf(byte[] record, RecordPart last) {
    List<FieldRecord> records = List.of(FieldRecord.inPlaceWithKey(record, 0, record.length));
    return new Run(last.position(), null, records, last.seal());
  }

  private boolean isSealed(byte[] record, RecordPart last) {
    try {
      Run run = runOf(record, last);
      return run.sealedAfter(Peaks.EMPTY) != null
          || onDisk.written(run.unit()).stream()
              .filter(branch -> branch.size() >= run.start())
              .anyMatch(branch -> run.sealedAfter(Peaks.of(branch, run.start())) != null);
    } catch (MalformedException _) {
      return false;
    }
  }

  /**
   * A donor has answered a pull for a part with whole records, or with nothing. It may be lying, so
   * what has come of a new record is kept until the log has one there.
   */
  void gaveNoPart(PullSource donor, long unit, boolean gaveRecords) {
    Transfer transfer = byUnit.get(unit);
    if (transfer != null
        && donor.equals(transfer.donor)
        && (transfer.bytes.size() == 0 || (gaveRecords && !transfer.isNew))) {
      forget(unit);
    }
  }

  private void begin(Transfer transfer, long position) {
    transfer.position = position;
    transfer.isNew = position >= onDisk.writtenSize(transfer.unit);
    transfer.clear();
  }

  private void forget(long unit) {
    Transfer transfer = byUnit.remove(unit);
    if (transfer != null) {
      byDonor.remove(transfer.donor);
      ordinals.clear(UnitId.ordinal(unit));
    }
  }
}
