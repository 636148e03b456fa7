package muster.hub.index.store;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * The postings of a stretch of a series' chunks, sorted by segment and without their bodies. Chunks
 * are in order of time and pages are in order of unit, so without listings each page of a key's
 * records would read all of its chunks.
 *
 * <p>Each segment has an entry under its last position. The value has a number for each posting,
 * from the last back: its distance from the one before.
 */
public final class SortedPostings {
  /** Takes the addresses of postings. */
  public interface Visitor {
    void visit(int segment, long position);
  }

  private static final class Positions {
    private final Encoder distances = new Encoder(16);
    private final long last;
    private long lowest;

    Positions(long last) {
      this.last = last;
      this.lowest = last;
    }
  }

  private final Map<Integer, Positions> bySegment = new TreeMap<>();
  private int size;

  /** Takes the postings of each segment newest first. */
  void add(int segment, long position) {
    Positions positions = bySegment.computeIfAbsent(segment, _ -> new Positions(position));
    positions.distances.varint(positions.lowest - position);
    positions.lowest = position;
    size++;
  }

  int size() {
    return size;
  }

  Stream<Pair> pairs(byte[] series) {
    return bySegment.entrySet().stream()
        .map(segment ->
            new Pair(
                IndexKeys.listing(series, segment.getKey(), segment.getValue().last),
                segment.getValue().distances.toByteArray()));
  }

  /** Visits the postings of one entry, newest first. */
  static void read(int segment, long last, byte[] value, Visitor visitor) {
    Decoder in = new Decoder(value);
    for (long position = last; in.remaining() > 0; ) {
      position -= in.varint();
      visitor.visit(segment, position);
    }
  }
}
