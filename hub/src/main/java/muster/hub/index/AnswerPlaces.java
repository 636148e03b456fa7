package muster.hub.index;

import java.util.concurrent.Semaphore;

/**
 * Bounds the answers that are made while their readers' turns are lent out. A reader takes a place
 * before the work, and keeps it until it has its turn back. Thread-safe.
 */
final class AnswerPlaces {
  static final int COUNT = 12;

  private final Semaphore free = new Semaphore(COUNT, true);

  /** One that is not yet taken. */
  Place place() {
    return new Place();
  }

  /** One reader's, for one thread. */
  final class Place implements AutoCloseable {
    private boolean taken;

    Place take() throws InterruptedException {
      free.acquire();
      taken = true;
      return this;
    }

    @Override
    public void close() {
      free.release(taken ? 1 : 0);
      taken = false;
    }
  }
}
