package muster.transport.circuit;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;

/** Puts together one class of a circuit's messages, and delivers each once. */
final class Inbox {
  /** How far past the oldest unfinished message a sender may be. */
  private static final int MAX_AHEAD = 1 << 15;

  private final boolean ordered;
  private final int maxMessageBytes;
  private final Consumer<byte[]> deliver;
  private final Map<Integer, Assembly> waiting = new HashMap<>();
  private final Set<Integer> deliveredEarly = new HashSet<>();

  /** All before this one have been delivered. */
  private int next;

  private int heldBytes;
  private long takenBytes;

  Inbox(boolean ordered, int maxMessageBytes, Consumer<byte[]> deliver) {
    this.ordered = ordered;
    this.maxMessageBytes = maxMessageBytes;
    this.deliver = deliver;
  }

  /** Of all the pieces that were new. */
  long takenBytes() {
    return takenBytes;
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
    if (ahead < 0 || (ahead > 0 && deliveredEarly.contains(serial))) {
      return false;
    }
    Assembly assembly = waiting.remove(serial);
    heldBytes -= assembly == null ? 0 : assembly.heldBytes();
    assembly = assembly == null ? new Assembly(label.messageBytes()) : assembly;
    MalformedException.require(
        assembly.messageBytes() == label.messageBytes(), "a message changed its size");
    boolean fresh = assembly.add(in.array(), from, label.offset(), label.length());
    takenBytes += fresh ? label.length() : 0;
    settle(serial, assembly);
    MalformedException.require(
        ahead < MAX_AHEAD && heldBytes <= 3 * maxMessageBytes, "too many messages are unfinished");
    return fresh;
  }

  private void settle(int serial, Assembly assembly) {
    if (!assembly.isWhole() || (ordered && serial != next)) {
      waiting.put(serial, assembly);
      heldBytes += assembly.heldBytes();
      return;
    }
    deliver.accept(assembly.message());
    if (serial != next) {
      deliveredEarly.add(serial);
      return;
    }
    while (true) {
      Assembly following = waiting.get(++next);
      if (following != null && following.isWhole()) {
        waiting.remove(next);
        heldBytes -= following.heldBytes();
        deliver.accept(following.message());
      } else if (!deliveredEarly.remove(next)) {
        return;
      }
    }
  }
}
