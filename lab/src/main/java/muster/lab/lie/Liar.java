package muster.lab.lie;

import java.nio.ByteBuffer;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.protocol.node.Node;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** One hub's means to lie. It changes nothing until it is told to. Thread-safe. */
public final class Liar {
  private final Hash cluster;
  private final SigningKey key;
  private volatile Lies lies = Lies.NONE;

  public Liar(Hash cluster, SigningKey key) {
    this.cluster = cluster;
    this.key = key;
  }

  /** Tells these lies from now on, in place of any others. */
  public void tell(Lies newLies) {
    lies = newLies;
  }

  /** The node to drive in place of the real one. */
  public Node around(Node real) {
    return new LyingNode(real, this);
  }

  /**
   * What to send in place of a message, or null for nothing. Pass every message through here, the
   * answers to pulls too.
   */
  public @Nullable Message outgoing(Message message) {
    Lies now = lies;
    return now.modes().isEmpty() ? message : Tampering.apply(now, message);
  }

  /** What to pass on in place of a part of another hub's bundle, or null for nothing. */
  public @Nullable ByteBuffer relayed(ByteBuffer chunk) {
    return Tampering.relayed(lies, chunk);
  }

  Lies lies() {
    return lies;
  }

  Hash cluster() {
    return cluster;
  }

  SigningKey key() {
    return key;
  }
}
