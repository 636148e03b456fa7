package muster.transport.circuit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A ring of packets in the order of their sending, from which any may be removed. A packet is named
 * by its place, which counts all that were ever added.
 */
final class SentPackets {
  private static final int NUMBER = 0;
  private static final int AT_MICROS = 1;

  /** It is 0 once the packet has been removed. */
  private static final int BYTES = 2;

  private static final int FIELDS = 3;

  /** Its length is a power of two. */
  private @Nullable Piece[] pieces = new Piece[4];

  private long[] fields = new long[FIELDS * pieces.length];
  private int first;
  private int end;

  boolean isEmpty() {
    return first == end;
  }

  /** The place of the oldest, or the end. */
  int first() {
    return first;
  }

  /** The place of the packet after that one, or the end. */
  int next(int place) {
    int next = place + 1;
    while (next != end && bytes(next) == 0) {
      next++;
    }
    return next;
  }

  int end() {
    return end;
  }

  long number(int place) {
    return fields[FIELDS * slot(place) + NUMBER];
  }

  long atMicros(int place) {
    return fields[FIELDS * slot(place) + AT_MICROS];
  }

  int bytes(int place) {
    return (int) fields[FIELDS * slot(place) + BYTES];
  }

  void add(long number, long atMicros, int bytes, @Nullable Piece carried) {
    if (end - first == pieces.length) {
      grow();
    }
    int slot = slot(end++);
    fields[FIELDS * slot + NUMBER] = number;
    fields[FIELDS * slot + AT_MICROS] = atMicros;
    fields[FIELDS * slot + BYTES] = bytes;
    pieces[slot] = carried;
  }

  /** Gives its pieces. */
  @Nullable Piece remove(int place) {
    Piece carried = pieces[slot(place)];
    pieces[slot(place)] = null;
    fields[FIELDS * slot(place) + BYTES] = 0;
    first = place == first ? next(place) : first;
    return carried;
  }

  private int slot(int place) {
    return place & (pieces.length - 1);
  }

  private void grow() {
    int half = pieces.length;
    pieces = Arrays.copyOf(pieces, 2 * half);
    fields = Arrays.copyOf(fields, FIELDS * 2 * half);
    for (int place = first; place != end; place++) {
      int slot = slot(place);
      if (slot >= half) {
        System.arraycopy(fields, FIELDS * (slot - half), fields, FIELDS * slot, FIELDS);
        pieces[slot] = pieces[slot - half];
        pieces[slot - half] = null;
      }
    }
  }
}
