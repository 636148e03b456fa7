package muster.protocol.attach;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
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

  /** For one that goes after all records, perhaps on a thin link. */
  static final long BULK_MILLIS = 60_000;

  private record OpenRequest(int hub, long dueMillis, Consumer<@Nullable Bytes> then) {}

  private record PeersRequest(int hub, long id) {}

  final AttachmentHost host;
  final ShareDisk disk;
  final RandomGenerator random;
  final int self;
  Roster roster;
  long millis;

  private final Map<Long, OpenRequest> open = new LinkedHashMap<>();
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
    long id = random.nextLong();
    open.put(
        id,
        new OpenRequest(
            hub,
            millis + waitMillis,
            body -> then.accept(body == null ? null : parse(body.toArray(), reader))));
    send(hub, request.apply(id));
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

  void declineUnanswered() {
    List.copyOf(unanswered).forEach(request -> respond(request, null));
  }

  private void respond(PeersRequest request, @Nullable Bytes body) {
    unanswered.remove(request);
    send(request.hub, new Response(request.id, body));
  }

  void answered(int hub, Response response) {
    OpenRequest request = open.get(response.id());
    if (request != null && request.hub == hub) {
      open.remove(response.id());
      request.then.accept(response.body());
    }
  }

  /** Fails the requests that are overdue, and all those to such hubs. */
  void expire(IntPredicate cutOff) {
    for (Iterator<OpenRequest> all = open.values().iterator(); all.hasNext(); ) {
      OpenRequest request = all.next();
      if (millis >= request.dueMillis || cutOff.test(request.hub)) {
        all.remove();
        lapses += request.hub == self ? 0 : 1;
        later(() -> request.then.accept(null));
      }
    }
  }

  /** How many requests to other hubs have ended with no answer. */
  long lapses() {
    return lapses;
  }

  /** Runs at the first tick after so long. */
  void after(long delayMillis, Runnable step) {
    open.put(random.nextLong(), new OpenRequest(self, millis + delayMillis, _ -> step.run()));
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
