package muster.transport.circuit;

import java.util.ArrayDeque;

/** One class of a circuit's messages that wait to be sent, as a series of pieces. */
final class SendQueue {
  final TrafficClass trafficClass;
  private final ArrayDeque<Outgoing> waiting = new ArrayDeque<>(0);
  private final ArrayDeque<Piece> lost = new ArrayDeque<>(0);

  /**
   * Lost pieces of abandoned messages. They are of no use, and only close the holes in the other
   * end's serials. So they wait, and then go one at a time beside new messages.
   */
  private final ArrayDeque<Piece> deferred = new ArrayDeque<>(0);

  private long abandonedAtMicros = Long.MIN_VALUE;

  /**
   * Whether lost pieces go again in the order of their messages, and not of their losses. On a
   * unit's link no message is delivered until all before it are.
   */
  private final boolean resendsInOrder;

  private final int maxUnfinishedBytes;
  private int bytes;
  private int nextSerial;

  /** The sizes of the messages that have begun to leave, and have yet to arrive whole. */
  private int unfinishedBytes;

  SendQueue(TrafficClass trafficClass, boolean resendsInOrder, int maxMessageBytes) {
    this.maxUnfinishedBytes = Inbox.maxUnfinishedBytes(maxMessageBytes);
    this.resendsInOrder = resendsInOrder;
    this.trafficClass = trafficClass;
  }

  void add(Outgoing message) {
    waiting.add(message);
    bytes += message.bytes.length;
    while ((lost.isEmpty() || mayFillInbox()) && !deferred.isEmpty()) {
      bytes += deferred.getFirst().length;
      lost.add(deferred.remove());
    }
  }

  /** A lost piece goes again before any new one. */
  void putBack(Piece piece) {
    if (piece.message.queuedAtMicros < abandonedAtMicros && !mayFillInbox()) {
      deferred.add(piece);
    } else {
      ArrayDeque<Piece> later = new ArrayDeque<>(0);
      while (resendsInOrder && !lost.isEmpty() && piece.isBefore(lost.getLast())) {
        later.push(lost.removeLast());
      }
      lost.add(piece);
      lost.addAll(later);
      bytes += piece.length;
    }
  }

  void arrived(Piece piece) {
    piece.message.acknowledgedBytes += piece.length;
    unfinishedBytes -= piece.message.hasArrived() ? piece.message.bytes.length : 0;
  }

  private boolean mayFillInbox() {
    return !waiting.isEmpty() && unfinishedBytes + bytes > maxUnfinishedBytes;
  }

  int bytes() {
    return bytes;
  }

  /**
   * Whether it has a piece to give. No message begins that the other end might have no room for.
   */
  boolean isReady() {
    Outgoing next = waiting.peekFirst();
    return hasLost()
        || (next != null
            && (next.sentBytes > 0
                || unfinishedBytes == 0
                || unfinishedBytes + next.bytes.length <= maxUnfinishedBytes));
  }

  /** How long ago the oldest message that has yet to leave whole was queued. */
  long waitMicros(long nowMicros) {
    return waiting.isEmpty() ? 0 : nowMicros - waiting.getFirst().queuedAtMicros;
  }

  /** Since when its next bytes have waited. Lost ones are long overdue. */
  long waitingSinceMicros() {
    return hasLost() || waiting.isEmpty() ? Long.MIN_VALUE : waiting.getFirst().queuedAtMicros;
  }

  /** When the first of its bytes must leave, if unhurried messages may wait that long. */
  long dueAtMicros(long delayMicros) {
    if (bytes == 0) {
      return Long.MAX_VALUE;
    }
    for (Outgoing message : waiting) {
      if (!message.unhurried) {
        return Long.MIN_VALUE;
      }
    }
    return lost.isEmpty() ? waiting.getFirst().queuedAtMicros + delayMicros : Long.MIN_VALUE;
  }

  boolean hasLost() {
    return bytes > 0 && !lost.isEmpty();
  }

  /**
   * How much to take for a packet with that much room. Parity is as long as the longest packet, so
   * a guarded message that waits alone goes in equal parts.
   */
  int evenBytes(int roomBytes) {
    boolean alone = waiting.size() == 1 && waiting.getFirst().guarded && lost.isEmpty();
    return alone ? Math.ceilDiv(bytes, Math.ceilDiv(bytes, roomBytes)) : roomBytes;
  }

  /** Takes the next piece, of at most that many bytes. The queue must be ready. */
  Piece take(int maxBytes) {
    Piece piece = hasLost() ? takeLost(maxBytes) : takeNew(maxBytes);
    bytes -= piece.length;
    return piece;
  }

  /** What is lost of the messages so far goes again only beside new ones. */
  void abandon(long nowMicros) {
    abandonedAtMicros = nowMicros;
    for (; !lost.isEmpty(); deferred.add(lost.remove())) {
      bytes -= lost.getFirst().length;
    }
  }

  /** Drops the messages that have not begun to leave, and counts them. */
  int dropUnstarted() {
    int dropped = 0;
    for (; !waiting.isEmpty() && waiting.getLast().sentBytes == 0; dropped++) {
      bytes -= waiting.removeLast().bytes.length;
    }
    return dropped;
  }

  private Piece takeLost(int maxBytes) {
    Piece piece = lost.remove();
    if (piece.length <= maxBytes) {
      return new Piece(piece.message, piece.offset, piece.length);
    }
    lost.addFirst(new Piece(piece.message, piece.offset + maxBytes, piece.length - maxBytes));
    return new Piece(piece.message, piece.offset, maxBytes);
  }

  private Piece takeNew(int maxBytes) {
    Outgoing message = waiting.getFirst();
    if (message.sentBytes == 0) {
      message.serial = nextSerial++;
      unfinishedBytes += message.bytes.length;
    }
    int length = Math.min(maxBytes, message.bytes.length - message.sentBytes);
    Piece piece = new Piece(message, message.sentBytes, length);
    message.sentBytes += length;
    if (message.sentBytes == message.bytes.length) {
      waiting.remove();
    }
    return piece;
  }
}
