package muster.hub.net;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Wire;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * One connection's pulls of one class. The disk is read for two of them at a time, and only when an
 * earlier answer has nearly left, so a slow hub holds little memory and cannot crowd out the
 * others. The node's loop makes the calls.
 */
final class PullQueue {
  /** Enough to keep a fast link busy while the next answer is read. */
  private static final int UNSENT_BYTES = 256 << 10;

  /** With one, a fast link would stand idle while each answer passes between three threads. */
  private static final int AT_ONCE = 2;

  private static final class Reply {
    boolean ready;
    byte @Nullable [] frame;
  }

  private final Links links;
  private final Remote remote;
  private final CircuitHandle line;
  private final TrafficClass trafficClass;
  private final Executor donors;
  private final ArrayDeque<Pull> waiting = new ArrayDeque<>(0);

  /** They leave in this order, since the asker takes an answer that is passed over for lost. */
  private final ArrayDeque<Reply> replies = new ArrayDeque<>(0);

  private int serving;

  PullQueue(
      Links links, Remote remote, CircuitHandle line, TrafficClass trafficClass, Executor donors) {
    this.links = links;
    this.remote = remote;
    this.line = line;
    this.trafficClass = trafficClass;
    this.donors = donors;
  }

  /** Past the limit the oldest goes: its asker is the likeliest to have given up. */
  void add(Pull pull) {
    if (waiting.size() == Wire.MAX_PULLS) {
      waiting.remove();
    }
    waiting.add(pull);
    serveNext();
  }

  void clear() {
    waiting.clear();
  }

  private void serveNext() {
    if (serving < AT_ONCE && !waiting.isEmpty()) {
      serving++;
      Pull pull = waiting.remove();
      Reply reply = new Reply();
      synchronized (replies) {
        replies.add(reply);
      }
      donors.execute(() -> answer(pull, reply));
    }
  }

  private void answer(Pull pull, Reply reply) {
    Message answer = links.hooks().outgoing(remote, links.donor().apply(pull));
    byte[] frame = answer == null ? null : Frames.encode(answer);
    synchronized (replies) {
      reply.frame = frame;
      reply.ready = true;
      while (!replies.isEmpty() && replies.getFirst().ready) {
        send(replies.remove().frame);
      }
    }
  }

  private void send(byte @Nullable [] frame) {
    if (frame != null) {
      links.hubTraffic().messagesOut.increment();
      line.send(trafficClass, frame, false);
    }
    line.whenUnder(
        UNSENT_BYTES,
        trafficClass,
        () ->
            links
                .threads()
                .onLoop(() -> {
                  serving--;
                  serveNext();
                }));
  }
}
