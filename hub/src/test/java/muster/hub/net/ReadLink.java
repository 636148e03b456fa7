package muster.hub.net;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import muster.client.unit.Connector.Link;

/** A unit's link with a thread that keeps receiving, as a unit has. */
final class ReadLink implements Link {
  final AtomicInteger reportsOfProgress = new AtomicInteger();
  private final Link real;
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

  ReadLink(Link real) {
    this.real = real;
    real.onProgress(_ -> reportsOfProgress.incrementAndGet());
    Thread.ofPlatform().daemon().start(this::read);
  }

  private void read() {
    try {
      while (true) {
        frames.add(real.receive());
      }
    } catch (IOException _) {
      frames.add(new byte[0]);
    }
  }

  @Override
  public void send(List<byte[]> some) throws IOException {
    real.send(some);
  }

  @Override
  public byte[] receive() throws IOException {
    try {
      byte[] frame = frames.take();
      if (frame.length == 0) {
        throw new IOException("the link has ended");
      }
      return frame;
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
  }

  @Override
  public void close() throws IOException {
    real.close();
  }
}
