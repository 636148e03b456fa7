package muster.client.outbox;

import java.io.IOException;
import java.util.List;
import muster.client.outbox.Frame.Header;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each file of an outbox goes on from the one before. Watermarks in a later file are
 * taken to speak for all earlier records, which is false if it came from another copy of the unit.
 */
final class SegmentChain {
  private record Listed(long start, long bytes, @Nullable Header header) {}

  private SegmentChain() {}

  /**
   * Reads only headers, unless two files do not fit. Damage is left for those who read the records.
   *
   * @param synced the highest watermark of that name in any file
   */
  static void require(Disk disk, long unit, List<Long> starts, long synced) throws IOException {
    Listed last = null;
    for (long start : starts) {
      Listed next;
      try (Segment segment = Segment.open(disk, start)) {
        next = new Listed(start, segment.file().size(), segment.header());
      }
      if (last != null && next.header != null && !fits(last, next.header)) {
        requireNothingLost(disk, unit, last, next.header, synced);
      }
      last = next;
    }
  }

  private static boolean fits(Listed last, Header next) {
    Place follows = next.follows();
    if (follows != null) {
      return follows.segment() == last.start && follows.offset() == last.bytes;
    }
    // All that an old header shows of a restore's jump is that nothing before it is unsaved.
    return last.header != null
        && last.header.follows() == null
        && (last.bytes >= Segment.FULL_BYTES || next.watermarks().saved() == next.before().size());
  }

  private static void requireNothingLost(
      Disk disk, long unit, Listed last, Header next, long synced) throws IOException {
    try (Segment segment = Segment.open(disk, last.start)) {
      Place first = segment.first(unit);
      if (first == null) {
        return;
      }
      Peaks end = segment.replay(first, (_, _) -> {}).log();
      long start = next.before().size();
      boolean leads = end.equals(next.follows() == null ? next.before() : next.follows().log());
      boolean neverSynced = synced <= end.size() && synced < start;
      if (!leads && !neverSynced && segment.watermarks().saved() < end.size()) {
        throw new IOException(
            ("In %s, %s does not go on from %s, whose records are not all known to be saved."
                    + " If files were put there from another copy of the unit, move them away. If not,"
                    + " the outbox is damaged. %s")
                .formatted(
                    disk, Segment.name(start), Segment.name(last.start), OutboxRecovery.WAY_OUT));
      }
    }
  }
}
