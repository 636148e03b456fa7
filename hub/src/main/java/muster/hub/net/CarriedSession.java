package muster.hub.net;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.protocol.node.Event;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * A unit's session with no connection, for what a pouch has brought. The hub serves it as any
 * other, so the same limits bind it. One thread uses it, off the loop.
 */
public final class CarriedSession implements AutoCloseable {
  private static final int MAX_UNREAD = 4_096;

  private final Links links;
  private final UnitSessions sessions;
  private final BlockingQueue<Message> replies = new LinkedBlockingQueue<>(MAX_UNREAD);
  private final Consumer<Event> node;
  private final Remote.Unit unit;

  /** Only the loop uses it. */
  private long id;

  CarriedSession(Links links, UnitSessions sessions, long unit, Consumer<Event> node) {
    this.node = node;
    this.links = links;
    this.sessions = sessions;
    this.unit = new Remote.Unit(unit);
    links
        .threads()
        .onLoop(() -> {
          id = sessions.carry(this);
          node.accept(new Event.UnitUp(id, unit));
        });
  }

  public void send(Message message) {
    links.threads().onLoop(() -> node.accept(new Event.FromUnit(id, message)));
  }

  /** Null if none comes by that {@link System#nanoTime}. */
  public @Nullable Message next(long deadlineNanos) throws InterruptedException {
    return replies.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  void reply(Message message) {
    Message outgoing = links.hooks().outgoing(unit, message);
    if (outgoing != null) {
      boolean _ = replies.offer(outgoing);
    }
  }

  @Override
  public void close() {
    links
        .threads()
        .onLoop(() -> {
          sessions.endCarried(id);
          node.accept(new Event.UnitDown(id));
        });
  }
}
