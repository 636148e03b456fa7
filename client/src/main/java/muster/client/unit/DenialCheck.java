package muster.client.unit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.QuotaCharge;
import muster.proof.roster.WriteGrant;
import muster.protocol.unit.UnitLog.Stretch;
import org.jspecify.annotations.Nullable;

/** Holds a hub's word on denied records against the signed grants and the outbox. */
final class DenialCheck {
  private static final int STRETCH_BYTES = 1 << 20;

  /** A grant that may cover the first {@code size} records, and whether it surely does. */
  private record Cover(WriteGrant grant, long size, boolean isSure) {}

  private final long unit;
  private final Outbox outbox;

  /** Of the whole log, or null if the unit has not counted it all. */
  private final Grants.@Nullable Used used;

  private final List<Cover> covers = new ArrayList<>();

  /** For records from that position on. */
  DenialCheck(UnitFolder folder, Outbox outbox, Grants grants, long from) throws IOException {
    this.unit = folder.self().id();
    this.outbox = outbox;
    QuotaUse use =
        grants.present().hasQuota()
                || grants.ended().stream()
                    .anyMatch(one -> one.grant().hasQuota() && from < one.cutOff().size())
            ? QuotaUse.noted(folder, grants).upTo(outbox.queued().size(), folder)
            : null;
    this.used = use != null && use.isExact() ? use.exact() : null;
    covers.add(new Cover(grants.present(), Long.MAX_VALUE, true));
    for (Grants.Ended one : grants.ended()) {
      boolean isSure = outbox.place(one.cutOff()) == Lineage.ON_LOG;
      covers.add(new Cover(one.grant(), one.cutOff().size(), isSure));
    }
  }

  /** Whether it is surely wrong about one of the kept records in {@code [from, to)}. */
  boolean refutes(UnitStatus.Limits told, long from, long to) {
    long position = outbox.keptFrom(Math.max(0, from));
    long allBytes = used == null ? WriteGrant.NO_QUOTA : used.bytes();
    boolean mayPassQuota = covers.stream().anyMatch(one -> allBytes > one.grant.quotaBytes());
    Long before = position < to && mayPassQuota ? bytesBefore(position) : null;
    long leastBytes = before == null ? 0 : before;
    while (position < to) {
      Stretch kept = outbox.read(outbox.keptFrom(position), to, STRETCH_BYTES);
      if (kept == null) {
        return false;
      }
      position = kept.before().size();
      for (FieldRecord record : kept.records()) {
        leastBytes += QuotaCharge.of(unit, record);
        if (isWrongAbout(
            record, position++, leastBytes, before == null ? allBytes : leastBytes, told)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The log's bytes, with that record, lie between the two bounds. */
  private boolean isWrongAbout(
      FieldRecord record, long position, long leastBytes, long mostBytes, UnitStatus.Limits told) {
    List<Cover> possible =
        covers.stream()
            .filter(one -> position < one.size && leastBytes <= one.grant.quotaBytes())
            .toList();
    List<Cover> sure =
        possible.stream().filter(one -> one.isSure && mostBytes <= one.grant.quotaBytes()).toList();
    if (told.denied().listedIn(position, position + 1) > 0) {
      return sure.stream().anyMatch(one -> one.grant.allows(unit, record));
    }
    boolean isSaidToCount = position >= told.denied().listedFrom();
    if (isSaidToCount && possible.stream().noneMatch(one -> one.grant.allows(unit, record))) {
      return true;
    }
    if (told.supersedesDenied().listedIn(position, position + 1) > 0) {
      return record.supersedes().stream().allMatch(id -> surelyEnds(id, sure));
    }
    return isSaidToCount
        && position >= told.supersedesDenied().listedFrom()
        && record.supersedes().stream()
            .filter(id -> id.position() < position)
            .map(this::ownRecord)
            .anyMatch(target -> target != null && !mayEnd(target, possible));
  }

  /** Only a hub knows the key of another unit's record. */
  private boolean surelyEnds(RecordId id, List<Cover> sure) {
    if (sure.stream().anyMatch(one -> one.grant.supersedes().contains(KeyArea.EVERYTHING))) {
      return true;
    }
    FieldRecord target = ownRecord(id);
    return target != null && mayEnd(target, sure);
  }

  private static boolean mayEnd(FieldRecord own, List<Cover> covers) {
    return covers.stream()
        .anyMatch(one -> one.grant.allowsEnding(own.op(), own.kind(), own.key(), true));
  }

  /** Null unless the outbox keeps the record of just that id. */
  private @Nullable FieldRecord ownRecord(RecordId id) {
    long position = id.position();
    Stretch kept =
        id.unit() == unit
                && position < outbox.queued().size()
                && outbox.keptFrom(position) == position
            ? outbox.read(position, position + 1, 1)
            : null;
    return kept != null
            && kept.before()
                .appendAll(FieldRecord.leafHashes(kept.records()))
                .root()
                .equals(id.root())
        ? kept.records().getFirst()
        : null;
  }

  /** Null unless the whole log is counted, and the rest of it is kept. */
  private @Nullable Long bytesBefore(long position) {
    if (used == null || used.records() > outbox.queued().size()) {
      return null;
    }
    long bytes = used.bytes();
    for (long next = position; next < used.records(); ) {
      Stretch kept = outbox.read(next, used.records(), STRETCH_BYTES);
      if (kept == null) {
        return null;
      }
      bytes -= kept.records().stream().mapToLong(record -> QuotaCharge.of(unit, record)).sum();
      next += kept.records().size();
    }
    return bytes;
  }
}
