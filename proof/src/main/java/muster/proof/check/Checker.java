package muster.proof.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.proof.cache.BoundedCache;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.Answers;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.file.Confirmation;
import muster.proof.file.Label;
import muster.proof.file.ProofContents;
import muster.proof.file.ProofFile;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.StateTrees;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Checks proof files against a cluster id, with no network and no clock. Thread-safe. Keep one
 * checker for many files: it verifies only the heads, and hashes only the entries, that are new to
 * it.
 */
public final class Checker {
  private static final int USUAL_PROOFS = 64;

  /** All that is kept of a proof that passed. */
  private record Examined(
      Completeness.Rosters rosters, Frontier frontier, Currency currency, List<Hash> nonceParts) {}

  private final Hash cluster;
  private final Completeness completeness;
  private final StateTrees trees = new StateTrees();
  private final BoundedCache<Hash, Examined> proofs;

  /** A checker that works on its caller's thread alone. */
  public Checker(Hash cluster) {
    this(cluster, UnaryOperator.identity());
  }

  /**
   * Heads' signatures are two thirds of a check's work. With {@code Stream::parallel} as {@code
   * spread}, they are checked on all cores.
   */
  public Checker(Hash cluster, UnaryOperator<Stream<Head>> spread) {
    this(cluster, spread, USUAL_PROOFS);
  }

  /** The same, remembering so many proofs. A reader needs a few for each hub that it asks. */
  public Checker(Hash cluster, UnaryOperator<Stream<Head>> spread, int keptProofs) {
    this.proofs = new BoundedCache<>(keptProofs);
    this.cluster = cluster;
    this.completeness = new Completeness(cluster, spread);
  }

  /** Checks a file's bytes offline. No input makes it throw. */
  public Verdict check(byte[] file) {
    try {
      return check(ProofFile.fromBytes(file));
    } catch (MalformedException e) {
      return invalid(e);
    }
  }

  /** Checks a file offline. Its as-of time then trusts the witnesses' clocks. */
  public Verdict check(ProofFile file) {
    return check(file, null);
  }

  /**
   * Checks a file that a hub made in reply to a challenge. A complete label is then valid only if
   * the witnesses provably came after the challenge.
   *
   * @param challenge fresh from a secure generator; null to check offline
   */
  public Verdict check(ProofFile file, @Nullable Hash challenge) {
    try {
      return judge(file, challenge);
    } catch (MalformedException e) {
      return invalid(e);
    }
  }

  public static Verdict invalid(MalformedException reason) {
    return new Verdict.Invalid(Objects.requireNonNull(reason.getMessage()));
  }

  private Verdict judge(ProofFile file, @Nullable Hash challenge) {
    Examined proof = proofs.get(file.proof().hash(), () -> examine(file.proof().parse()));
    Currency currency = proof.currency();
    if (challenge == null || !proof.nonceParts().contains(challenge)) {
      currency = currency.withoutChallenge();
    }
    Attestation first = file.reads().getFirst().attestation();
    HubInfo hub = signer(first, proof.rosters().signing());
    Roster roster = proof.rosters().roster();
    Label label = Label.COMPLETE;
    long ageMillis = first.ageMillis();
    for (Attested read : file.reads()) {
      Attestation attestation = read.attestation();
      requireSigned(read, hub, file.proof().hash(), proof.frontier());
      if (attestation.label() == Label.COMPLETE) {
        requireCurrent(attestation, currency, roster, challenge != null);
      } else if (label != Label.PROVISIONAL) {
        label = attestation.label();
      }
      ageMillis = Math.max(ageMillis, attestation.ageMillis());
    }
    return new Verdict.Valid(
        hub,
        confirmers(file, hub, proof),
        label,
        ageMillis,
        first.timeMillis(),
        roster,
        proof.rosters().carried(),
        proof.frontier(),
        currency,
        null);
  }

  /** A file has no confirmations, or else enough sound ones. */
  private static List<HubInfo> confirmers(ProofFile file, HubInfo attester, Examined proof) {
    if (file.confirmations().isEmpty()) {
      return List.of();
    }
    Roster roster = proof.rosters().roster();
    Hash digest = Answers.of(file.reads()).digest(proof.frontier().root());
    List<HubInfo> confirmers = signers(file.confirmations(), roster, digest);
    MalformedException.require(
        confirmers.stream().noneMatch(hub -> hub.key().equals(attester.key())),
        "a hub confirms its own answer");
    int needed = Confirmation.needed(roster, attester);
    MalformedException.require(
        confirmers.size() >= needed,
        "it has only %d of %d confirmations".formatted(confirmers.size(), needed));
    return confirmers;
  }

  /** The hubs that signed a digest, all of which must be in service. */
  static List<HubInfo> signers(List<Confirmation> signatures, Roster roster, Hash digest) {
    List<HubInfo> signers = new ArrayList<>();
    for (Confirmation one : signatures) {
      MalformedException.require(
          signers.isEmpty() || signers.getLast().id() < one.hub(),
          "confirmations are repeated or out of order");
      MalformedException.require(
          one.holds(roster, digest),
          "a confirmation is not a serving hub's, or not of these answers");
      signers.add(roster.hubs().get(one.hub()));
    }
    return List.copyOf(signers);
  }

  private Examined examine(ProofContents proof) {
    Completeness.Rosters rosters = completeness.check(proof);
    Currency currency = WitnessTally.of(proof, rosters.roster(), rosters.forked(), trees);
    Anchor anchor = proof.anchor();
    return new Examined(
        rosters, proof.frontier(), currency, anchor == null ? List.of() : anchor.nonceParts());
  }

  private HubInfo signer(Attestation attestation, List<Roster> signing) {
    for (Roster branch : signing) {
      HubInfo hub = branch.hub(attestation.hub());
      // Branches of a forked roster may give one id to different hubs.
      if (hub != null && (signing.size() == 1 || attestation.verifies(cluster, hub.key()))) {
        return hub;
      }
    }
    throw new MalformedException("the hub that signed is not on the roster");
  }

  private void requireSigned(Attested read, HubInfo hub, Hash proofHash, Frontier frontier) {
    Attestation attestation = read.attestation();
    MalformedException.require(
        attestation.hub() == hub.id() && attestation.verifies(cluster, hub.key()),
        "the hub did not sign this attestation");
    MalformedException.require(
        attestation.proof().equals(proofHash) && attestation.stateRoot().equals(frontier.root()),
        "the attestation is for another proof");
    boolean answered = attestation.hasQuery();
    MalformedException.require(
        attestation.answer().equals(answered ? Hash.of(read.answer().toArray()) : Hash.ZERO)
            && (answered || read.answer().length() == 0),
        "the answer is not the one that the hub signed");
  }

  private static void requireCurrent(
      Attestation attestation, Currency currency, Roster roster, boolean challenged) {
    String problem;
    if (currency.rosterForked()) {
      problem = "the roster is forked";
    } else if (currency.witnesses().size() < currency.needed()) {
      problem =
          "only %d of %d witnesses count".formatted(currency.witnesses().size(), currency.needed());
    } else if (!currency.isShown()) {
      problem =
          Completeness.nameOf(currency.unaccounted().getFirst(), roster) + " is unaccounted for";
    } else if (attestation.ageMillis() < 0 || attestation.ageMillis() > roster.maxAgeMillis()) {
      problem = "its age is outside the roster's max_age";
    } else if (challenged && !currency.afterChallenge()) {
      problem = "its witnesses are not shown to follow the challenge";
    } else {
      return;
    }
    throw new MalformedException("the read is labeled complete, but " + problem);
  }
}
