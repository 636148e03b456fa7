package muster.transport.circuit;

import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One message whose pieces are coming in. It takes memory only as they do. */
final class Assembly {
  /** About what a piece that waits for an earlier one takes beyond its own size. */
  private static final int OVERHEAD_BYTES = 96;

  /** So the first full packet of a chunk, or of most bundles, gets the array that is delivered. */
  private static final int GROWTH = 32;

  private static final byte[] NOTHING = {};
  private static final NavigableMap<Integer, byte[]> NONE = Collections.emptyNavigableMap();

  private final int messageBytes;
  private NavigableMap<Integer, byte[]> early = NONE;
  private byte[] message = NOTHING;
  private int joinedBytes;
  private int earlyBytes;

  Assembly(int messageBytes) {
    this.messageBytes = messageBytes;
  }

  int messageBytes() {
    return messageBytes;
  }

  int heldBytes() {
    return OVERHEAD_BYTES + message.length + earlyBytes;
  }

  int takenBytes() {
    return joinedBytes + earlyBytes - OVERHEAD_BYTES * early.size();
  }

  boolean isWhole() {
    return joinedBytes == messageBytes;
  }

  byte[] message() {
    return message;
  }

  /** Takes a piece, and says whether it was new. */
  boolean add(byte[] source, int from, int offset, int length) {
    if (offset > joinedBytes) {
      byte[] known = early.get(offset);
      if (known != null && known.length >= length) {
        return false;
      }
      early = earlyBytes == 0 ? new TreeMap<>() : early;
      early.put(offset, Arrays.copyOfRange(source, from, from + length));
      earlyBytes += length + (known == null ? OVERHEAD_BYTES : -known.length);
      return true;
    }
    boolean fresh = join(source, from, offset, length);
    while (earlyBytes > 0 && early.firstKey() <= joinedBytes) {
      Map.Entry<Integer, byte[]> next = early.pollFirstEntry();
      earlyBytes -= next.getValue().length + OVERHEAD_BYTES;
      join(next.getValue(), 0, next.getKey(), next.getValue().length);
    }
    return fresh;
  }

  private boolean join(byte[] source, int from, int offset, int length) {
    int end = offset + length;
    if (end <= joinedBytes) {
      return false;
    }
    if (end > message.length) {
      // Sizes count down from the whole, so that the last step copies only a small part of it.
      int capacity = messageBytes;
      while (capacity / GROWTH >= end) {
        capacity /= GROWTH;
      }
      message = Arrays.copyOf(message, capacity);
    }
    System.arraycopy(source, from, message, offset, length);
    joinedBytes = end;
    return true;
  }
}
