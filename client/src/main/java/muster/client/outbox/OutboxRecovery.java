package muster.client.outbox;

import java.io.IOException;
import java.util.List;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Watermarks;
import muster.client.outbox.Segment.Found;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds where an outbox ends. It starts at the segment that holds the last synced record, so its
 * cost does not depend on how many records are queued or kept.
 *
 * @param end the place after the last complete append, or null if there is no log
 * @param watermarks the highest watermarks that were found
 * @param unsure the first place that was not known to be synced
 */
record OutboxRecovery(@Nullable Place end, Watermarks watermarks, @Nullable Place unsure) {
  static final String WAY_OUT =
      "Move that folder aside, and the unit goes on from what the hubs have saved."
          + " Then append again what `muster query HUB --unit NAME` does not show.";

  /** Reads the disk and changes nothing. */
  static OutboxRecovery of(Disk disk, long unit) throws IOException {
    List<Long> starts = Segment.filledStarts(disk);
    Watermarks watermarks = Watermarks.NONE;
    Place base = null;
    for (long start : starts.reversed()) {
      try (Segment segment = Segment.open(disk, start)) {
        Place first = segment.first(unit);
        watermarks = base == null ? watermarks.max(segment.watermarks()) : watermarks;
        base = first == null ? base : first;
      }
      if (base != null && base.segment() <= watermarks.synced()) {
        break;
      }
    }
    SegmentChain.require(disk, unit, starts, watermarks.synced());
    if (base == null) {
      requireSynced(disk, 0, watermarks);
      return new OutboxRecovery(null, watermarks, null);
    }
    return replay(disk, unit, starts, base, watermarks);
  }

  private static void requireSynced(Disk disk, long size, Watermarks watermarks)
      throws IOException {
    if (watermarks.synced() > Math.max(size, watermarks.saved())) {
      throw damaged(disk, size, watermarks.synced() - watermarks.saved());
    }
  }

  static IOException damaged(Disk disk, long position, long unsaved) {
    return new IOException(
        "The outbox in %s is damaged near record %d, and %d records are not known to be saved. %s"
            .formatted(disk, position, unsaved, WAY_OUT));
  }

  long size() {
    return end == null ? 0 : end.log().size();
  }

  long saved() {
    return Math.min(watermarks.saved(), size());
  }

  /**
   * Writes again, and syncs, all that was not known to be synced. After a failed sync, reads may
   * show bytes that no later sync would write.
   */
  void rewriteUnsure(Disk disk) throws IOException {
    if (end == null || unsure == null) {
      return;
    }
    for (long start : Segment.filledStarts(disk)) {
      if (start >= unsure.segment() && start <= end.segment()) {
        try (Segment segment = Segment.open(disk, start)) {
          long from = start == unsure.segment() ? unsure.offset() : 0;
          long to = start == end.segment() ? end.offset() : segment.file().size();
          segment.file().write(from, segment.file().read(from, Math.toIntExact(to - from)));
          segment.file().sync();
        }
      }
    }
  }

  private static OutboxRecovery replay(
      Disk disk, long unit, List<Long> starts, Place base, Watermarks known) throws IOException {
    Place at = base;
    Place end = base;
    Place unsure = new Place(base.segment(), 0, base.log());
    boolean inAppend = false;
    Watermarks beyondDamage = Watermarks.NONE;
    for (long start : starts.subList(starts.indexOf(base.segment()), starts.size())) {
      try (Segment segment = Segment.open(disk, start)) {
        Place first = segment.first(unit);
        if (first == null || !first.log().equals(at.log())) {
          break;
        }
        at = first;
        end = inAppend ? end : at;
        Segment.Copy copy = segment.copy();
        ReadAhead pass = segment.upTo(segment.file().size());
        while (segment.read(at.offset(), pass) instanceof Found(Body body, long next)) {
          at = new Place(start, next, at.log().appendAll(FieldRecord.leafHashes(body.records())));
          inAppend = body.records().isEmpty() ? inAppend : !body.endsAppend();
          end = inAppend ? end : at;
          unsure = body.endsAppend() && at.log().size() <= known.synced() ? at : unsure;
        }
        if (!segment.mayBeBackup(disk, copy, at.offset(), pass)) {
          beyondDamage = beyondDamage.max(copy.watermarks());
        }
      }
    }
    requireSynced(disk, end.log().size(), known.max(beyondDamage));
    return new OutboxRecovery(end, known, unsure);
  }
}
