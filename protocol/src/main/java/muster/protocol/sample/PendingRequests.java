package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import muster.proof.crypto.Hash;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Certificate;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.Message;
import muster.protocol.wire.SampleMessage.Ask;
import muster.protocol.wire.SampleMessage.Cells;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Requests that await an answer. Each ends exactly once, and never within the call that made it. A
 * hub asks itself in the same way as any other, so its own column needs no special case.
 */
final class PendingRequests {
  /** For an answer that takes little work, on top of a few round trips. */
  static final long PROMPT_MILLIS = 4_000;

  /** For an answer on which a verdict depends. Busy links delay it, and do not drop it. */
  static final long PATIENT_MILLIS = 30_000;

  /** Several times what it takes to code a full stripe. */
  private static final long LATE_MILLIS = 1_000;

  /** Audits send pulls too. Their ids start above any that the hub's own node will reach. */
  static final long FIRST_ID = 1L << 48;

  /** A frame's length and a TLS record's header and tag. */
  private static final int FRAMING_BYTES = 26;

  /** A hub may trickle records on purpose, so an answer behind them is not awaited for ever. */
  private static final int MAX_PATIENCE_FACTOR = 4;

  private record Open(
      int hub, long sentMillis, long patienceMillis, Consumer<@Nullable Message> then) {}

  private record Timer(long dueMillis, Runnable task) {}

  private final SampleContext sampleContext;
  private final Host host;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Deque<Message> toSelf = new ArrayDeque<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis));
  private long lastId;
  private long bytes;
  private long lapses;
  private long pulledRecords;
  private long pulledAtMillis = Long.MIN_VALUE / 2;

  PendingRequests(SampleContext sampleContext, Host host) {
    this.sampleContext = sampleContext;
    this.host = host;
    this.lastId = FIRST_ID + sampleContext.random().nextLong(1L << 40);
  }

  /** What has been sent and received. */
  long bytes() {
    return bytes;
  }

  /** How many calls have run out of time while their link was up. */
  long lapses() {
    return lapses;
  }

  static int bytesOf(Message message) {
    return Wire.encode(message).length + FRAMING_BYTES;
  }

  void send(int hub, Message message) {
    if (hub == sampleContext.self()) {
      toSelf.add(message);
    } else {
      count(message);
      host.send(hub, message);
    }
  }

  void count(Message message) {
    bytes += bytesOf(message);
  }

  @Nullable Message nextToSelf() {
    return toSelf.poll();
  }

  /**
   * Sends the request that is made from an id, which it returns. A lapse gives {@code then} null.
   */
  long call(
      int hub,
      long patienceMillis,
      LongFunction<Message> request,
      Consumer<@Nullable Message> then) {
    long allowedMillis = patienceMillis + 4 * sampleContext.roundTripMillis(hub);
    open.put(++lastId, new Open(hub, sampleContext.millis(), allowedMillis, then));
    send(hub, request.apply(lastId));
    return lastId;
  }

  boolean isOpen(long id) {
    return open.containsKey(id);
  }

  /**
   * A request for cells.
   *
   * @param storedOnly whether the hub should decline rather than compute the column
   */
  record Wanted(Certificate certificate, int column, List<Integer> cells, boolean storedOnly) {}

  /** Asks for cells, and checks them. Returns the id of the call. */
  long ask(int hub, long patienceMillis, Wanted wanted, Consumer<Answer> then) {
    Certificate certificate = wanted.certificate();
    Hash root = certificate.columns().get(wanted.column());
    LongFunction<Message> request =
        id ->
            new Ask(
                id,
                certificate.stripe(),
                wanted.column(),
                root,
                wanted.cells(),
                wanted.storedOnly());
    return call(
        hub,
        patienceMillis,
        request,
        reply -> {
          int spent = bytesOf(request.apply(lastId)) + (reply == null ? 0 : bytesOf(reply));
          Cells cells = reply instanceof Cells given ? given : null;
          if (cells != null
              && !cells.cells().stream().allMatch(c -> c.belongsTo(certificate.stripe(), root))) {
            host.suspect(hub, "it sent a cell that is not in its column");
            cells = null;
          }
          then.accept(
              new Answer(wanted, cells, reply == null, hub == sampleContext.self() ? 0 : spent));
        });
  }

  /** Ends a call as if its time had run out, if it is still open. */
  void giveUp(long id) {
    Open call = open.remove(id);
    if (call != null) {
      lapses += sampleContext.reaches(call.hub()) ? 1 : 0;
      call.then().accept(null);
    }
  }

  /** Runs a task later, and never in the same millisecond. */
  void after(long millis, Runnable task) {
    timers.add(new Timer(sampleContext.millis() + Math.max(1, millis), task));
  }

  /** Runs a task when a hub that has just been asked is late enough for another to be asked too. */
  void whenLate(int hub, Runnable task) {
    after(LATE_MILLIS + 4 * sampleContext.roundTripMillis(hub), task);
  }

  /** Runs the tasks that are due, and says when the next one is. */
  long runTimers() {
    while (!timers.isEmpty() && timers.element().dueMillis() <= sampleContext.millis()) {
      timers.remove().task().run();
    }
    return timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueMillis();
  }

  /**
   * What came of a request for cells.
   *
   * @param given null unless the hub has the column and gave only right cells, however few
   * @param bytes what the request and the reply took on the wire
   */
  record Answer(Wanted wanted, @Nullable Cells given, boolean timedOut, int bytes) {
    /** Whether every cell came. */
    boolean passes() {
      return given != null
          && given.cells().stream().map(Cell::index).toList().containsAll(wanted.cells());
    }
  }

  void answered(int hub, long id, Message reply) {
    Open call = open.get(id);
    if (call != null && call.hub() == hub) {
      open.remove(id);
      call.then().accept(reply);
    }
  }

  /** Ends the calls whose time is up, or whose link is down. */
  void expire() {
    SyncStatus sync = sampleContext.view().sync();
    if (sync.pulledRecords() != pulledRecords || sync.crawling()) {
      pulledRecords = sync.pulledRecords();
      pulledAtMillis = sampleContext.millis();
    }
    List<Long> over =
        open.entrySet().stream()
            .filter(e -> isOverdue(e.getValue()) || !sampleContext.reaches(e.getValue().hub()))
            .map(Map.Entry::getKey)
            .toList();
    over.forEach(this::giveUp);
  }

  /** Answers queue behind a catch-up, so their time does not run while its records arrive. */
  private boolean isOverdue(Open call) {
    long waitedMillis = sampleContext.millis() - call.sentMillis();
    return waitedMillis >= call.patienceMillis()
        && (waitedMillis >= MAX_PATIENCE_FACTOR * call.patienceMillis()
            || sampleContext.millis() - pulledAtMillis >= call.patienceMillis()
            || !sampleContext.isBehind(call.hub()));
  }
}
