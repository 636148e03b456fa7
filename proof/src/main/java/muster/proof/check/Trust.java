package muster.proof.check;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.HubRoster;
import muster.proof.file.Label;
import muster.proof.log.Entry;
import muster.proof.log.KeyChain;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;

/**
 * What a checker knows of a cluster. A proof carries its own roster, so the keys of retired hubs
 * can prove an old one current. Only a checker that knows a later roster can tell.
 *
 * @param roster a prefix of log 0 that a proof must have; null to take any roster
 * @param hubs {@link HubRoster#rootOf} that prefix, for short proofs; null in an older pin
 */
public record Trust(Hash cluster, @Nullable Entry roster, @Nullable Hash hubs) {
  public Trust(Hash cluster, @Nullable Entry roster) {
    this(cluster, roster, null);
  }

  /** Takes no proof of either kind from before that roster. */
  public static Trust pinning(Roster roster) {
    return new Trust(roster.cluster(), roster.entry(), HubRoster.rootOf(roster));
  }

  /** Throws {@link MalformedException} with the reason, unless the proof is valid and will do. */
  public Verdict.Valid require(Verdict verdict) {
    Verdict.Valid proof = verdict.orThrow();
    String objection = objection(proof);
    if (objection != null) {
      throw new MalformedException(objection);
    }
    return proof;
  }

  /** Why a proof that has passed the checker will still not do; null if it will. */
  public @Nullable String objection(CheckedProof checked) {
    if (roster == null) {
      return null;
    }
    if (checked instanceof Verdict.Valid full
        ? !hasRoster(full, roster)
        : !checked.roster().hasPrefix(roster)) {
      return "it lacks record %d of the roster, so %s and its witnesses may have been retired"
          .formatted(roster.size(), checked.hub().name());
    }
    // A short proof passes only if all its signers are in service.
    if (!(checked instanceof Verdict.Valid proof)) {
      return null;
    }
    if (!followsKeysOf(proof, roster)) {
      return "it rests on a key of the authority that the pinned roster has replaced";
    }
    return Stream.concat(Stream.of(proof.hub()), proof.confirmedBy().stream())
        .filter(proof::hasRetired)
        .findFirst()
        .map(hub -> "it is signed by " + hub.name() + ", which has been retired")
        .orElse(null);
  }

  /** A thief could carry the pinned branch beside his own, and have his own hubs sign. */
  private static boolean followsKeysOf(Verdict.Valid proof, Entry pin) {
    KeyChain pinned =
        proof.rosterBranches().stream()
            .filter(branch -> branch.hasPrefix(pin))
            .map(branch -> RosterChange.Rotate.among(branch.records().subList(0, (int) pin.size())))
            .findFirst()
            .orElseThrow();
    return pinned.isEmpty()
        || proof.rosterBranches().stream()
            .anyMatch(branch ->
                pinned.admits(branch.keyChain())
                    && branch.hasPrefix(proof.roster().entry())
                    && branch.hubWithKey(proof.hub().key()) != null);
  }

  /** A read at an old frontier need only carry the prefix. A complete one must include it. */
  private static boolean hasRoster(Verdict.Valid proof, Entry prefix) {
    List<Entry> entries = proof.frontier().entriesOf(UnitId.ROSTER);
    return IntStream.range(0, entries.size())
        .filter(i -> proof.label() != Label.COMPLETE || entries.get(i).size() >= prefix.size())
        .anyMatch(i -> proof.rosterBranches().get(i).hasPrefix(prefix));
  }
}
