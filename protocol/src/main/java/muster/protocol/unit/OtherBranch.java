package muster.protocol.unit;

import java.util.ArrayList;
import java.util.List;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;

/** A branch of the roster that a unit has seen and does not follow, with the signature over it. */
public record OtherBranch(Roster roster, Seal seal) {
  /**
   * The ends of those that a node on that roster must not forget, since its copy may be the last.
   */
  public static List<OtherBranch> toKeep(Roster followed, List<OtherBranch> seen) {
    return ends(seen).stream()
        .filter(end -> end.binds(followed) || followed.lacksKeysOf(end.roster))
        .toList();
  }

  /** Those that no other goes on from, each once. */
  public static List<OtherBranch> ends(List<OtherBranch> seen) {
    List<OtherBranch> ends = new ArrayList<>();
    for (OtherBranch one : seen) {
      if (ends.stream().noneMatch(end -> end.roster.hasPrefix(one.roster.entry()))) {
        ends.removeIf(end -> one.roster.hasPrefix(end.roster.entry()));
        ends.add(one);
      }
    }
    return ends;
  }

  /** The branches whose protections a unit on that roster must heed. */
  public static List<Roster> binding(Roster followed, List<OtherBranch> kept) {
    return kept.stream().filter(one -> one.binds(followed)).map(OtherBranch::roster).toList();
  }

  /** Whether the authority has yet to choose between them, or to take over what this protects. */
  public boolean binds(Roster followed) {
    return followed.setsAside(roster)
        ? followed.overlooks(roster)
        : !followed.hasPrefix(roster.entry()) && followed.keyChain().admits(roster.keyChain());
  }
}
