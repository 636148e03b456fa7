package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.protocol.grant.DenialTally;
import muster.protocol.grant.Denials;
import muster.protocol.node.Event;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.protocol.wire.GrantMessage.AskDenials;
import muster.protocol.wire.GrantMessage.TellDenials;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** Runs a {@link DenialTally} on its own thread, and answers limited units' questions from it. */
final class DenialWatch implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration STORE_EVERY = Duration.ofMinutes(5);
  private static final int FILE_VERSION = 2;

  /** The questions of two of a unit's threads may come in either order. */
  private static final BinaryOperator<AskDenials> FURTHER =
      BinaryOperator.maxBy(
          Comparator.comparingLong((AskDenials one) -> one.log().size())
              .thenComparingLong(AskDenials::rosterSize));

  private final Path file;
  private final DenialTally tally = new DenialTally();
  private final Map<Long, AskDenials> askedBySession = new ConcurrentHashMap<>();
  private volatile @Nullable Thread thread;
  private volatile @Nullable Holdings holdings;
  private final AtomicBoolean questionsDue = new AtomicBoolean();
  private volatile boolean closed;

  /** The file only spares the next run from reading the logs again. */
  DenialWatch(Path file) {
    this.file = file;
    load();
  }

  void start(BiConsumer<Long, Message> toSession, Consumer<Throwable> failed) {
    thread =
        Thread.ofPlatform()
            .name("denials")
            .daemon()
            .uncaughtExceptionHandler((_, problem) -> failed.accept(problem))
            .start(() -> run(toSession));
  }

  /** Takes the messages that are for it, on the event loop, and passes other events on. */
  Consumer<Event> before(Consumer<Event> next) {
    Map<Long, Long> unitBySession = new HashMap<>();
    return event -> {
      if (event instanceof Event.FromUnit(long session, AskDenials asked)) {
        if (Long.valueOf(asked.log().unit()).equals(unitBySession.get(session))) {
          askedBySession.merge(session, asked, FURTHER);
          wake();
        }
        return;
      }
      if (event instanceof Event.UnitUp(long session, long unit)) {
        unitBySession.put(session, unit);
      } else if (event instanceof Event.UnitDown(long session)) {
        unitBySession.remove(session);
        askedBySession.remove(session);
      }
      next.accept(event);
    };
  }

  /** Says what the hub now holds. It never blocks. */
  void follow(Holdings held) {
    holdings = held;
    if (!askedBySession.isEmpty()) {
      wake();
    }
  }

  /** See {@link DenialTally#found}. */
  List<Denials> found() {
    return tally.found();
  }

  @Override
  public void close() {
    closed = true;
    wake();
    Thread running = thread;
    try {
      if (running != null) {
        running.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void wake() {
    questionsDue.set(true);
    LockSupport.unpark(thread);
  }

  private void run(BiConsumer<Long, Message> toSession) {
    long followNanos = System.nanoTime();
    long storeNanos = followNanos + STORE_EVERY.toNanos();
    while (!closed) {
      boolean answering = questionsDue.getAndSet(false);
      Holdings held = holdings;
      long nowNanos = System.nanoTime();
      if (held != null && answering) {
        askedBySession.forEach((session, asked) -> answer(session, asked, held, toSession));
      }
      if (held != null && nowNanos - followNanos >= 0) {
        tally.follow(held);
        followNanos = nowNanos + PERIOD.toNanos();
      }
      if (nowNanos - storeNanos >= 0) {
        store();
        storeNanos = nowNanos + STORE_EVERY.toNanos();
      }
      if (held == null || !step(held)) {
        LockSupport.parkNanos(PERIOD.toNanos());
      }
    }
    store();
  }

  private boolean step(Holdings held) {
    try {
      return tally.step(held);
    } catch (DamagedException _) {
      return false;
    }
  }

  private void answer(
      long session, AskDenials asked, Holdings held, BiConsumer<Long, Message> toSession) {
    try {
      if (held.roster().size() < asked.rosterSize() || !held.holds(asked.log())) {
        return;
      }
      boolean more = tally.advance(held, asked.log().unit());
      Denials denials = tally.through(held, asked.log());
      if (denials != null) {
        askedBySession.remove(session, asked);
        toSession.accept(session, new TellDenials(held.roster().size(), denials));
      } else if (more) {
        wake();
      }
    } catch (DamagedException _) {
      // The question waits for the repair.
    }
  }

  private void load() {
    try {
      Decoder in = new Decoder(Files.readAllBytes(file));
      int version = in.u8();
      Hash checksum = Hash.read(in);
      byte[] body = in.bytes(Integer.MAX_VALUE);
      if (version == FILE_VERSION && checksum.equals(Hash.of(body))) {
        tally.resume(new Decoder(body));
      }
    } catch (IOException | MalformedException _) {
      // The logs are read from their starts.
    }
  }

  private void store() {
    if (tally.isEmpty()) {
      return;
    }
    Encoder body = new Encoder();
    tally.write(body);
    try {
      Files.write(
          file,
          new Encoder()
              .u8(FILE_VERSION)
              .hash(Hash.of(body))
              .bytes(body.toByteArray())
              .toByteArray());
    } catch (IOException e) {
      Hub.LOG.log(Level.DEBUG, "The count of denied records was not stored: " + e.getMessage());
    }
  }
}
