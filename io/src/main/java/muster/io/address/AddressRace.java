package muster.io.address;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tries a host's addresses until one works, as in RFC 8305: each starts when the one before it has
 * failed or has had a head start, and the first to succeed ends the others.
 */
public final class AddressRace<T> {
  private static final long HEAD_START_MILLIS = 250;

  /** One try at one address, on a virtual thread. An interrupt must end it. */
  public interface Attempt<T> {
    T at(InetAddress address) throws IOException;
  }

  private sealed interface Result<T> {}

  private record Success<T>(InetAddress address, T value) implements Result<T> {}

  private record Failure<T>(Exception cause) implements Result<T> {}

  private final Attempt<T> attempt;
  private final Consumer<T> discard;
  private final List<Thread> threads = new ArrayList<>();
  private final BlockingQueue<Result<T>> results = new LinkedBlockingQueue<>();
  private boolean over;

  private AddressRace(Attempt<T> attempt, Consumer<T> discard) {
    this.attempt = attempt;
    this.discard = discard;
  }

  /**
   * Returns the first success. If there is none it throws what the attempt that got furthest threw.
   *
   * @param discard disposes of any other success
   */
  public static <T> T run(AddressBook book, String host, Attempt<T> attempt, Consumer<T> discard)
      throws IOException {
    AddressRace<T> race = new AddressRace<>(attempt, discard);
    try {
      Success<T> winner = race.first(book.await(host));
      book.worked(host, winner.address());
      return winner.value();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while dialling " + host);
    } finally {
      race.end();
    }
  }

  private Success<T> first(List<InetAddress> addresses) throws IOException, InterruptedException {
    List<Exception> causes = new ArrayList<>();
    while (causes.size() < addresses.size()) {
      if (threads.size() < addresses.size()) {
        InetAddress next = addresses.get(threads.size());
        threads.add(Thread.ofVirtual().name("dial").start(() -> report(tryAt(next))));
      }
      switch (results.poll(HEAD_START_MILLIS, TimeUnit.MILLISECONDS)) {
        case Success<T> success -> {
          return success;
        }
        case Failure<T>(Exception cause) -> causes.add(cause);
        case null -> {}
      }
    }
    // What the other end said tells the user more than that some address leads nowhere.
    Exception cause =
        causes.stream().filter(AddressRace::wasAnswered).findFirst().orElse(causes.getFirst());
    if (cause instanceof IOException checked) {
      throw checked;
    }
    throw (RuntimeException) cause;
  }

  private static boolean wasAnswered(Exception cause) {
    return !(cause instanceof SocketException || cause instanceof SocketTimeoutException);
  }

  private Result<T> tryAt(InetAddress address) {
    try {
      return new Success<>(address, attempt.at(address));
    } catch (IOException | RuntimeException e) {
      return new Failure<>(e);
    }
  }

  private synchronized void report(Result<T> result) {
    results.add(result);
    if (over) {
      discardResults();
    }
  }

  private synchronized void end() {
    over = true;
    threads.forEach(Thread::interrupt);
    discardResults();
  }

  private void discardResults() {
    while (!results.isEmpty()) {
      if (results.remove() instanceof Success<T> late) {
        discard.accept(late.value());
      }
    }
  }
}
