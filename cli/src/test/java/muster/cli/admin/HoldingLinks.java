package muster.cli.admin;

import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;

/** A network that keeps a unit's frames through an outage, and delivers them even after a close. */
final class HoldingLinks implements Connector {
  private static final byte[] END = {};

  private final List<Held> links = new CopyOnWriteArrayList<>();
  private volatile boolean refusesDials;
  private volatile boolean withholdsReceipts;

  @Override
  public Link connect(HubInfo hub, InetAddress address, SigningKey key) throws IOException {
    Held link = new Held(new TlsConnector().connect(hub, address, key));
    synchronized (this) {
      if (refusesDials) {
        link.close();
        throw new IOException("no route");
      }
      links.add(link);
    }
    return link;
  }

  void withholdReceipts(boolean withholds) {
    withholdsReceipts = withholds;
  }

  synchronized void cut() {
    refusesDials = true;
    links.forEach(Held::cut);
  }

  /** New links work, while the old ones still hold their frames. */
  void dialAgain() {
    refusesDials = false;
  }

  boolean holdsRecords() {
    return links.stream().anyMatch(Held::holdsRecords);
  }

  /** Returns once hubs have answered the records that were held. */
  void heal() throws IOException, InterruptedException {
    for (Held link : links) {
      link.heal();
    }
    dialAgain();
  }

  private final class Held implements Link {
    private final Link real;
    private final List<byte[]> up = new ArrayList<>();
    private final List<byte[]> down = new ArrayList<>();
    private final BlockingQueue<byte[]> arrived = new LinkedBlockingQueue<>();
    private CountDownLatch answer = new CountDownLatch(0);
    private long awaitedSize = Long.MAX_VALUE;
    private boolean isCut;
    private boolean isClosed;
    private boolean hasEnded;

    Held(Link real) {
      this.real = real;
      Thread.ofPlatform().daemon().start(this::read);
    }

    private void read() {
      try {
        while (true) {
          byte[] frame = real.receive();
          Message message = Wire.decode(frame);
          if (!(withholdsReceipts && message instanceof HubMessage.Receipts)) {
            arrive(frame, message);
          }
        }
      } catch (IOException _) {
        arrive(END, null);
      }
    }

    private synchronized void arrive(byte[] frame, Message message) {
      hasEnded |= message == null || message instanceof HubMessage.Refused;
      if (hasEnded
          || (message instanceof HubMessage.Accepted some && some.entry().size() >= awaitedSize)) {
        answer.countDown();
      }
      (isCut ? down : arrived).add(frame);
    }

    synchronized void cut() {
      isCut = !isClosed;
    }

    synchronized boolean holdsRecords() {
      return heldSize() > 0;
    }

    private long heldSize() {
      return up.stream()
          .map(Wire::decode)
          .mapToLong(one ->
              one instanceof UnitMessage.Append append && !append.run().records().isEmpty()
                  ? append.run().end()
                  : 0)
          .max()
          .orElse(0);
    }

    void heal() throws IOException, InterruptedException {
      CountDownLatch awaited;
      synchronized (this) {
        awaitedSize = heldSize();
        answer = new CountDownLatch(hasEnded || awaitedSize == 0 ? 0 : 1);
        awaited = answer;
        if (!hasEnded && !up.isEmpty()) {
          real.send(up);
        }
        up.clear();
        isCut = false;
        arrived.addAll(down);
        down.clear();
      }
      if (!awaited.await(60, TimeUnit.SECONDS)) {
        throw new AssertionError("The hub does not answer the late records.");
      }
      synchronized (this) {
        if (isClosed) {
          real.close();
        }
      }
    }

    @Override
    public synchronized void send(List<byte[]> frames) throws IOException {
      if (isCut) {
        up.addAll(frames);
      } else {
        real.send(frames);
      }
    }

    @Override
    public byte[] receive() throws IOException {
      try {
        byte[] frame = arrived.take();
        if (frame.length == 0) {
          throw new IOException("the link has ended");
        }
        return frame;
      } catch (InterruptedException e) {
        throw new IOException(e);
      }
    }

    @Override
    public synchronized void close() throws IOException {
      isClosed = true;
      arrived.add(END);
      if (!isCut) {
        real.close();
      }
    }
  }
}
