package muster.client.datagram;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The ordered messages that wait to be sent, or the others, as a series of pieces. */
final class Backlog {
  /** It takes messages while it holds less than this, so the largest fits too. */
  static final int MAX_BYTES = 2 << 20;

  private record Waiting(Parcel parcel, long sinceMillis) {}

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final ArrayDeque<Piece> lost = new ArrayDeque<>();
  private int bytes;

  /** A message gets its serial as it starts, so one that is dropped leaves no hole. */
  private int serial;

  private int index;

  /** False if there is no room. */
  boolean offer(Parcel parcel, long nowMillis) {
    if (bytes >= MAX_BYTES) {
      return false;
    }
    bytes += parcel.cut().messageBytes();
    return waiting.add(new Waiting(parcel, nowMillis));
  }

  boolean isEmpty() {
    return waiting.isEmpty() && lost.isEmpty();
  }

  /** A lost piece goes again before any new one. */
  void putBack(Piece piece) {
    lost.add(piece);
  }

  boolean hasLost() {
    return !lost.isEmpty();
  }

  @Nullable Piece peek() {
    if (hasLost()) {
      return lost.getFirst();
    }
    return waiting.isEmpty() ? null : new Piece(waiting.getFirst().parcel(), serial, index);
  }

  /** The piece that {@link #peek} gave has been taken. */
  void advance() {
    if (hasLost()) {
      lost.removeFirst();
    } else if (++index == waiting.getFirst().parcel().cut().pieces()) {
      removeFirst();
      serial++;
      index = 0;
    }
  }

  /**
   * Drops the messages that have not started and were offered before that time, and counts them.
   */
  int dropBefore(long millis) {
    int dropped = 0;
    for (;
        index == 0 && !waiting.isEmpty() && waiting.getFirst().sinceMillis() < millis;
        dropped++) {
      removeFirst();
    }
    return dropped;
  }

  private void removeFirst() {
    bytes -= waiting.removeFirst().parcel().cut().messageBytes();
  }
}
