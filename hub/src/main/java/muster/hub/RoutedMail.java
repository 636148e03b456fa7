package muster.hub;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.node.Event;
import muster.protocol.view.HubView;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.ServiceMessage;
import muster.protocol.wire.ServiceMessage.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Lets the hub's services reach a hub to which it has a route and no link. They believe a link
 * about who speaks, so on a route each message is signed.
 */
final class RoutedMail implements AutoCloseable {
  /** A column of a stripe has 128 KiB. What finds no room is lost, as it may be on the way. */
  private static final int MAX_WAITING = 128;

  private final SigningKey key;
  private final Supplier<@Nullable HubView> views;
  private final BiConsumer<Integer, Message> toNeighbour;
  private final Executor loop;
  private final ThreadPoolExecutor opener =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("routed-mail").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Set<Integer> linked = ConcurrentHashMap.newKeySet();

  /** For answers to a hub that has found its route before this one has. */
  private final Map<Integer, List<Integer>> waysBack = new ConcurrentHashMap<>();

  private volatile Map<Integer, List<Integer>> routes = Map.of();
  private @Nullable SyncStatus followed;

  RoutedMail(
      SigningKey key,
      Supplier<@Nullable HubView> views,
      BiConsumer<Integer, Message> toNeighbour,
      Executor loop) {
    this.key = key;
    this.views = views;
    this.toNeighbour = toNeighbour;
    this.loop = loop;
  }

  /** Takes the view's routes, on the event loop, and tells of each hub whose route has changed. */
  @SuppressWarnings("ReferenceEquality") // Most views share the last one's.
  void follow(HubView view, IntConsumer rerouted) {
    // A hub of 0.4 would drop its link sooner than pass an envelope on.
    if (view.sync() != followed && view.roster().allows(ReleaseLevel.V0_5)) {
      followed = view.sync();
      Map<Integer, List<Integer>> before = routes;
      routes =
          followed.peers().stream()
              .filter(peer -> !peer.route().isEmpty() && !linked.contains(peer.hub()))
              .collect(Collectors.toMap(SyncStatus.Peer::hub, SyncStatus.Peer::route));
      routes.keySet().stream()
          .filter(hub -> !Objects.equals(routes.get(hub), before.get(hub)))
          .forEach(rerouted::accept);
    }
  }

  boolean reaches(int hub) {
    return linked.contains(hub) || routes.containsKey(hub);
  }

  /** Safe on any thread. With no way there, the message is dropped. */
  void send(int hub, Message message) {
    HubView view = views.get();
    List<Integer> route = linked.contains(hub) ? null : routes.getOrDefault(hub, waysBack.get(hub));
    if (route == null || view == null) {
      toNeighbour.accept(hub, message);
      return;
    }
    Signature signature =
        key.sign(Envelope.signed(view.roster().cluster(), view.hub(), hub, message));
    List<Integer> path = Stream.concat(Stream.of(view.hub()), route.stream()).toList();
    toNeighbour.accept(route.getFirst(), new Routed(path, new Envelope(message, signature)));
  }

  /** On the event loop, passes on what envelopes bring as if it had come by a link. */
  Consumer<Event> before(Consumer<Event> next) {
    return event -> {
      HubView view = views.get();
      switch (event) {
        case Event.FromPeer(int _, Routed(List<Integer> path, Envelope envelope))
            when path.size() > 2 && view != null && path.getLast() == view.hub() -> {
          opener.execute(() -> open(path, envelope, view, next));
          return;
        }
        case Event.PeerUp(int hub) -> linked.add(hub);
        case Event.PeerDown(int hub) -> linked.remove(hub);
        default -> {}
      }
      next.accept(event);
    };
  }

  @Override
  public void close() {
    opener.shutdownNow();
  }

  private void open(List<Integer> path, Envelope envelope, HubView view, Consumer<Event> next) {
    int from = path.getFirst();
    Message content = envelope.content();
    HubInfo sender = view.roster().hub(from);
    if ((content instanceof AttachmentMessage || content instanceof ServiceMessage)
        && view.sync().peers().stream().anyMatch(peer -> peer.hub() == from)
        && sender != null
        && sender
            .key()
            .verifies(
                Envelope.signed(view.roster().cluster(), from, view.hub(), content),
                envelope.signature())) {
      waysBack.put(from, path.subList(0, path.size() - 1).reversed());
      loop.execute(() -> next.accept(new Event.FromPeer(from, content)));
    }
  }
}
