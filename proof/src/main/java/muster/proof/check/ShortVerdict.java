package muster.proof.check;

import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortProof;
import muster.proof.log.FieldRecord;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * A short proof that has passed.
 *
 * @param roster it has the hubs and the fault budget, and no units
 */
public record ShortVerdict(ShortProof proof, Roster roster, List<HubInfo> signers) {
  /** Checks offline. Throws {@link MalformedException} with the reason if the proof fails. */
  public static ShortVerdict of(ShortProof proof, Trust trust) {
    Roster roster = proof.hubs().fold(trust.cluster());
    requireWitnesses(proof, roster);
    Hash digest = proof.claim().digest(roster.entry().root(), proof.hashedAnswers());
    List<HubInfo> signers = Checker.signers(proof.signatures(), roster, digest);
    MalformedException.require(
        signers.size() > roster.quorum().liars(),
        "it has only %d of %d signatures".formatted(signers.size(), roster.quorum().liars() + 1));
    if (trust.roster() != null) {
      requirePinned(roster, trust.hubs());
    }
    return new ShortVerdict(proof, roster, signers);
  }

  /** Without them, a few retired keys could leave out the changes that retired them. */
  private static void requireWitnesses(ShortProof proof, Roster roster) {
    Quorum quorum = roster.quorum();
    int last = -1;
    for (ShortProof.Bare witness : proof.witnesses()) {
      Inventory inventory = witness.inventory();
      MalformedException.require(inventory.hub() > last, "witnesses are repeated or out of order");
      last = inventory.hub();
      MalformedException.require(
          quorum.contains(last)
              && inventory.standing().equals(witness.standing().hash())
              && inventory.verifies(roster.cluster(), roster.hubs().get(last).key()),
          "hub " + last + " is not in service, or did not sign its inventory");
      MalformedException.require(
          !witness.standing().lost()
              && witness.standing().settledEpoch() == quorum.epoch()
              && inventory.timeMillis() >= proof.claim().asOfMillis(),
          "hub " + last + " is no witness of these hubs at that time");
    }
    MalformedException.require(
        proof.witnesses().size() >= quorum.witnesses(),
        "it has only %d of %d witnesses".formatted(proof.witnesses().size(), quorum.witnesses()));
  }

  private static void requirePinned(Roster roster, @Nullable Hash pinned) {
    MalformedException.require(
        pinned != null, "the pin is from before short proofs, so pin again from a full proof");
    Peaks prefix = Peaks.EMPTY;
    for (FieldRecord record : roster.records()) {
      prefix = prefix.append(record.leafHash());
      if (prefix.root().equals(pinned)) {
        return;
      }
    }
    throw new MalformedException(
        "it lacks the pinned roster's hubs, so its signers and witnesses may have been retired");
  }
}
