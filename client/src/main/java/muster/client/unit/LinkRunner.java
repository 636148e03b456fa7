package muster.client.unit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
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
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Runs one link on two virtual threads, so that a slow hub never blocks the unit. */
final class LinkRunner implements UnitHost.Connection {
  /** Well above the send window, so only a hub that asks for fills and reads nothing reaches it. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Dial dial;
  private final Consumer<UnitEvent> events;
  private final BlockingQueue<byte[]> outgoing = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Thread writer;
  private volatile @Nullable Link link;

  LinkRunner(
      Dial dial,
      Connector connector,
      AddressBook addresses,
      SigningKey key,
      Consumer<UnitEvent> events) {
    this.dial = dial;
    this.events = events;
    this.writer =
        Thread.ofVirtual().name("unit-link").unstarted(() -> write(connector, addresses, key));
    writer.start();
  }

  @Override
  public void send(Message message) {
    byte[] frame = Wire.encode(message);
    if (queuedBytes.addAndGet(frame.length) > MAX_QUEUED_BYTES) {
      close();
    } else {
      outgoing.add(frame);
    }
  }

  /** The reader is never interrupted, since it may be reading the outbox. */
  @Override
  public void close() {
    writer.interrupt();
    Link open = link;
    if (open != null) {
      close(open);
    }
  }

  private static void close(Link open) {
    try {
      open.close();
    } catch (IOException alreadyBroken) {
      // Nothing more will be sent or read on it either way.
    }
  }

  private void write(Connector connector, AddressBook addresses, SigningKey key) {
    Attempt<Link> attempt = address -> connector.connect(dial.hub(), address, key, this::reached);
    try (Link open =
        AddressRace.run(addresses, dial.hub().dialledHost(), attempt, LinkRunner::close)) {
      if (open.isOutdated()) {
        closed("runs a release before 0.4.1; upgrade it");
        return;
      }
      if (open.isOfPreviousRelease()) {
        // The hello was queued at the dial. Once the unit has heard this, a readable one follows
        // it.
        tell(new UnitEvent.MetPreviousRelease(dial.link())).join();
        outgoing.removeIf(frame -> !PreviousRelease.understands(Wire.decode(frame)));
      }
      link = open;
      Thread reader = Thread.ofVirtual().name("unit-link").start(() -> read(open));
      try {
        while (true) {
          List<byte[]> frames = new ArrayList<>(List.of(outgoing.take()));
          outgoing.drainTo(frames);
          open.send(frames);
          frames.forEach(frame -> queuedBytes.addAndGet(-frame.length));
        }
      } catch (IOException ended) {
        // The hub may have said why before it closed, and the reader is about to read that.
        reader.join();
      }
    } catch (RuntimeException e) {
      closed("lost its link (" + e + ")");
    } catch (IOException | InterruptedException e) {
      if (link == null && !Thread.interrupted()) {
        String address = dial.hub().address();
        closed("cannot be reached at " + address + " (" + Tls.cause(e) + ")");
      }
    }
  }

  private void read(Link open) {
    open.onProgress(totals -> events.accept(new UnitEvent.Moved(dial.link(), totals)));
    try {
      while (true) {
        events.accept(new UnitEvent.Received(dial.link(), Wire.decode(open.receive())));
      }
    } catch (MalformedException e) {
      closed("sent a malformed message (" + e.getMessage() + ")");
    } catch (IOException e) {
      closed("closed the connection" + (e.getMessage() == null ? "" : " (" + e.getMessage() + ")"));
    } catch (RuntimeException e) {
      closed("lost its link (" + e + ")");
    }
  }

  private void reached() {
    tell(new UnitEvent.Reached(dial.link()));
  }

  /**
   * Attempts and the writer may be interrupted, which a thread that handles an event must not be.
   */
  private Thread tell(UnitEvent event) {
    return Thread.ofVirtual().name("unit-link").start(() -> events.accept(event));
  }

  private void closed(String reason) {
    events.accept(new UnitEvent.Closed(dial.link(), reason));
  }
}
