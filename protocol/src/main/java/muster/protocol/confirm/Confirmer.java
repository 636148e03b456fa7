package muster.protocol.confirm;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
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
 * waiting long.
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
    long askedAtMillis;
    int logsHeld;
    boolean awaited;
    @Nullable Recheck work;

    Request(Confirm asked, long askedAtMillis) {
      this.asked = asked;
      this.sizes = asked.sizes();
      this.heldBytes = asked.heldBytes();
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

  private record Asker(Peer peer, AskerLane lane, TokenBucket micros, Deque<Request> requests) {}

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
    Asker asker =
        askers.computeIfAbsent(
            lane,
            _ ->
                new Asker(
                    peer,
                    lane,
                    new TokenBucket(MICROS_PER_SECOND, BURST_MILLIS, turn.millis()),
                    new ArrayDeque<>()));
    Job job = jobs.get(lane);
    Request known =
        Stream.concat(asker.requests.stream(), Stream.ofNullable(job).map(Job::request))
            .filter(request -> request.asked.id() == asked.id())
            .findFirst()
            .orElse(null);
    if (known != null) {
      known.askedAtMillis = turn.millis();
      return;
    }
    asker.requests.add(new Request(asked, turn.millis()));
    while (asker.requests.size() > MAX_REQUESTS
        || asker.requests.stream().mapToLong(one -> one.heldBytes).sum() > MAX_ASKER_BYTES) {
      decline(asker, asker.requests.removeFirst());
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
    switch (sound ? work.state() : Recheck.State.FAILED) {
      case OPEN -> job.asker.requests.add(job.request);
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
      asker.requests.removeIf(request -> turn.millis() - request.askedAtMillis >= KEPT_MILLIS);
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

  private boolean start(Asker asker, Holdings held) {
    for (Request request : asker.requests) {
      if (request.work == null && request.isWithin(held)) {
        request.work = new Recheck(asker.lane.hub(), request.asked, held, trees);
      }
      if (request.work != null) {
        asker.requests.remove(request);
        jobs.put(asker.lane, new Job(asker, request));
        turn.emit(new Effect.Confirm(asker.lane, request.work));
        return true;
      }
      request.awaitOnce(held, checks);
    }
    return false;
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
