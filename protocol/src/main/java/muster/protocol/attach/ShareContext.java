package muster.protocol.attach;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.Response;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of an {@link AttachmentNode} have in common: the time, the roster and requests.
 */
final class ShareContext {
  /** For an answer that is small, and takes no work. */
  static final long PROMPT_MILLIS = 4_000;

  /** For a piece of a column, which goes after all records. */
  static final long BULK_MILLIS = 60_000;

  /** A hub whose answers are slow is waited for up to so many times as long. It may be a liar. */
  private static final int MAX_STRETCH = 16;

  /** An answer that takes longer has waited in a queue. */
  private static final long ROUND_TRIP_MILLIS = 300;

  private static final int FULL_LINK_RESTS = 10;

  /** A request that has yet to be answered. */
  final class Request {
    private final long id = random.nextLong();
    private final int hub;
    private final long waitMillis;
    private final Consumer<@Nullable Bytes> then;

    /** If there is one, it is sent again after a break. */
    private @Nullable LongFunction<AttachmentMessage> again;

    /** If there is one, the wait begins anew with each of its steps. */
    private LinkTurns.@Nullable Turn work;

    private final long openedAtMillis = millis;
    private long sentAtMillis = millis;
    private boolean broken;
    private boolean lapsed;

    private Request(int hub, long waitMillis, Consumer<@Nullable Bytes> then) {
      this.hub = hub;
      this.waitMillis = waitMillis;
      this.then = then;
      open.put(id, this);
    }

    /** Nothing is called after this. */
    void cancel() {
      open.remove(id);
    }

    /** Whether it has ended with no answer. */
    boolean hasLapsed() {
      return lapsed;
    }

    private void review() {
      broken |= !reaches(hub);
      long sinceMillis = work == null ? sentAtMillis : Math.max(sentAtMillis, work.movedAtMillis());
      long patienceMillis =
          Math.clamp(2 * answerMillis.getOrDefault(hub, 0L), waitMillis, MAX_STRETCH * waitMillis);
      boolean isIdle = work != null && sinceMillis == sentAtMillis;
      if (broken && again != null && reaches(hub)) {
        // Many hubs may have offers waiting at one, and to repeat them all could fill each call.
        if (isIdle && millis - sentAtMillis < Math.min(sentAtMillis - openedAtMillis, waitMillis)) {
          return;
        }
        broken = false;
        sentAtMillis = millis;
        send(hub, again.apply(id));
      } else if (millis - sinceMillis
          >= (!broken ? patienceMillis : again != null ? Drafts.KEEP_MILLIS : 0)) {
        open.remove(id);
        lapsed = true;
        lapses += hub == self ? 0 : 1;
        if (hub != self && !broken && work == null) {
          overdue.put(id, new Sent(hub, sentAtMillis));
        }
        then.accept(null);
      }
    }
  }

  private record Sent(int hub, long atMillis) {}

  private record PeersRequest(int hub, long id) {}

  final AttachmentHost host;
  final ShareDisk disk;
  final RandomGenerator random;
  final int self;
  final LinkTurns uplink = new LinkTurns(this);
  final LinkTurns downlink = new LinkTurns(this);
  Roster roster;
  long millis;

  private final Map<Long, Request> open = new LinkedHashMap<>();
  private final BoundedCache<Long, Sent> overdue = new BoundedCache<>(4_096);

  /** By hub, how long its recent answers took, even those that came too late. */
  private final Map<Integer, Long> answerMillis = new HashMap<>();

  private final Set<PeersRequest> unanswered = new LinkedHashSet<>();
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final Consumer<AttachmentMessage> toSelf;
  private long lapses;

  ShareContext(AttachmentNode.Setup setup, Roster roster, Consumer<AttachmentMessage> toSelf) {
    this.host = setup.host();
    this.disk = setup.disk();
    this.random = setup.random();
    this.self = setup.hub();
    this.roster = roster;
    this.toSelf = toSelf;
  }

  boolean reaches(int hub) {
    return hub == self || host.reaches(hub);
  }

  /** This hub and all in reach, retired ones too. */
  List<Integer> hubsInReach() {
    return roster.hubs().stream().map(HubInfo::id).filter(this::reaches).toList();
  }

  boolean serves(int hub) {
    return roster.quorum().contains(hub);
  }

  boolean hasErased(Attached attached) {
    return attached.isErasedBy(roster.erasures());
  }

  Keepers keepers(ShareName name) {
    return Keepers.of(roster, name.epoch());
  }

  void send(int hub, AttachmentMessage message) {
    if (hub == self) {
      later(() -> toSelf.accept(message));
    } else {
      host.send(hub, message);
    }
  }

  /**
   * {@code then} is called once, later: with null if the hub declines, is silent or talks nonsense.
   */
  <T> void ask(
      int hub,
      LongFunction<AttachmentMessage> request,
      long waitMillis,
      Function<Decoder, T> reader,
      Consumer<@Nullable T> then) {
    var _ = open(hub, request, waitMillis, reader, then);
  }

