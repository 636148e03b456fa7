package muster.protocol.confirm;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Confirmation;
import muster.proof.log.Entry;
import muster.proof.log.StateTrees;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.AskerLane;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.prove.Recheck;
import muster.protocol.view.Holdings;
import muster.protocol.wire.ConfirmMessage.Confirm;
import muster.protocol.wire.ConfirmMessage.Confirmed;
import muster.protocol.wire.ConfirmMessage.Unconfirmed;
import muster.transport.rate.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Signs this hub's own answers to other hubs' queries, once it holds their frontier. Each {@link
 * AskerLane} has its own share of memory and of time, and they take turns, so none can keep another
 * waiting long. Within a lane, turns go by halves to the oldest request, so that each ends, and to
 * the one with the fewest queries left, so that a short one passes the long.
 */
public final class Confirmer {
  /** A lane's share of one core. */
  private static final double MICROS_PER_SECOND = 250_000;

  private static final long BURST_MILLIS = 8_000;
  private static final int MAX_REQUESTS = 256;
  private static final long MAX_ASKER_BYTES = 8 << 20;

  /** An asker that still wants an answer asks again well before this. */
  private static final long KEPT_MILLIS = 10_000;

  private static final class Request {
    final Confirm asked;
    final long[] sizes;
    final long heldBytes;
    int queriesLeft;
    long askedAtMillis;
    int logsHeld;

    /** Whether it waits for records. */
    boolean awaited;

    @Nullable Recheck work;

    Request(Confirm asked, long askedAtMillis) {
      this.asked = asked;
      this.sizes = asked.sizes();
      this.heldBytes = asked.heldBytes();
      this.queriesLeft = asked.queryCount();
      this.askedAtMillis = askedAtMillis;
    }

    void awaitOnce(Holdings held, Checks checks) {
      if (awaited) {
        return;
      }
      awaited = true;
      for (int ordinal = logsHeld; ordinal < Math.min(sizes.length, held.count()); ordinal++) {
        if (sizes[ordinal] > held.sizeAt(ordinal)) {
          checks.await(held.unitAt(ordinal), sizes[ordinal]);
        }
      }
      asked.spelled().forEach(entry -> checks.await(entry.unit(), entry.size()));
    }

    /** Whether the hub has as many records as it names. Each log is passed only once. */
    boolean isWithin(Holdings held) {
      for (; logsHeld < sizes.length + asked.spelled().size(); logsHeld++) {
        Entry entry = logsHeld < sizes.length ? null : asked.spelled().get(logsHeld - sizes.length);
        int ordinal = entry == null ? logsHeld : held.ordinalOf(entry.unit());
        long size = entry == null ? sizes[ordinal] : entry.size();
        if (ordinal < 0 || ordinal >= held.count() || size > held.sizeAt(ordinal)) {
          return false;
        }
      }
      return true;
    }
  }

  /** Has records checked as soon as they come, so that the holdings show them. */
  public interface Checks {
    void await(long unit, long size);
  }

  private static final class Asker {
    final Peer peer;
    final AskerLane lane;
    final TokenBucket micros;

    /** The oldest first. One keeps its place while it is worked on. */
    final Deque<Request> requests = new ArrayDeque<>();

    boolean oldestIsNext = true;

    Asker(Peer peer, AskerLane lane, long nowMillis) {
      this.peer = peer;
      this.lane = lane;
      this.micros = new TokenBucket(MICROS_PER_SECOND, BURST_MILLIS, nowMillis);
    }

    /** A request that is alone always fits. */
    boolean isOverfull() {
      return requests.size() > MAX_REQUESTS
          || (requests.size() > 1
              && requests.stream().mapToLong(one -> one.heldBytes).sum() > MAX_ASKER_BYTES);
    }
  }

  private record Job(Asker asker, Request request) {}

  private final SigningKey key;
  private final Peers peers;
  private final Checks checks;
  private final Turn turn;
  private final StateTrees trees = new StateTrees();
  private final Map<AskerLane, Asker> askers = new HashMap<>();

  /** Those with requests and no job, with the longest wait first. */
  private final SequencedMap<AskerLane, Asker> line = new LinkedHashMap<>();

  private final Map<AskerLane, Job> jobs = new HashMap<>();

  /** Of the last request that lapsed half done, in case it is made again. */
  private Recheck.@Nullable Progress lapsed;

  private long lookedAtVersion = -1;
  private long dueAtMillis = Long.MAX_VALUE;

  public Confirmer(SigningKey key, Peers peers, Checks checks, Turn turn) {
    this.checks = checks;
    this.key = key;
    this.peers = peers;
    this.turn = turn;
  }

