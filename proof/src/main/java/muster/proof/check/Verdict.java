package muster.proof.check;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.log.Frontier;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** What a check found. */
public sealed interface Verdict {
  /** Throws {@link MalformedException} with the reason, if the file is invalid. */
  default Valid orThrow() {
    return switch (this) {
      case Valid valid -> valid;
      case Invalid(String reason) -> throw new MalformedException(reason);
    };
  }

  /** The file proves nothing. The reason may quote text from it. */
  record Invalid(String reason) implements Verdict {}

  /**
   * The hub signed that it is complete at a frontier, which lists every unit of the roster and only
   * what their heads sign.
   *
   * @param confirmedBy the other hubs that signed the same answers; none if they are its word alone
   * @param label complete only if every attestation says so, and then the evidence bears it out
   * @param ageMillis the largest age that the hub attested; its word alone
   * @param timeMillis the hub's clock at its first attestation; its word alone
   * @param rosterBranches one for each entry of log 0, and perhaps longer than that entry
   * @param audit what an audit found; null if the hub has not been asked for records
   */
  record Valid(
      HubInfo hub,
      List<HubInfo> confirmedBy,
      Label label,
      long ageMillis,
      long timeMillis,
      Roster roster,
      List<Roster> rosterBranches,
      Frontier frontier,
      Currency currency,
      @Nullable Findings audit)
      implements Verdict, CheckedProof {

    @Override
    public Hash stateRoot() {
      return frontier.root();
    }

    @Override
    public Frontier logOf(long unit) {
      return Frontier.of(frontier.entriesOf(unit));
    }

    /** The branch that governs, and then every branch as far as the proof carries it. */
    public List<Roster> rosters() {
      return Stream.concat(Stream.of(roster), rosterBranches.stream()).toList();
    }

    /** Whether the file has answers and each was recomputed. If not, they are its signers' word. */
    public boolean answerRecomputed() {
      return audit instanceof Findings.Full full && full.answersRecomputed() > 0;
    }

    /** Whether a full audit had to pass over that enclosed file, for lack of its records. */
    public boolean auditLacked(CheckedProof enclosed) {
      return audit instanceof Findings.Full full
          && full.lackedRoots().contains(enclosed.stateRoot());
    }

    /** Whether this proof's roster has taken that hub out of service. */
    public boolean hasRetired(HubInfo other) {
      Roster chosen = Roster.choose(rosterBranches);
      return (chosen == null ? rosterBranches : List.of(chosen))
          .stream()
              .anyMatch(b -> b.hubWithKey(other.key()) != null && !b.quorum().contains(other.id()));
    }

    public Valid with(Findings findings) {
      return new Valid(
          hub,
          confirmedBy,
          label,
          ageMillis,
          timeMillis,
          roster,
          rosterBranches,
          frontier,
          currency,
          findings);
    }
  }
}
