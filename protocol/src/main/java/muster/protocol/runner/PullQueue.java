package muster.protocol.runner;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * One connection's pulls of one lane. The disk is read for two of them at a time, and only when an
 * earlier answer has nearly left, so a slow hub holds little memory and cannot crowd out the
 * others. The node's loop makes the calls.
 */
public final class PullQueue {
  /** Enough to keep a fast link busy while the next answer is read. */
  private static final int UNSENT_BYTES = 256 << 10;

  /** With one, a fast link would stand idle while each answer passes between three threads. */
  private static final int AT_ONCE = 2;

  /** The store and the connection. */
  public interface Line {
    /** Gives the frame of the answer on any thread, or null if none is to be sent. */
    void read(Pull pull, Consumer<byte @Nullable []> answered);

    void send(byte[] frame);

    /** Runs a task on the node's loop, once fewer bytes than that wait to leave. */
    void whenUnder(int bytes, Runnable task);
  }

  private static final class Reply {
    boolean ready;
    byte @Nullable [] frame;
  }

  private final Line line;
  private final ArrayDeque<Pull> waiting = new ArrayDeque<>(0);

  /** They leave in this order, since the asker takes an answer that is passed over for lost. */
  private final ArrayDeque<Reply> replies = new ArrayDeque<>(0);

  private int serving;

  public PullQueue(Line line) {
    this.line = line;
  }

  /** Past the limit the oldest goes: its asker is the likeliest to have given up. */
  public void add(Pull pull) {
    if (waiting.size() == Wire.MAX_PULLS) {
      waiting.remove();
    }
    waiting.add(pull);
    serveNext();
  }

  public void clear() {
    waiting.clear();
  }

  private void serveNext() {
    if (serving < AT_ONCE && !waiting.isEmpty()) {
      serving++;
      Reply reply = new Reply();
      synchronized (replies) {
        replies.add(reply);
      }
      line.read(waiting.remove(), frame -> answered(reply, frame));
    }
  }

  private void answered(Reply reply, byte @Nullable [] frame) {
    synchronized (replies) {
      reply.frame = frame;
      reply.ready = true;
      while (!replies.isEmpty() && replies.getFirst().ready) {
        byte[] next = replies.remove().frame;
        if (next != null) {
          line.send(next);
        }
        line.whenUnder(UNSENT_BYTES, this::served);
      }
    }
  }

  private void served() {
    serving--;
    serveNext();
  }
}
