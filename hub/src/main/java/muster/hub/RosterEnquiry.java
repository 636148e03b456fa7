package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import muster.client.join.Introduction;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Asks a hub that refuses a link for its roster. Present hubs do not link with retired ones, so one
 * that missed its retirement would otherwise go on saving and proving with others like it.
 */
final class RosterEnquiry {
  /** A hub may refuse for other reasons, time after time, and a roster can be large. */
  private static final Duration PAUSE_AFTER_ANSWER = Duration.ofMinutes(1);

  private final SigningKey key;
  private final Supplier<@Nullable HubView> view;
  private final Function<Run, CompletableFuture<@Nullable String>> ingest;
  private final Set<Integer> asking = ConcurrentHashMap.newKeySet();

  RosterEnquiry(
      SigningKey key,
      Supplier<@Nullable HubView> view,
      Function<Run, CompletableFuture<@Nullable String>> ingest) {
    this.key = key;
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

  private void ask(HubInfo peer, HubView own) {
    try {
      Introduction told = Introduction.ask(peer.host(), peer.port(), key, own.roster().cluster());
      Roster roster = told.roster().roster();
      if (!own.roster().hasPrefix(roster.entry())) {
        told.roster().runs().forEach(run -> ingest.apply(run).join());
      }
      Thread.sleep(PAUSE_AFTER_ANSWER);
    } catch (IOException | MalformedException | InterruptedException e) {
      Hub.LOG.log(Level.DEBUG, "No roster from " + peer.name() + ": " + e.getMessage());
    } finally {
      asking.remove(peer.id());
    }
  }
}
