package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Hubs;
import muster.cli.source.ProofFiles;
import muster.cli.source.TransferFiles;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.ReadOptions;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofContents;
import muster.proof.file.ProofFile;
import muster.proof.log.Frontier;
import muster.proof.roster.Expiry;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that show the authority what the cluster holds. */
final class Sources {
  @Option(names = "--hub", paramLabel = "HUB", description = "Compare with this hub's roster.")
  private @Nullable Path hub;

  @Option(
      names = "--seen",
      paramLabel = "FILE",
      description = "Compare with the roster in a proof, an export or a change. May be repeated.")
  private List<Path> seen = new ArrayList<>();

  private boolean hasWaited;

  @Nullable Path hub() {
    return hub;
  }

  /** The hub, once it has had a few seconds to bring its plain reads up to all that is saved. */
  @Nullable Path caughtUpHub() throws IOException {
    if (hub != null && !hasWaited) {
      hasWaited = true;
      Hubs.use(hub, client -> Hubs.currentFrontier(client) != null);
    }
    return hub;
  }

  boolean isEmpty() {
    return hub == null && seen.isEmpty();
  }

  /** Every branch that they show, each checked against the authority's signature. */
  List<Roster> rosters(Hash cluster) throws IOException {
    return rosters(cluster, seen);
  }

  /** Those that a hub has had. A change's file does not show that it was submitted. */
  List<Roster> published(Hash cluster) throws IOException {
    Set<Path> exports = exports().keySet();
    List<Path> files = new ArrayList<>();
    for (Path file : seen) {
      if (exports.contains(file) || !TransferFiles.isOne(file)) {
        files.add(file);
      }
    }
    return rosters(cluster, files);
  }

  private List<Roster> rosters(Hash cluster, List<Path> files) throws IOException {
    List<Roster> branches = new ArrayList<>();
    if (hub != null) {
      if (Hubs.use(hub, HubClient::moves)) {
        throw CommandFailure.badInput(
            hub + " stands for every hub, and these checks must all be made at one.",
            "Give --hub a hub's folder, or a file with that hub's url.");
      }
      branches.addAll(within(cluster, hub, Hubs.use(hub, HubClient::roster)));
    }
    for (Path file : files) {
      if (TransferFiles.isOne(file)) {
        branches.addAll(within(cluster, file, TransferFiles.rosters(file)));
        continue;
      }
      ProofContents proof = checked(file, cluster).proof().parse();
      proof.rosterBranches().forEach(records -> branches.add(Roster.of(records)));
    }
    return branches;
  }

  /**
   * What the hub, the exports and the proofs hold. A change holds no unit's log, and is left out.
   */
  List<Frontier> frontiers(Roster roster) throws IOException {
    List<Frontier> frontiers = new ArrayList<>();
    if (hub != null) {
      frontiers.add(Hubs.use(hub, client -> Survivors.frontierAt(client, roster)));
    }
    frontiers.addAll(exports().values());
    proofs(roster.cluster()).forEach(proof -> frontiers.add(proof.proof().parse().frontier()));
    return frontiers;
  }

  /** What those exports hold that were made under the last epoch of that branch. */
  List<Frontier> exportedUnder(Roster tip) throws IOException {
    List<Frontier> frontiers = new ArrayList<>();
    for (Map.Entry<Path, Frontier> export : exports().entrySet()) {
      if (reachEpochOf(tip, TransferFiles.rosters(export.getKey()))) {
        frontiers.add(export.getValue());
      }
    }
    return frontiers;
  }

  /** What the hub holds if it is one of those hubs of that branch, and otherwise nothing. */
  Frontier heldByOneOf(List<String> names, Roster tip) throws IOException {
    return hub != null
            && Hubs.use(
                hub,
                client ->
                    names.contains(client.status().hub()) && reachEpochOf(tip, client.roster()))
        ? Hubs.use(hub, HubClient::frontier)
        : Frontier.of(List.of());
  }

  private static boolean reachEpochOf(Roster tip, List<SignedRoster> branches) {
    return branches.stream()
        .anyMatch(branch -> tip.epochAt(tip.sharedSize(branch.roster())) == tip.quorum().epoch());
  }

  private Map<Path, Frontier> exports() throws IOException {
    Map<Path, Frontier> exports = new LinkedHashMap<>();
    for (Path file : seen) {
      if (TransferFiles.isOne(file)) {
        try (TransferReader reader = TransferFiles.open(file)) {
          if (!reader.isChange()) {
            exports.put(file, reader.frontier());
          }
        }
      }
    }
    return exports;
  }

  /**
   * Expires what is older than {@code keep} both by this machine's clock and by the witnesses of a
   * proof. A fast clock alone would erase today's records, and those of months to come.
   */
  Expiry expiry(Hash cluster, String kind, Duration keep) throws IOException {
    long provedMillis =
        proofsWithLive(cluster, Duration.ofSeconds(5)).stream()
            .flatMap(proof ->
                Stream.ofNullable(
                    new Checker(cluster).check(proof).orThrow().currency().asOfMillis()))
            .max(Long::compare)
            .orElseThrow(() ->
                CommandFailure.badInput(
                    "An expiry cannot be undone, so it must not rest on this machine's clock alone.",
                    "Nothing was signed. Give --hub a hub that is complete, or --seen a recent file from `muster prove`."));
    return new Expiry(kind, Math.min(provedMillis, System.currentTimeMillis()) - keep.toMillis());
  }

  /** The proofs among the files, and one that the hub makes now if it can. */
  List<ProofFile> proofsWithLive(Hash cluster, Duration wait) throws IOException {
    List<ProofFile> proofs = proofs(cluster);
    ReadOptions fresh = ReadOptions.RECENT.withFresh(wait);
    Evidence live = hub == null ? null : Hubs.use(hub, client -> client.prove(fresh)).evidence();
    if (live != null) {
      proofs.add(Evidence.toFile(List.of(live)));
    }
    return proofs;
  }

  /** Those of the files that are proofs, checked. */
  List<ProofFile> proofs(Hash cluster) throws IOException {
    List<ProofFile> proofs = new ArrayList<>();
    for (Path file : seen) {
      if (!TransferFiles.isOne(file)) {
        proofs.add(checked(file, cluster));
      }
    }
    return proofs;
  }

  static List<Roster> within(Hash cluster, Path source, List<SignedRoster> branches) {
    TransferFiles.requireCluster(source, branches.getFirst().roster().cluster(), cluster);
    return branches.stream().map(SignedRoster::roster).toList();
  }

  private static ProofFile checked(Path file, Hash cluster) throws IOException {
    try {
      ProofFile proof = ProofFiles.read(file);
      if (new Checker(cluster).check(proof) instanceof Verdict.Invalid(String reason)) {
        throw new MalformedException(reason);
      }
      return proof;
    } catch (MalformedException e) {
      throw TransferFiles.unusable(file, e.getMessage());
    }
  }
}
