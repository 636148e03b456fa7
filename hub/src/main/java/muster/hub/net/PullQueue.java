package muster.hub.net;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * One hub's pulls on one lane. The disk is read for one of them at a time, and only when no answer
 * waits behind the one being sent, so a slow hub holds little memory and cannot crowd out the
 * others.
 */
final class PullQueue {
  /** Beyond this the oldest goes: its asker is the likeliest to have given up. */
  private static final int MAX_WAITING = Wire.MAX_PULLS;

  private final Links links;
  private final Executor donors;
  private final Executor loop;
  private final Remote remote;
  private final Supplier<@Nullable Connection> lane;
  private final Consumer<Frame> out;
  private final ArrayDeque<Pull> waiting = new ArrayDeque<>(0);
  private boolean reading;

  PullQueue(
      Links links,
      Executor donors,
      Executor loop,
      Remote remote,
      Supplier<@Nullable Connection> lane,
      Consumer<Frame> out) {
    this.links = links;
    this.donors = donors;
    this.loop = loop;
    this.remote = remote;
    this.lane = lane;
    this.out = out;
  }

  void add(Pull pull) {
    if (waiting.size() == MAX_WAITING) {
      waiting.remove();
    }
    waiting.add(pull);
    serveNext();
  }

  void clear() {
    waiting.clear();
  }

  void serveNext() {
    Connection connection = lane.get();
    if (reading || waiting.isEmpty() || connection == null || connection.hasBacklog()) {
      return;
    }
    reading = true;
    Pull pull = waiting.remove();
    donors.execute(() -> {
      Pulled answer = links.donor().apply(pull);
      Frame frame = new Frame(answer);
      loop.execute(() -> send(connection, answer, frame));
    });
  }

  private void send(Connection askedOn, Pulled answer, Frame encoded) {
    reading = false;
    Message message = links.hooks().outgoing(remote, answer);
    // On a later connection, its id could be that of another pull.
    if (message != null && askedOn.equals(lane.get())) {
      out.accept(encoded.orFor(message));
    }
    serveNext();
  }
}
