package muster.transport.circuit;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** Puts together one class of a circuit's messages, and delivers each once. */
final class Inbox {
  /** How far past the oldest unfinished message a sender may be. */
  private static final int MAX_AHEAD = 1 << 15;

  private static final String TOO_MANY = "too many messages are unfinished";

  /** Stands for a message that was delivered before an earlier one. */
  private static final Assembly DELIVERED = new Assembly(0);

  private final boolean ordered;
  private final int maxMessageBytes;
  private final Consumer<byte[]> deliver;

  /** A ring of the messages from the next on, by serial. Its length is a power of two. */
  private @Nullable Assembly[] window = new Assembly[2];

  /** All before this one have been delivered. */
  private int next;

  private int heldBytes;
  private int unfinishedBytes;
  private long takenBytes;

  Inbox(boolean ordered, int maxMessageBytes, Consumer<byte[]> deliver) {
    this.ordered = ordered;
    this.maxMessageBytes = maxMessageBytes;
    this.deliver = deliver;
  }

  /**
   * How much a sender may have begun and not finished. Each such message may take a little over
   * twice its size here, since the pieces beyond a hole are kept apart.
   */
  static int maxUnfinishedBytes(int maxMessageBytes) {
    return maxMessageBytes / 3 * 4;
  }

  /** Of all the pieces that were new. */
  long takenBytes() {
    return takenBytes;
  }

  /** What has come of the messages that are not yet whole. */
  int unfinishedBytes() {
    return unfinishedBytes;
  }

  /** Takes the piece at the buffer's position, and says whether it was new. */
  boolean take(Piece.Label label, ByteBuffer in) {
    MalformedException.require(
        label.length() > 0
            && label.length() <= in.remaining()
            && label.offset() + label.length() <= label.messageBytes(),
        "a piece does not fit its message");
    if (label.messageBytes() > maxMessageBytes) {
      throw new MalformedException("oversized message: the limit is " + maxMessageBytes + " bytes");
    }
    int from = in.arrayOffset() + in.position();
    in.position(in.position() + label.length());
    int spareBits = Integer.SIZE - Piece.SERIAL_BITS;
    int ahead = ((label.serial() - next) << spareBits) >> spareBits;
    int serial = next + ahead;
    if (ahead < 0) {
      return false;
    }
    MalformedException.require(ahead < MAX_AHEAD, TOO_MANY);
    if (ahead >= window.length) {
      widen(2 * Integer.highestOneBit(ahead));
    }
    Assembly assembly = window[slot(serial)];
    if (assembly == null) {
      assembly = new Assembly(label.messageBytes());
      window[slot(serial)] = assembly;
    } else if (assembly.isWhole()) {
      return false;
    } else {
      heldBytes -= assembly.heldBytes();
      unfinishedBytes -= assembly.takenBytes();
    }
    MalformedException.require(
        assembly.messageBytes() == label.messageBytes(), "a message changed its size");
    boolean fresh = assembly.add(in.array(), from, label.offset(), label.length());
    takenBytes += fresh ? label.length() : 0;
    heldBytes += assembly.heldBytes();
    unfinishedBytes += assembly.takenBytes();
    if (assembly.isWhole()) {
      completed(serial, assembly);
    }
    MalformedException.require(heldBytes <= 3 * maxMessageBytes, TOO_MANY);
    return fresh;
  }

  private void completed(int serial, Assembly assembly) {
    if (!ordered) {
      window[slot(serial)] = DELIVERED;
      release(assembly);
    }
    for (Assembly first; (first = window[slot(next)]) != null && first.isWhole(); ) {
      window[slot(next++)] = null;
      if (ordered) {
        release(first);
      }
    }
  }

  private void release(Assembly whole) {
    heldBytes -= whole.heldBytes();
    unfinishedBytes -= whole.takenBytes();
    deliver.accept(whole.message());
  }

  private int slot(int serial) {
    return serial & (window.length - 1);
  }

  private void widen(int length) {
    @Nullable Assembly[] wider = new Assembly[length];
    for (int ahead = 0; ahead < window.length; ahead++) {
      wider[(next + ahead) & (length - 1)] = window[slot(next + ahead)];
    }
    window = wider;
  }
}
