package muster.io.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * A real file, whose calls no interrupt can stop. The JDK closes a plain channel for all threads
 * when one is interrupted inside it, so this uses an asynchronous one, on the caller's own thread.
 * The JDK advises against that for the sake of completion handlers, of which there are none here.
 * Should it ever leave a call unfinished, the caller waits for it.
 */
final class ChannelFile implements DiskFile {
  /** The JDK copies heap buffers through a native one of equal size, which each thread keeps. */
  private static final int MAX_CALL_BYTES = 256 << 10;

  private static final int PAGE_BYTES = 4096;
  private static final ExecutorService CALLER = new CallerRuns();
  private static final ExecutorService SYNCS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sync-", 0).daemon().factory());

  private final Path path;
  private final AsynchronousFileChannel channel;

  ChannelFile(Path path, OpenOption... options) throws IOException {
    this.path = path;
    this.channel = AsynchronousFileChannel.open(path, Set.of(options), CALLER);
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void read(long offset, ByteBuffer into) throws IOException {
    long start = offset - into.position();
    while (into.hasRemaining()) {
      long at = start + into.position();
      int count = resultOf(channel.read(nextPart(into, at), at));
      if (count < 0) {
        throw new EOFException(path + " ends before byte " + (start + into.limit()));
      }
      into.position(into.position() + count);
    }
  }

  @Override
  public void write(long offset, ByteBuffer from) throws IOException {
    long start = offset - from.position();
    while (from.hasRemaining()) {
      long at = start + from.position();
      int count = resultOf(channel.write(nextPart(from, at), at));
      from.position(from.position() + count);
    }
  }

  @Override
  public void sync() throws IOException {
    force(false);
  }

  /** Syncs the metadata too, which is all that a folder has. */
  void syncAll() throws IOException {
    force(true);
  }

  @Override
  public void startSync(long offset, long length) {
    KernelCache.startWriting(path, offset, length);
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void dropCached(long offset, long length) throws IOException {
    KernelCache.drop(path, offset, length);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Parts meet at the end of a page, which is where a file ends while the kernel writes to it. */
  private static ByteBuffer nextPart(ByteBuffer buffer, long offset) {
    int most = MAX_CALL_BYTES - Math.floorMod(offset, PAGE_BYTES);
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), most));
  }

  /** A sync would hold a virtual thread's carrier, and with it every thread that needs one. */
  private void force(boolean withMetadata) throws IOException {
    Callable<Integer> sync =
        () -> {
          channel.force(withMetadata);
          return 0;
        };
    int _ = resultOf((Thread.currentThread().isVirtual() ? SYNCS : CALLER).submit(sync));
  }

  /** Waits through any interrupt, and leaves that for the caller to find. */
  static int resultOf(Future<Integer> call) throws IOException {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return call.get();
        } catch (InterruptedException _) {
          interrupted = true;
        } catch (ExecutionException e) {
          throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static final class CallerRuns extends AbstractExecutorService {
    @Override
    public void execute(Runnable call) {
      call.run();
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
