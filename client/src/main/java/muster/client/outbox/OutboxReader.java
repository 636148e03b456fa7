package muster.client.outbox;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Segment.Found;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;
import org.jspecify.annotations.Nullable;

/**
 * Reads records back by position. There is no index: it goes on from where a recent read ended, or
 * else scans one segment. So what a unit signs is always what its disk holds.
 */
final class OutboxReader {
  private static final int MAX_PLACES = 128;

  private final Disk disk;
  private final long unit;
  private final Segments segments;
  private final ArrayDeque<Place> recent = new ArrayDeque<>();

  OutboxReader(Disk disk, long unit, Segments segments) {
    this.disk = disk;
    this.unit = unit;
    this.segments = segments;
    recent.add(segments.end());
  }

  /**
   * Reads synced records from {@code from}, up to {@code to}, {@code maxBytes} or the end of their
   * segment. It is null if the log cannot be read as far as {@code from}.
   */
  @Nullable Stretch read(long from, long to, int maxBytes) throws IOException {
    Long start = segments.startOf(from);
    if (start == null) {
      return null;
    }
    Segment current = segments.current(start);
    if (current != null) {
      return read(current, segments.end().offset(), from, to, maxBytes);
    }
    try (Segment older = Segment.open(disk, start)) {
      return read(older, older.file().size(), from, to, maxBytes);
    }
  }

  private @Nullable Stretch read(Segment segment, long limit, long from, long to, int maxBytes)
      throws IOException {
    Place nearest = nearest(segment, from);
    if (nearest == null) {
      return null;
    }
    Place at = nearest;
    Peaks before = at.log().size() == from ? at.log() : null;
    List<FieldRecord> taken = new ArrayList<>();
    int bytes = 0;
    ReadAhead pass = segment.upTo(limit);
    while (at.log().size() < to
        && bytes < maxBytes
        && segment.read(at.offset(), pass) instanceof Found(Body body, long next)) {
      List<FieldRecord> records = body.records();
      long position = at.log().size();
      int index = Math.clamp(from - position, 0, records.size());
      if (before == null && position + index == from) {
        before = grown(at.log(), records.subList(0, index));
      }
      for (; index < records.size() && position + index < to && bytes < maxBytes; index++) {
        taken.add(records.get(index));
        bytes += records.get(index).encodedSize();
      }
      if (index < records.size()) {
        break;
      }
      at = new Place(segment.start(), next, grown(at.log(), records));
    }
    if (at.offset() > nearest.offset()) {
      remember(at);
    }
    if (before == null) {
      return null;
    }
    boolean endsAtFrame = at.log().size() == from + taken.size();
    return new Stretch(before, taken, endsAtFrame ? at.log() : grown(before, taken));
  }

  private @Nullable Place nearest(Segment segment, long position) throws IOException {
    Place best = null;
    for (Place place : recent.reversed()) {
      long size = place.log().size();
      if (place.segment() == segment.start() && size <= position) {
        if (size == position) {
          return place;
        }
        best = best == null || size > best.log().size() ? place : best;
      }
    }
    return best != null ? best : segment.first(unit);
  }

  /** For after the files have been replaced. */
  void forget() {
    recent.clear();
  }

  private void remember(Place place) {
    if (recent.size() == MAX_PLACES) {
      recent.removeFirst();
    }
    recent.add(place);
  }

  private static Peaks grown(Peaks log, List<FieldRecord> records) {
    return log.appendAll(FieldRecord.leafHashes(records));
  }
}
