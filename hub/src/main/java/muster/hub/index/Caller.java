package muster.hub.index;

import org.jspecify.annotations.Nullable;

/**
 * The client of one request, which may hang up. That ends the request's long waits and nothing
 * else, since an interrupt in a read from the disk would close the file for every thread.
 */
public final class Caller {
  private static final ScopedValue<Caller> CURRENT = ScopedValue.newInstance();

  /** A wait that touches no file. */
  public interface Wait<T, E extends Exception> {
    T run() throws E, InterruptedException;
  }

  private @Nullable Thread waiting;
  private boolean gone;

  /** Runs this caller's request on the current thread. */
  public void serve(Runnable request) {
    ScopedValue.where(CURRENT, this).run(request);
  }

  /** Ends the present wait, and any later one. Any thread may call it. */
  public synchronized void hangUp() {
    gone = true;
    if (waiting != null) {
      waiting.interrupt();
    }
  }

  /** Waits, and throws {@link InterruptedException} once this thread's caller has gone. */
  public static <T, E extends Exception> T await(Wait<T, E> wait) throws E, InterruptedException {
    if (!CURRENT.isBound()) {
      return wait.run();
    }
    Caller caller = CURRENT.get();
    caller.beginWait();
    try {
      return wait.run();
    } finally {
      caller.endWait();
    }
  }

  private synchronized void beginWait() throws InterruptedException {
    if (gone) {
      throw new InterruptedException("the caller has gone");
    }
    waiting = Thread.currentThread();
  }

  private synchronized void endWait() {
    waiting = null;
    if (gone) {
      Thread.interrupted();
    }
  }
}
