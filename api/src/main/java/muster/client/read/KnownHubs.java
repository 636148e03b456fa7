package muster.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import muster.api.ClusterToken;
import muster.io.transfer.SignedRoster;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** A cluster's hubs, in the order in which a reader tries them. Thread-safe. */
final class KnownHubs {
  private final ClusterToken token;
  private final SigningKey secret;
  private final Duration timeout;
  private final @Nullable String home;
  private final Consumer<ClusterHubs> changed;
  private final SequencedMap<ClusterHubs.Listed, HubConnection> inOrder = new LinkedHashMap<>();
  private ClusterHubs listed;
  private String listedDigest = "";
  private @Nullable String soughtDigest;

  /** The home comes first, and the rest at random, so that a dead hub's readers spread out. */
  KnownHubs(ApiAccess access, ClusterHubs listed, Duration timeout, Consumer<ClusterHubs> changed)
      throws IOException {
    ClusterToken parsed = ClusterToken.parse(access.token());
    SigningKey key = parsed == null ? null : parsed.secretIn(access.token());
    if (parsed == null || key == null) {
      throw new IOException(
          "The file lists a cluster's hubs, but its \"token\" is no whole cluster token. Copy the file again.");
    }
    this.token = parsed;
    this.secret = key;
    this.timeout = timeout;
    this.changed = changed;
    this.listed = listed;
    this.home = access.home();
    connect();
  }

  /** With {@code first} in front, unless that is null. */
  synchronized List<HubConnection> inOrder(@Nullable HubConnection first) {
    List<HubConnection> all = new ArrayList<>(inOrder.values());
    if (first != null) {
      all.remove(first);
      all.addFirst(first);
    }
    return all;
  }

  /** The others that were asked go to the back, so that the next search asks different ones. */
  synchronized void prefer(HubConnection winner, List<HubConnection> asked) {
    for (Map.Entry<ClusterHubs.Listed, HubConnection> hub : List.copyOf(inOrder.entrySet())) {
      if (hub.getValue().equals(winner)) {
        inOrder.putFirst(hub.getKey(), winner);
      } else if (asked.contains(hub.getValue())) {
        inOrder.putLast(hub.getKey(), hub.getValue());
      }
    }
  }

  /** True once for each other list that a hub says it has. */
  synchronized boolean shouldSeek(@Nullable String digest) {
    if (digest == null || digest.equals(listedDigest) || digest.equals(soughtDigest)) {
      return false;
    }
    soughtDigest = digest;
    return true;
  }

  synchronized void seekAgain() {
    soughtDigest = null;
  }

  /** Takes the hubs of a later roster, if this cluster's authority has signed it. */
  synchronized void learn(List<SignedRoster> branches) {
    Roster roster = Roster.choose(branches.stream().map(SignedRoster::roster).toList());
    if (roster != null && roster.cluster().hex().equals(listed.id()) && follows(roster, branches)) {
      listed = ClusterHubs.of(roster);
      connect();
      changed.accept(listed);
    }
  }

  /** The branch that ends a fork may be shorter than the one that the list came from. */
  private boolean follows(Roster roster, List<SignedRoster> branches) {
    return roster.size() > listed.rosterSize()
        || branches.stream()
            .map(SignedRoster::roster)
            .filter(other -> other.size() >= listed.rosterSize())
            .map(other -> other.at(listed.rosterSize()))
            .anyMatch(
                other -> roster.abandons(other.entry()) && ClusterHubs.of(other).equals(listed));
  }

  private void connect() {
    listedDigest = listed.digest();
    List<ClusterHubs.Listed> hubs = new ArrayList<>(listed.hubs());
    Collections.shuffle(hubs);
    hubs.removeIf(hub -> listed.hubs().size() > 1 && !hub.mayBeDialledFrom(home));
    hubs.sort(Comparator.comparing(hub -> !hub.name().equals(home)));
    inOrder.keySet().retainAll(hubs);
    hubs.forEach(hub -> inOrder.putIfAbsent(hub, new HubConnection(hub, token, secret, timeout)));
  }
}
