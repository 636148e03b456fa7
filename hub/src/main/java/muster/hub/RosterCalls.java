package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import muster.hub.transfer.Exporter;
import muster.io.address.AddressBook;
import muster.io.address.AddressRace;
import muster.io.tls.Tls;
import muster.io.tls.TlsLink;
import muster.io.transfer.Introduction;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.standing.RosterExchange;
import muster.protocol.standing.RosterExchange.Call;
import muster.protocol.view.HubView;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Makes the connections that a {@link RosterExchange} asks for, and stores the rosters that come.
 * Each job has a thread of its own, so no method blocks. Thread-safe.
 */
final class RosterCalls {
  private final SigningKey key;
  private final Hash cluster;
  private final Supplier<Moment> clock;
  private final Function<Run, CompletableFuture<Effect.Ingested>> ingest;
  private final RosterExchange exchange;
  private final AtomicBoolean storing = new AtomicBoolean();

  RosterCalls(
      SigningKey key,
      Hash cluster,
      Supplier<Moment> clock,
      Function<Run, CompletableFuture<Effect.Ingested>> ingest) {
    this.key = key;
    this.cluster = cluster;
    this.clock = clock;
    this.ingest = ingest;
    this.exchange = new RosterExchange(new SplittableRandom(), clock.get().millis());
  }

  synchronized void follow(HubView view, long nowMillis) {
    exchange.tick(view, nowMillis).forEach(call -> start(() -> make(call, view)));
  }

  synchronized void refusedBy(HubInfo peer, @Nullable HubView view) {
    if (view != null) {
      exchange
          .refusedBy(peer, view, clock.get().millis())
          .forEach(call -> start(() -> make(call, view)));
    }
  }

  /** Takes a roster that another hub has offered. */
  void broughtBy(VerifyingKey caller, List<Run> runs) {
    if (!storing.getAndSet(true)) {
      start(() -> take(caller, runs));
    }
  }

  private static void start(Runnable job) {
    Thread.ofVirtual().name("roster-call").start(job);
  }

  private void make(Call call, HubView own) {
    boolean answered = false;
    try {
      switch (call.direction()) {
        case OFFER -> offer(call.hub(), Exporter.signed(own.holdings(), own.roster()));
        case ASK -> ask(call.hub(), own);
      }
      answered = true;
    } catch (IOException | MalformedException e) {
      Hub.LOG.log(Level.DEBUG, "No answer from " + call.hub().name() + ": " + e.getMessage());
    } finally {
      synchronized (this) {
        exchange.ended(call, answered, clock.get().millis());
      }
    }
  }

  private void ask(HubInfo hub, HubView own) throws IOException {
    SignedRoster told = Introduction.ask(hub.host(), hub.port(), key, cluster).roster();
    if (!own.roster().hasPrefix(told.roster().entry())) {
      store(told);
    }
  }

  /** The other end answers the head with a ping only if it wants the records. */
  private void offer(HubInfo hub, SignedRoster roster) throws IOException {
    TlsLink link =
        AddressRace.run(AddressBook.on(null), hub.host(), at -> dial(hub, at), RosterCalls::hangUp);
    try (link) {
      send(link, roster.whole().withoutRecords());
      if (Wire.decode(link.receive()) instanceof Message.Ping) {
        for (Run run : roster.runs()) {
          send(link, run);
        }
        link.receive();
      }
    } catch (IOException | MalformedException _) {
      // It hangs up once it has the roster.
    }
  }

  private void take(VerifyingKey caller, List<Run> runs) {
    try {
      SignedRoster signed = SignedRoster.of(cluster, runs).getFirst();
      if (RosterExchange.mayOffer(caller, signed.roster())) {
        store(signed);
      }
    } catch (MalformedException e) {
      Hub.LOG.log(Level.DEBUG, "A roster was brought in vain: " + e.getMessage());
    } finally {
      storing.set(false);
    }
  }

  /** The hub must see the last record, though its disk may never take the first. */
  private void store(SignedRoster signed) {
    signed.runs().stream().map(ingest).toList().forEach(CompletableFuture::join);
  }

  private TlsLink dial(HubInfo hub, InetAddress address) throws IOException {
    return TlsLink.dial(
        new InetSocketAddress(address, hub.port()), key, hub.key(), Tls.ROSTER_PROTOCOL);
  }

  private static void send(TlsLink link, Run run) throws IOException {
    link.send(List.of(Wire.encode(new HubMessage.RosterUpdate(run))));
  }

  private static void hangUp(TlsLink link) {
    try {
      link.close();
    } catch (IOException _) {
      // Another address was quicker.
    }
  }
}
