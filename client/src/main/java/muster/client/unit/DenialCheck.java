package muster.client.unit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.client.outbox.Lineage;
import muster.client.outbox.OtherCopies;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Grants;
import muster.proof.roster.WriteGrant;
import muster.protocol.grant.Denials;
import muster.protocol.unit.UnitLog.Stretch;

/** Holds a hub's word on denied records against the signed grants and the outbox. */
final class DenialCheck {
  private static final int STRETCH_BYTES = 1 << 20;

  /** A grant that may cover the first {@code size} records, and whether it surely does. */
  private record Cover(WriteGrant grant, long size, boolean isSure) {}

  private final long unit;
  private final Outbox outbox;
  private final List<Cover> covers = new ArrayList<>();

  DenialCheck(UnitFolder folder, Outbox outbox, Grants grants) throws IOException {
    this.unit = folder.self().id();
    this.outbox = outbox;
    long mostBytes = mostBytes(folder, outbox.queued().size(), grants);
    covers.add(
        new Cover(grants.present(), Long.MAX_VALUE, mostBytes <= grants.present().quotaBytes()));
    for (Grants.Ended one : grants.ended()) {
      boolean isSure =
          mostBytes <= one.grant().quotaBytes() && outbox.place(one.cutOff()) == Lineage.ON_LOG;
      covers.add(new Cover(one.grant(), one.cutOff().size(), isSure));
    }
  }

  /** Whether it is surely wrong about one of the kept records in {@code [from, to)}. */
  boolean refutes(Denials told, long from, long to) {
    for (long position = Math.max(0, from); position < to; ) {
      Stretch kept = outbox.read(outbox.keptFrom(position), to, STRETCH_BYTES);
      if (kept == null) {
        return false;
      }
      position = kept.before().size();
      for (FieldRecord record : kept.records()) {
        if (isWrongAbout(record, position++, told)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isWrongAbout(FieldRecord record, long position, Denials told) {
    List<Cover> allowing =
        covers.stream()
            .filter(one -> position < one.size && one.grant.allows(unit, record))
            .toList();
    if (told.denied().listedIn(position, position + 1) > 0) {
      return allowing.stream().anyMatch(Cover::isSure);
    }
    return (allowing.isEmpty() && position >= told.denied().listedFrom())
        || (record.supersedes().isEmpty()
            && told.supersedesDenied().listedIn(position, position + 1) > 0);
  }

  /** A restored unit has its count from a hub, so that proves nothing. */
  private static long mostBytes(UnitFolder folder, long size, Grants grants) throws IOException {
    if (!grants.present().hasQuota() || OtherCopies.end(folder.disk()) > 0) {
      return WriteGrant.NO_QUOTA;
    }
    QuotaUse use = QuotaUse.noted(folder, grants).upTo(size, folder);
    return use.isExact() ? use.exact().bytes() : WriteGrant.NO_QUOTA;
  }
}
