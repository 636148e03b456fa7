package muster.cli.shell;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import muster.io.os.BackgroundJobs;

/**
 * Passes whole lines to a stream on a thread of its own, so that no writer ever waits for it. While
 * the queue is full, lines are dropped and counted.
 */
final class QueuedOutput extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;

  private final OutputStream target;
  private final LongConsumer reportDropped;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  /** The first is being written. */
  private final Queue<byte[]> queue = new ArrayDeque<>();

  private int queuedBytes;
  private long droppedLines;

  private QueuedOutput(OutputStream target, LongConsumer reportDropped) {
    this.target = target;
    this.reportDropped = reportDropped;
  }

  /** {@code reportDropped} is told how many lines were dropped, once the stream has caught up. */
  static QueuedOutput to(OutputStream target, LongConsumer reportDropped) {
    QueuedOutput output = new QueuedOutput(target, reportDropped);
    Thread.ofPlatform().name("output").daemon().start(output::pass);
    return output;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    line.write(bytes, offset, length);
    if (length == 0 || bytes[offset + length - 1] != '\n') {
      return;
    }
    if (queuedBytes + line.size() > MAX_QUEUED_BYTES) {
      droppedLines++;
    } else {
      queuedBytes += line.size();
      queue.add(line.toByteArray());
      notifyAll();
    }
    line.reset();
  }

  /** Waits until all that is queued has been written, but no longer than this. */
  synchronized void drain(Duration longest) throws InterruptedException {
    long endNanos = System.nanoTime() + longest.toNanos();
    while (!queue.isEmpty() && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
  }

  private void pass() {
    try {
      while (true) {
        try {
          target.write(awaitLine());
        } catch (IOException _) {
          // The reader has gone or its disk is full, and there is nowhere else to say so.
        }
        long dropped = finishLine();
        if (dropped > 0) {
          BackgroundJobs.attempt("count dropped lines", () -> reportDropped.accept(dropped));
        }
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private synchronized byte[] awaitLine() throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    return queue.element();
  }

  /** Returns how many dropped lines to report now. */
  private synchronized long finishLine() {
    queuedBytes -= queue.remove().length;
    notifyAll();
    long dropped = queue.isEmpty() ? droppedLines : 0;
    droppedLines -= dropped;
    return dropped;
  }
}
