package muster.client.unit;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import muster.client.unit.Connector.Link;
import muster.io.address.AddressBook;
import muster.io.address.AddressRace;
import muster.io.address.AddressRace.Attempt;
import muster.io.tls.Tls;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.protocol.runner.UnitHost;
import muster.protocol.unit.UnitEffect.Dial;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Dials one link, and then runs it on a platform thread. The system gives that its turn however
 * busy the machine is, where a virtual thread may get none for many seconds.
 */
final class LinkRunner implements UnitHost.Connection {
  /** Well above the send window, so only a hub that asks for fills and reads nothing reaches it. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Dial dial;
  private final Consumer<UnitEvent> events;
  private final Queue<byte[]> outgoing = new ArrayDeque<>();
  private final Thread dialler;
  private long queuedBytes;
  private @Nullable Link link;
  private boolean hungUp;

  LinkRunner(
      Dial dial,
      Connector connector,
      AddressBook addresses,
      SigningKey key,
      Consumer<UnitEvent> events) {
    this.dial = dial;
    this.events = events;
    this.dialler =
        Thread.ofVirtual().name("unit-dial").unstarted(() -> open(connector, addresses, key));
    dialler.start();
  }

  @Override
  public synchronized void send(Message message) {
    byte[] frame = Wire.encode(message);
    queuedBytes += frame.length;
    if (queuedBytes > MAX_QUEUED_BYTES) {
      close();
    } else {
      outgoing.add(frame);
      flush();
    }
  }

  private synchronized void flush() {
    try {
      while (link != null && !outgoing.isEmpty() && link.hasRoom()) {
        queuedBytes -= outgoing.element().length;
        link.send(List.of(outgoing.remove()));
      }
    } catch (IOException ended) {
      // The hub may have said why before it closed, and the reader is about to read that.
    }
  }

  /** The reader is never interrupted, since it may be reading the outbox. */
  @Override
  public synchronized void close() {
    hungUp = true;
    dialler.interrupt();
    if (link != null) {
      close(link);
    }
  }

  private static void close(Link open) {
    try {
      open.close();
    } catch (IOException alreadyBroken) {
      // Nothing more will be sent or read on it either way.
    }
  }

  private void open(Connector connector, AddressBook addresses, SigningKey key) {
    Attempt<Link> attempt = address -> connector.connect(dial.hub(), address, key, this::reached);
    try {
      Link open = AddressRace.run(addresses, dial.hub().dialledHost(), attempt, LinkRunner::close);
      Thread.ofPlatform().daemon().name("unit-link").start(() -> run(open));
    } catch (RuntimeException e) {
      closed("lost its link (" + e + ")");
    } catch (IOException e) {
      if (!Thread.interrupted()) {
        closed("cannot be reached at " + dial.hub().address() + " (" + Tls.cause(e) + ")");
      }
    }
  }

  private void run(Link open) {
    try (open) {
      if (open.isOutdated()) {
        closed("runs a release before 0.5.0; upgrade it");
        return;
      }
      open.onProgress(totals -> {
        flush();
        events.accept(new UnitEvent.Moved(dial.link(), totals));
      });
      if (adopt(open)) {
        while (true) {
          events.accept(new UnitEvent.Received(dial.link(), Wire.decode(open.receive())));
        }
      }
    } catch (MalformedException e) {
      closed("sent a malformed message (" + e.getMessage() + ")");
    } catch (IOException e) {
      closed("closed the connection" + (e.getMessage() == null ? "" : " (" + e.getMessage() + ")"));
    } catch (RuntimeException e) {
      closed("lost its link (" + e + ")");
    }
  }

  /** False if the unit has hung up meanwhile. */
  private synchronized boolean adopt(Link open) {
    link = hungUp ? null : open;
    flush();
    return !hungUp;
  }

  /** An attempt may be interrupted, which a thread that handles an event must not be. */
  private void reached() {
    Thread.ofVirtual()
        .name("unit-dial")
        .start(() -> events.accept(new UnitEvent.Reached(dial.link())));
  }

  private void closed(String reason) {
    events.accept(new UnitEvent.Closed(dial.link(), reason));
  }
}