  /** The same for a transfer, which waits out a break of the link and is then asked for again. */
  <T> Request askAcrossBreaks(
      int hub,
      LongFunction<AttachmentMessage> request,
      Function<Decoder, T> reader,
      Consumer<@Nullable T> then) {
    Request opened = open(hub, request, BULK_MILLIS, reader, then);
    opened.again = request;
    return opened;
  }

  /** The same, if the hub first reads from this one. It may take any time while it reads on. */
  <T> Request askForWork(
      int hub,
      LongFunction<AttachmentMessage> request,
      LinkTurns.Turn reading,
      Function<Decoder, T> reader,
      Consumer<@Nullable T> then) {
    Request opened = open(hub, request, 2 * BULK_MILLIS, reader, then);
    opened.again = request;
    opened.work = reading;
    return opened;
  }

  private <T> Request open(
      int hub,
      LongFunction<AttachmentMessage> request,
      long waitMillis,
      Function<Decoder, T> reader,
      Consumer<@Nullable T> then) {
    Request opened =
        new Request(
            hub,
            waitMillis,
            body -> then.accept(body == null ? null : parse(body.toArray(), reader)));
    send(hub, request.apply(opened.id));
    return opened;
  }

  /** Notes a request until it is answered or declined. */
  void owe(int hub, AttachmentMessage request) {
    unanswered.add(new PeersRequest(hub, request.id()));
  }

  void answer(int hub, AttachmentMessage request, Consumer<Encoder> body) {
    Encoder out = new Encoder();
    body.accept(out);
    respond(new PeersRequest(hub, request.id()), Bytes.of(out.toByteArray()));
  }

  void decline(int hub, AttachmentMessage request) {
    respond(new PeersRequest(hub, request.id()), null);
  }

  /** A hub has asked for the same again, perhaps by the same id. Only the later gets the answer. */
  void supersede(int hub, AttachmentMessage earlier, AttachmentMessage later) {
    if (earlier.id() != later.id()) {
      decline(hub, earlier);
    }
  }

  void declineUnanswered() {
    List.copyOf(unanswered).forEach(request -> respond(request, null));
  }

  private void respond(PeersRequest request, @Nullable Bytes body) {
    unanswered.remove(request);
    send(request.hub, new Response(request.id, body));
  }

  void answered(int hub, Response response) {
    Request request = open.get(response.id());
    Sent late = overdue.get(response.id());
    if (request != null && request.hub == hub) {
      open.remove(response.id());
      if (request.work == null) {
        timeAnswer(hub, request.sentAtMillis);
      }
      request.then.accept(response.body());
    } else if (late != null && late.hub == hub) {
      timeAnswer(hub, late.atMillis);
    }
  }

  private void timeAnswer(int hub, long sentAtMillis) {
    if (hub != self) {
      answerMillis.merge(hub, millis - sentAtMillis, (last, next) -> Math.max(last / 2, next));
    }
  }

  /**
   * How much longer to rest between comparisons of shares. If even the quickest hub is slow to
   * answer, this hub's own link is full, and they must leave it to the transfers.
   */
  long fullLinkRestMillis() {
    long quickestMillis =
        hubsInReach().stream()
            .filter(hub -> hub != self)
            .mapToLong(hub -> answerMillis.getOrDefault(hub, 0L))
            .min()
            .orElse(0);
    return FULL_LINK_RESTS * Math.clamp(quickestMillis - ROUND_TRIP_MILLIS, 0, PROMPT_MILLIS);
  }

  /** All that was on its way to or from that hub is lost. */
  void linkChanged(int hub) {
    open.values().forEach(request -> request.broken |= request.hub == hub && hub != self);
  }

  /** Fails the requests that are overdue or lost, and sends again those that outlast a break. */
  void tick() {
    uplink.tick();
    downlink.tick();
    for (Request request : List.copyOf(open.values())) {
      if (open.containsKey(request.id)) {
        request.review();
      }
    }
  }

  /** How many requests to other hubs have ended with no answer. */
  long lapses() {
    return lapses;
  }

  /** Runs at the first tick after so long. */
  void after(long delayMillis, Runnable step) {
    var _ = new Request(self, delayMillis, _ -> step.run());
  }

  void later(Runnable step) {
    steps.add(step);
  }

  /** False if no step was waiting. */
  boolean step() {
    Runnable step = steps.poll();
    if (step != null) {
      step.run();
    }
    return step != null;
  }

  static <T> @Nullable T parse(byte @Nullable [] bytes, Function<Decoder, T> reader) {
    try {
      return bytes == null ? null : Decoder.whole(bytes, reader);
    } catch (MalformedException _) {
      return null;
    }
  }
}
