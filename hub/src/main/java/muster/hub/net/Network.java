package muster.hub.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import muster.io.address.AddressBook;
import muster.io.tls.Tls;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.runner.HubConnections;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.transport.circuit.Tally;
import muster.transport.flow.LinkState;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** A hub's links to hubs and units: keeps them as the roster says, and carries messages. */
public final class Network implements HubConnections {
  private static final int MAX_PORTS_TRIED = 20;

  private final Links links;
  private final VerifyingKey ownKey;
  private final UnitSessions units;
  private final Map<Integer, PeerLink> peers = new HashMap<>();
  private final Acceptor acceptor;
  private volatile @Nullable Roster roster;

  /**
   * @param node takes events on the loop, and must not call back before an earlier call returns
   * @param donor answers pulls, on any thread
   * @param introducer says, on the loop, what to tell a node that joins
   * @param refusedBy told, on the loop, of each hub that refuses a link
   * @param rosterBrought given, on the loop, a roster that the hub lacked and the key that brought
   *     it
   */
  public Network(
      Threads threads,
      Port port,
      AddressBook addresses,
      SigningKey key,
      LinkHooks hooks,
      Consumer<Event> node,
      Function<PeerMessage.Pull, PeerMessage.Pulled> donor,
      Function<VerifyingKey, List<Message>> introducer,
      Consumer<HubInfo> refusedBy,
      BiConsumer<VerifyingKey, List<Run>> rosterBrought) {
    this.ownKey = key.verifyingKey();
    this.links =
        new Links(
            threads,
            new Sockets(threads, new Tls(key), hooks),
            addresses,
            port,
            hooks,
            () -> roster,
            new HeadChecker(threads, () -> roster),
            node,
            donor,
            refusedBy,
            new Traffic(),
            new ConcurrentHashMap<>(),
            new LinkLog(Level.INFO, 200),
            new LinkLog(Level.WARNING, 20));
    threads.inbox().farBehind = port::waited;
    port.onBroadcast(new Broadcasts(links));
    this.units = new UnitSessions(links);
    this.acceptor =
        new Acceptor(links, peers::get, units, introducer, new RosterInbox(rosterBrought));
  }

  /** Starts to accept connections. Call it off the loop. */
  public Channel listen(InetSocketAddress address) throws IOException {
    for (int attempt = 1; ; attempt++) {
      ChannelFuture bound =
          links.sockets().listen(address, acceptor, acceptor::arrived).awaitUninterruptibly();
      if (!bound.isSuccess()) {
        throw cannotListen(address, bound.cause());
      }
      try {
        links.port().bind((InetSocketAddress) bound.channel().localAddress());
        return bound.channel();
      } catch (IOException e) {
        bound.channel().close().awaitUninterruptibly();
        // The system chose a port that is free for TCP, which says nothing of UDP.
        if (address.getPort() != 0 || attempt == MAX_PORTS_TRIED) {
          throw cannotListen(address, e);
        }
      }
    }
  }

  /** Gives away each connection that is for the HTTP API, with the key that its caller proved. */
  public void passReadersTo(BiConsumer<Channel, VerifyingKey> api) {
    acceptor.readers = api;
  }

  /** Admits the roster's units, and keeps links with these hubs and no others. */
  public void enrol(Roster current, List<Integer> peerIds) {
    roster = current;
    HubInfo self = current.hubWithKey(ownKey);
    for (PeerLink link : List.copyOf(peers.values())) {
      int id = link.hub().id();
      HubInfo now = current.hub(id);
      if (peerIds.contains(id) && now != null && now.key().equals(link.hub().key())) {
        link.follow(now);
      } else {
        peers.remove(id);
        link.close("the roster has changed");
      }
    }
    for (int id : peerIds) {
      if (self != null && id != self.id() && !peers.containsKey(id)) {
        peers.put(id, new PeerLink(links, self.id(), Objects.requireNonNull(current.hub(id))));
      }
    }
  }

  @Override
  public void check(Effect.Check heads) {
    links.heads().check(heads, () -> links.node().accept(new Event.Checked()));
  }

  @Override
  public void toPeer(int hub, Message message) {
    PeerLink link = peers.get(hub);
    Message outgoing = link == null ? null : links.hooks().outgoing(link.remote(), message);
    if (link != null && outgoing != null) {
      link.send(outgoing);
    }
  }

  @Override
  public void broadcast(List<Integer> hubs, int signers, PeerMessage.Bundle bundle) {
    pass(
        hubs,
        bundle,
        (to, frame) ->
            links.port().broadcast(bundle.origin(), to, Math.min(signers, to.size()), frame));
  }

  /** A bundle is encoded once, as the hooks have it for the first hub that they let it go to. */
  private void pass(
      List<Integer> hubs, PeerMessage.Bundle bundle, BiConsumer<List<Integer>, byte[]> send) {
    for (int first = 0; first < hubs.size(); first++) {
      Message outgoing = links.hooks().outgoing(new Remote.Hub(hubs.get(first)), bundle);
      if (outgoing != null) {
        links.hubTraffic().messagesOut.increment();
        send.accept(hubs.subList(first, hubs.size()), Frames.encode(outgoing));
        return;
      }
    }
  }

  @Override
  public void flush() {
    links.port().flush();
  }

  public void toPeerFromAnyThread(int hub, Message message) {
    links.threads().onLoop(() -> toPeer(hub, message));
  }

  /**
   * For a unit that the caller has let in. {@code node} takes its events, on the loop. Safe on any
   * thread.
   */
  public CarriedSession carry(long unit, Consumer<Event> node) {
    return new CarriedSession(links, units, unit, node);
  }

  public void toUnitFromAnyThread(long session, Message message) {
    links.threads().onLoop(() -> toUnit(session, message));
  }

  @Override
  public void advise(Mesh.Advice advice) {
    links.port().advise(advice);
    links.sockets().handshakes.lags(advice.lagMillis());
  }

  @Override
  public void forward(List<Integer> hubs, PeerMessage.Bundle bundle) {
    pass(hubs, bundle, (to, frame) -> links.port().forward(bundle.origin(), to, frame));
  }

  @Override
  public void serve(int hub, PeerMessage.Pull pull) {
    PeerLink link = peers.get(hub);
    if (link != null) {
      link.serve(pull);
    }
  }

  /** Reads the hub's own records for the node, as it would for a peer. */
  @Override
  public void fetch(PeerMessage.Pull pull) {
    links
        .threads()
        .bulkDonors
        .execute(() -> {
          Event fetched = new Event.Fetched(links.donor().apply(pull));
          links.threads().inbox().add(Kind.STEERING, () -> links.node().accept(fetched));
        });
  }

  @Override
  public void toUnit(long session, Message message) {
    units.send(session, message);
  }

  /** The roster by which it admits. Safe on any thread, as are those below. */
  public @Nullable Roster roster() {
    return roster;
  }

  public Traffic hubTraffic() {
    return links.hubTraffic();
  }

  public PeerVersion versionOf(VerifyingKey key) {
    return links.versions().getOrDefault(key, PeerVersion.UNKNOWN);
  }

  public Tally packets() {
    return links.port().tally();
  }

  public LinkState state() {
    return links.port().state();
  }

  private static IOException cannotListen(InetSocketAddress address, Throwable cause) {
    return new IOException(
        "Cannot listen on %s:%d (%s). %sStop whatever uses that port, or give the hub another."
            .formatted(
                address.getHostString(),
                address.getPort(),
                TlsConnection.describe(cause),
                address.getPort() < 1024 ? "A port below 1024 needs CAP_NET_BIND_SERVICE. " : ""),
        cause);
  }
}
