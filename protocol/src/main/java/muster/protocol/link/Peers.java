package muster.protocol.link;

import java.util.ArrayList;
import java.util.List;
import muster.proof.claim.Standing;
import muster.protocol.node.Effect;
import muster.protocol.node.Turn;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Routed;
import org.jspecify.annotations.Nullable;

/** The other hubs, and sending to them by whatever way there is. */
public final class Peers {
  private final int self;
  private final Turn turn;
  private final List<Peer> byId = new ArrayList<>();
  private List<Peer> enrolled = List.of();

  public Peers(int self, Turn turn) {
    this.self = self;
    this.turn = turn;
  }

  public int self() {
    return self;
  }

  /** The hubs that we sync with, by id. */
  public List<Peer> all() {
    return enrolled;
  }

  /** Whether there is a link over which records could be pushed. */
  public boolean hasLinkedPartner() {
    for (Peer peer : enrolled) {
      if (peer.partner && peer.direct) {
        return true;
      }
    }
    return false;
  }

  public @Nullable Peer get(int hub) {
    return hub >= 0 && hub < byId.size() && byId.get(hub).enrolled ? byId.get(hub) : null;
  }

  /** Syncs with these hubs, and sends records only to the partners among them. */
  public void enrol(List<Integer> hubs, List<Integer> partners) {
    // What a returning hub was last told may have been given up while it was left out.
    hubs.stream().map(this::slot).filter(peer -> !peer.enrolled).forEach(Peer::restart);
    byId.forEach(peer -> peer.enrolled = false);
    hubs.forEach(hub -> slot(hub).enrolled = true);
    byId.forEach(peer -> peer.partner = partners.contains(peer.hub()));
    enrolled = byId.stream().filter(peer -> peer.enrolled).toList();
  }

  /** A direct link has come up or gone down. A route that has replaced it outlasts it. */
  public void linked(int hub, boolean up) {
    Peer peer = slot(hub);
    peer.linked = up;
    peer.answeredAtMillis = turn.millis();
    if (up || peer.route.isEmpty()) {
      peer.goBy(List.of(), turn.millis());
      peer.greetedAtMillis = Long.MIN_VALUE / 2;
    }
  }

  /** A fresh inventory has come from this peer. */
  public void heard(Peer peer) {
    peer.heardAtMillis = turn.millis();
  }

  /** Records something that the peer has provably done wrong. Being down or slow is not that. */
  public void suspect(Peer peer, String reason) {
    if (!reason.equals(peer.suspicion(turn.millis()))) {
      turn.warn("hub " + peer.hub() + " is suspect: " + reason);
    }
    peer.suspect(reason, turn.millis());
  }

  /** As {@link #suspect(Peer, String)}, if that hub is a peer. */
  public void suspect(int hub, String reason) {
    Peer peer = get(hub);
    if (peer != null) {
      suspect(peer, reason);
    }
  }

  public void send(Peer peer, Message message) {
    if (peer.direct) {
      turn.emit(new Effect.ToPeer(peer.hub(), message));
    } else if (!peer.route.isEmpty()) {
      List<Integer> path = new ArrayList<>(List.of(self));
      path.addAll(peer.route);
      turn.emit(new Effect.ToPeer(path.get(1), new Routed(path, message)));
    }
  }

  /** Sends to a hub if there is a direct link with it. */
  void sendDirect(int hub, Message message) {
    Peer peer = get(hub);
    if (peer != null && peer.direct) {
      send(peer, message);
    }
  }

  /** Sends something that we have signed under this standing, after the standing if it is new. */
  public void sendSigned(Peer peer, Standing standing, Message message) {
    if (!standing.hash().equals(peer.standingSent)) {
      peer.standingSent = standing.hash();
      send(peer, new Message.StandingBody(standing));
    }
    send(peer, message);
  }

  private Peer slot(int hub) {
    while (byId.size() <= hub) {
      byId.add(new Peer(byId.size()));
    }
    return byId.get(hub);
  }
}
