package muster.lab.timed;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import muster.protocol.wire.AttachmentMessage;
import org.jspecify.annotations.Nullable;

/** One direction of a hub's link. Busy peers get equal parts, and each one's messages queue. */
final class ThinLink {
  private static final class Sending {
    final Runnable arrive;
    final boolean large;
    long bytesLeft;

    Sending(long bytes, Runnable arrive) {
      this.bytesLeft = bytes;
      this.arrive = arrive;
      this.large = bytes > AttachmentMessage.MAX_PROMPT_BYTES;
    }
  }

  private final Map<Integer, Deque<Sending>> byPeer = new TreeMap<>();
  private final int kilobitsPerSecond;

  /** What it has carried of messages that are not tiny, also of those that it then dropped. */
  long largeBytes;

  ThinLink(int kilobitsPerSecond) {
    this.kilobitsPerSecond = kilobitsPerSecond;
  }

  /** A link that is null has no limit. */
  static void cross(@Nullable ThinLink link, int peer, int bytes, Runnable arrive) {
    if (link == null) {
      arrive.run();
    } else {
      link.byPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>()).add(new Sending(bytes, arrive));
    }
  }

  void pass(int millis) {
    long each = (long) millis * kilobitsPerSecond / 8 / Math.max(1, byPeer.size());
    for (Deque<Sending> queue : byPeer.values()) {
      for (long room = each; room > 0 && !queue.isEmpty(); ) {
        Sending first = queue.getFirst();
        long sent = Math.min(room, first.bytesLeft);
        room -= sent;
        first.bytesLeft -= sent;
        largeBytes += first.large ? sent : 0;
        if (first.bytesLeft == 0) {
          queue.removeFirst().arrive.run();
        }
      }
    }
    byPeer.values().removeIf(Deque::isEmpty);
  }

  void dropAll() {
    byPeer.clear();
  }
}
