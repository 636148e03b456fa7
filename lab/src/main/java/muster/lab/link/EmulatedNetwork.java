package muster.lab.link;

import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import muster.lab.scenario.Link;
import muster.lab.scenario.NodeId;
import muster.lab.scenario.World;
import org.jspecify.annotations.Nullable;

/**
 * The network as one hub sees it. Between two hubs, each process emulates its own link: delay, loss
 * and the up cap on what it sends, and the down cap on what it receives. Thread-safe.
 */
public final class EmulatedNetwork {
  private record Caps(Cap up, Cap down) {
    Caps() {
      this(new Cap(), new Cap());
    }

    Caps setTo(Link link) {
      up.set(link.upMbit(), link.bufferMillis());
      down.set(link.downMbit(), link.bufferMillis());
      return this;
    }
  }

  private final NodeId self;
  private final SplittableRandom random;
  private final Map<NodeId, Caps> caps = new ConcurrentHashMap<>();
  private final Set<EmulatedSocket> sockets = ConcurrentHashMap.newKeySet();
  private final LongAdder wireBytesIn = new LongAdder();
  private volatile World world;

  public EmulatedNetwork(int hub, World world, long seed) {
    this(NodeId.hub(hub), world, seed);
  }

  /** A unit's reader emulates its own link in the same way. */
  public EmulatedNetwork(NodeId self, World world, long seed) {
    this.self = self;
    this.world = world;
    this.random = new SplittableRandom(seed * 1009 + (self.isHub() ? self.index() : ~self.index()));
  }

  /**
   * Puts a new socket on this network, before its TLS handshake.
   *
   * @param holdReads stops or resumes the reading of the socket
   */
  public synchronized void attach(Channel channel, Consumer<Boolean> holdReads) {
    EmulatedSocket socket = new EmulatedSocket(this, random.split(), holdReads);
    channel.pipeline().addFirst(socket);
    sockets.add(socket);
    socket.reroute();
    channel.closeFuture().addListener(_ -> sockets.remove(socket));
  }

  /** Says who is at the other end. Until then a socket feels only this hub's own link. */
  public void identify(Channel channel, NodeId peer) {
    EmulatedSocket socket = channel.pipeline().get(EmulatedSocket.class);
    if (socket != null) {
      socket.identify(peer);
    }
  }

  /** For the one thread that runs the hub's datagrams. */
  public synchronized EmulatedDatagrams datagrams() {
    return new EmulatedDatagrams(this, random.split());
  }

  public void change(World newWorld) {
    world = newWorld;
    sockets.forEach(EmulatedSocket::reroute);
  }

  /** Bytes received from hubs and units: TLS records and datagrams, with their packets' headers. */
  public long wireBytesIn() {
    return wireBytesIn.sum();
  }

  void receivedOnWire(long bytes) {
    wireBytesIn.add(bytes);
  }

  EmulatedPath routeTo(@Nullable NodeId peer) {
    World now = world;
    Cap up = capsOf(self, now).up();
    return new EmulatedPath(
        peer == null ? now.of(self).link().lossPercent() < 100 : now.carries(self, peer),
        now.of(self).link(),
        roundTripNanos(peer, now),
        peer == null || peer.isHub() ? List.of(up) : List.of(up, capsOf(peer, now).down()));
  }

  EmulatedPath routeFrom(@Nullable NodeId peer) {
    World now = world;
    Cap down = capsOf(self, now).down();
    boolean open = peer == null || now.carries(peer, self);
    if (peer == null || peer.isHub()) {
      return new EmulatedPath(open, Link.PERFECT, 0, List.of(down));
    }
    return new EmulatedPath(
        open,
        now.of(peer).link(),
        roundTripNanos(peer, now),
        List.of(capsOf(peer, now).up(), down));
  }

  private Caps capsOf(NodeId node, World now) {
    return caps.computeIfAbsent(node, _ -> new Caps()).setTo(now.of(node).link());
  }

  private long roundTripNanos(@Nullable NodeId peer, World now) {
    Link own = now.of(self).link();
    Link other = peer == null ? own : now.of(peer).link();
    double jitterMillis = (own.jitterMillis() + other.jitterMillis()) / 2;
    return (long) ((own.delayMillis() + other.delayMillis() + jitterMillis) * 1e6);
  }
}
