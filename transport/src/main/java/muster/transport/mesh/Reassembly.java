package muster.transport.mesh;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins the chunks of broadcast messages. Each neighbour's unfinished ones have a bound. */
final class Reassembly {
  /** Since its last chunk. One chunk takes the thinnest links many seconds. */
  private static final long EXPIRE_MICROS = 60_000_000;

  /** The same when its room is needed. */
  private static final long CROWDED_EXPIRE_MICROS = 5_000_000;

  private static final long MOVING_MICROS = 2_000_000;
  private static final int MAX_BYTES_FROM_A_NEIGHBOUR = 4 << 20;

  /** About what an unfinished message takes beyond its chunks. */
  private static final int OVERHEAD_BYTES = 256;

  private record Key(int origin, int serial, int count) {}

  private record Part(int neighbour, ByteBuffer payload) {
    int heldBytes() {
      return payload.arrayOffset() + payload.capacity() + OVERHEAD_BYTES;
    }
  }

  private record Unfinished(
      long begunAtMicros, long movedAtMicros, boolean large, NavigableMap<Integer, Part> parts) {}

  private final int maxMessageBytes;
  private final SequencedMap<Key, Unfinished> unfinished = new LinkedHashMap<>();
  private final Map<Integer, Integer> heldBytes = new HashMap<>();

  Reassembly(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  /** Returns the message, if this chunk completes it. */
  @Nullable ByteBuffer add(Chunk chunk, int neighbour, long nowMicros) {
    if (chunk.count() == 1) {
      // Whoever keeps the message counts its own bytes, and not a long list of hubs before them.
      return chunk.payload().arrayOffset() <= OVERHEAD_BYTES
          ? chunk.payload()
          : join(List.of(new Part(neighbour, chunk.payload())));
    }
    Part part = new Part(neighbour, chunk.payload());
    while (!unfinished.isEmpty()
        && nowMicros - unfinished.firstEntry().getValue().movedAtMicros()
            > (isFull(neighbour) ? CROWDED_EXPIRE_MICROS : EXPIRE_MICROS)) {
      release(unfinished.pollFirstEntry().getValue());
    }
    if (isFull(neighbour)) {
      return null;
    }
    Key key = new Key(chunk.origin(), chunk.serial(), chunk.count());
    Unfinished before = unfinished.get(key);
    Unfinished message =
        before == null
            ? new Unfinished(nowMicros, nowMicros, chunk.isOfLargeMessage(), new TreeMap<>())
            : new Unfinished(before.begunAtMicros, nowMicros, before.large, before.parts);
    unfinished.putLast(key, message);
    if (message.parts().putIfAbsent(chunk.index(), part) == null) {
      heldBytes.merge(neighbour, part.heldBytes(), Integer::sum);
    }
    if (message.parts().size() < chunk.count()) {
      return null;
    }
    unfinished.remove(key);
    release(message);
    return join(message.parts().values());
  }

  /** The age of the oldest large message whose chunks are still coming, or 0. */
  long largeArrivalMicros(long nowMicros) {
    long oldestMicros = 0;
    for (Unfinished message : unfinished.sequencedValues().reversed()) {
      if (nowMicros - message.movedAtMicros > MOVING_MICROS) {
        break;
      }
      oldestMicros = Math.max(oldestMicros, message.large ? nowMicros - message.begunAtMicros : 0);
    }
    return oldestMicros;
  }

  private boolean isFull(int neighbour) {
    return heldBytes.getOrDefault(neighbour, 0) > MAX_BYTES_FROM_A_NEIGHBOUR;
  }

  private @Nullable ByteBuffer join(Collection<Part> parts) {
    long bytes = 0;
    for (Part part : parts) {
      bytes += part.payload().limit();
    }
    if (bytes > maxMessageBytes) {
      return null;
    }
    ByteBuffer joined = ByteBuffer.allocate((int) bytes);
    parts.forEach(part -> joined.put(part.payload().duplicate()));
    return joined.flip();
  }

  private void release(Unfinished message) {
    for (Part part : message.parts().values()) {
      heldBytes.merge(part.neighbour(), -part.heldBytes(), Integer::sum);
    }
  }
}
