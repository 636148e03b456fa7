package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import muster.client.join.Introduction;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.protocol.node.Effect;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Asks a hub that refuses a link for its roster, and takes one that a {@link RosterPush} brings.
 * Present hubs do not link with retired ones, so one that missed its retirement would otherwise go
 * on saving and proving with others like it.
 */
final class RosterEnquiry {
  /** A hub may refuse for other reasons, time after time, and a roster can be large. */
  private static final Duration PAUSE_AFTER_ANSWER = Duration.ofMinutes(1);

  private final SigningKey key;
  private final Hash cluster;
  private final Supplier<@Nullable HubView> view;
  private final Function<Run, CompletableFuture<Effect.Ingested>> ingest;
  private final Set<Integer> asking = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean storing = new AtomicBoolean();

  RosterEnquiry(
      SigningKey key,
      Hash cluster,
      Supplier<@Nullable HubView> view,
      Function<Run, CompletableFuture<Effect.Ingested>> ingest) {
    this.key = key;
    this.cluster = cluster;
    this.view = view;
    this.ingest = ingest;
  }

  /** It never blocks. */
  void refusedBy(HubInfo peer) {
    HubView now = view.get();
    if (now != null && now.roster().quorum().contains(now.hub()) && asking.add(peer.id())) {
      Thread.ofVirtual().name("roster-enquiry").start(() -> ask(peer, now));
    }
  }

  /** Nor does this. */
  void broughtBy(VerifyingKey caller, List<Run> runs) {
    if (!storing.getAndSet(true)) {
      Thread.ofVirtual().name("roster-enquiry").start(() -> take(caller, runs));
    }
  }

  /** Or else anyone who found a change that was never submitted could fork the roster with it. */
  private void take(VerifyingKey caller, List<Run> runs) {
    try {
      SignedRoster signed = SignedRoster.of(cluster, runs).getFirst();
      HubInfo hub = signed.roster().hubWithKey(caller);
      if (hub != null && signed.roster().quorum().contains(hub.id())) {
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

  private void ask(HubInfo peer, HubView own) {
    try {
      Introduction told = Introduction.ask(peer.host(), peer.port(), key, cluster);
      if (!own.roster().hasPrefix(told.roster().roster().entry())) {
        store(told.roster());
      }
      Thread.sleep(PAUSE_AFTER_ANSWER);
    } catch (IOException | MalformedException | InterruptedException e) {
      Hub.LOG.log(Level.DEBUG, "No roster from " + peer.name() + ": " + e.getMessage());
    } finally {
      asking.remove(peer.id());
    }
  }
}