  public void receive(Peer peer, Confirm asked) {
    AskerLane lane = AskerLane.of(peer.hub(), asked);
    Asker asker = askers.computeIfAbsent(lane, _ -> new Asker(peer, lane, turn.millis()));
    for (Request known : asker.requests) {
      if (known.asked.id() == asked.id()) {
        known.askedAtMillis = turn.millis();
        return;
      }
    }
    asker.requests.add(new Request(asked, turn.millis()));
    while (asker.isOverfull()) {
      Request shed =
          asker.requests.stream()
              .filter(one -> one.awaited)
              .findFirst()
              .orElse(asker.requests.getLast());
      asker.requests.remove(shed);
      // A long one is asked again, and to decline it would say that waiting is of no use.
      if (!shed.asked.isLong()) {
        decline(asker, shed);
      }
    }
    queue(asker);
  }

  /** Whether a request may be waiting for records, as a reader does. */
  public boolean isWaiting() {
    return !line.isEmpty();
  }

  /**
   * Takes back the work of an {@link Effect.Confirm}.
   *
   * @param sound false if the hub is lost or damaged, and so may sign nothing
   */
  public void worked(AskerLane lane, long micros, Hash cluster, boolean sound) {
    Job job = Objects.requireNonNull(jobs.remove(lane));
    Recheck work = Objects.requireNonNull(job.request.work);
    long id = job.request.asked.id();
    job.asker.micros.spend((double) micros, turn.millis());
    Recheck.State state = sound ? work.state() : Recheck.State.FAILED;
    if (state != Recheck.State.OPEN) {
      job.asker.requests.remove(job.request);
    }
    switch (state) {
      case OPEN -> job.request.queriesLeft = work.queriesLeft();
      case ANSWERED -> {
        Hash digest = work.digest();
        peers.send(
            job.asker.peer,
            new Confirmed(id, digest, Confirmation.sign(cluster, key, peers.self(), digest)));
      }
      case OTHER_FRONTIER -> peers.send(job.asker.peer, new Unconfirmed(id, true));
      case FAILED -> decline(job.asker, job.request);
    }
    queue(job.asker);
  }

  public long dueAtMillis() {
    return dueAtMillis;
  }

  /** Starts what can start. It is cheap if nothing has changed. */
  public void tick(Holdings held) {
    if (line.isEmpty() || (turn.millis() < dueAtMillis && held.version() == lookedAtVersion)) {
      return;
    }
    lookedAtVersion = held.version();
    dueAtMillis = Long.MAX_VALUE;
    for (Asker asker : List.copyOf(line.values())) {
      asker.requests.removeIf(this::lapses);
      long debtMillis = asker.micros.debtMillis(turn.millis());
      // For each sort of lane, one worker more than there are liars to keep them busy.
      long working =
          jobs.keySet().stream().filter(lane -> lane.scans() == asker.lane.scans()).count();
      boolean free = debtMillis == 0 && working <= Math.max(1, held.roster().quorum().liars());
      if (asker.requests.isEmpty() || (free && start(asker, held))) {
        line.remove(asker.lane);
      } else {
        long waitMillis = debtMillis > 0 ? debtMillis : KEPT_MILLIS;
        dueAtMillis = Math.min(dueAtMillis, turn.millis() + waitMillis);
      }
    }
  }

  private boolean lapses(Request request) {
    boolean lapses = turn.millis() - request.askedAtMillis >= KEPT_MILLIS;
    if (lapses && request.work != null) {
      lapsed = request.work.progress();
    }
    return lapses;
  }

  private boolean start(Asker asker, Holdings held) {
    List<Request> ready = new ArrayList<>();
    for (Request request : asker.requests) {
      if (request.isWithin(held)) {
        request.awaited = false;
        ready.add(request);
      } else {
        request.awaitOnce(held, checks);
      }
    }
    if (ready.isEmpty()) {
      return false;
    }
    Request next =
        asker.oldestIsNext
            ? ready.getFirst()
            : Collections.min(ready, Comparator.comparingInt(one -> one.queriesLeft));
    asker.oldestIsNext = !asker.oldestIsNext;
    if (next.work == null) {
      next.work = new Recheck(asker.lane.hub(), next.asked, held, trees);
      next.work.goOnFrom(lapsed);
    }
    jobs.put(asker.lane, new Job(asker, next));
    turn.emit(new Effect.Confirm(asker.lane, next.work));
    return true;
  }

  private void queue(Asker asker) {
    if (!asker.requests.isEmpty() && !jobs.containsKey(asker.lane)) {
      line.putIfAbsent(asker.lane, asker);
    }
    dueAtMillis = line.isEmpty() ? Long.MAX_VALUE : turn.millis();
  }

  private void decline(Asker asker, Request request) {
    peers.send(asker.peer, new Unconfirmed(request.asked.id(), false));
  }
}
