package muster.protocol.link;

import java.util.function.IntFunction;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Turn;
import muster.protocol.view.Statement;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.PeerMessage.RoutedGreeting;
import org.jspecify.annotations.Nullable;

/** Opens each link by showing the peer its own last inventory, and asking to be shown ours. */
public final class Greetings {
  private static final long REPEAT_MILLIS = 1_000;

  /** What this hub signs its greetings with, and the number of its present run. */
  public record Self(Hash cluster, SigningKey key, long boot) {}

  private final Self self;
  private final Peers peers;
  private final Turn turn;
  private final IntFunction<@Nullable Statement> lastSeen;

  public Greetings(Self self, Peers peers, Turn turn, IntFunction<@Nullable Statement> lastSeen) {
    this.self = self;
    this.peers = peers;
    this.turn = turn;
    this.lastSeen = lastSeen;
  }

  public void tick() {
    for (Peer peer : peers.all()) {
      if (peer.reachable()
          && !peer.greeted
          && turn.millis() - peer.greetedAtMillis > REPEAT_MILLIS) {
        greet(peer, null);
      }
    }
  }

  /** The caller has dealt with what the greeting shows. */
  public void greeted(Peer peer, Greeting greeting) {
    peer.greeted = true;
    if (greeting.wantsGreeting()) {
      peer.restart();
      greet(peer, null);
    }
  }

  /** Returns whether the peer has signed it for this run, so that what it shows may be believed. */
  public boolean greeted(Peer peer, RoutedGreeting routed, Roster roster) {
    Signature signature = routed.signature();
    HubInfo sender = roster.hub(peer.hub());
    if (signature != null
        && (sender == null
            || !sender
                .key()
                .verifies(message(peers.self(), self.boot(), routed.greeting()), signature))) {
      return false;
    }
    peer.greeted |= signature != null;
    if (routed.greeting().wantsGreeting()) {
      peer.restart();
      greet(peer, routed.boot());
    }
    return signature != null;
  }

  private void greet(Peer peer, @Nullable Long peersBoot) {
    peer.greetedAtMillis = turn.millis();
    Greeting greeting = new Greeting(lastSeen.apply(peer.hub()), !peer.greeted);
    if (peer.direct) {
      peers.send(peer, greeting);
    } else if (peersBoot == null) {
      peers.send(peer, new RoutedGreeting(new Greeting(null, true), self.boot(), null));
    } else {
      Signature signature = self.key().sign(message(peer.hub(), peersBoot, greeting));
      peers.send(peer, new RoutedGreeting(greeting, self.boot(), signature));
    }
  }

  private byte[] message(int receiver, long receiversBoot, Greeting greeting) {
    Encoder out = Domain.GREETING.begin(self.cluster()).varint(receiver).i64(receiversBoot);
    greeting.write(out);
    return out.toByteArray();
  }
}
