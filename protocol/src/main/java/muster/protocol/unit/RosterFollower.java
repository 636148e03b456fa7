package muster.protocol.unit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** A unit's copy of the roster. It moves only to what the authority signed, and never back. */
public final class RosterFollower {
  private final SharedChecks checks;
  private Roster roster;
  private @Nullable Seal seal;

  /** Another branch, which may yet turn out to abandon this one. */
  private @Nullable Roster rival;

  private List<OtherBranch> kept = List.of();
  private List<Roster> binding = List.of();

  public RosterFollower(Roster roster, SharedChecks checks) {
    this.roster = roster;
    this.checks = checks;
  }

  public Roster roster() {
    return roster;
  }

  /**
   * Takes roster records. If the roster moves, it returns all of the new one, and otherwise null.
   */
  public @Nullable Run offer(Run run) {
    Roster offered = rival == null ? null : extend(rival, run);
    if (offered == null) {
      offered = extend(roster, run);
    }
    if (offered == null) {
      return null;
    }
    if (roster.isExcerpt() && !mayReplaceExcerpt(offered, run.head())) {
      rival = offered;
      return null;
    }
    Roster chosen =
        roster.isExcerpt() || offered.hasPrefix(roster.entry())
            ? offered
            : Roster.choose(List.of(roster, offered));
    if (chosen == null || !chosen.entry().equals(offered.entry())) {
      rival = offered;
      keep(List.of(new OtherBranch(offered, run.seal())));
      return null;
    }
    List<OtherBranch> left = seal == null ? List.of() : List.of(new OtherBranch(roster, seal));
    roster = offered;
    seal = run.seal();
    rival = null;
    keep(left);
    return new Run(0, Peaks.EMPTY, offered.records(), run.seal());
  }

  /** A part of a change, or a roster from before the unit, may lack the excerpt's protections. */
  private boolean mayReplaceExcerpt(Roster offered, Head head) {
    boolean hasItsKey =
        offered.at(1).authority().equals(roster.authority())
            || offered.keyChain().rotations().stream()
                .anyMatch(one -> one.authority().equals(roster.authority()));
    return hasItsKey
        && offered.size() == head.size()
        && offered.unit(roster.units().getLast().id()) != null;
  }

  /** The branches beside its own whose protections hold, until the authority has seen them. */
  List<Roster> otherBranches() {
    return binding;
  }

  /** Those, and any that has the last copy of a key. */
  public List<OtherBranch> kept() {
    return kept;
  }

  /** Takes the signature over the roster that it began with, and the branches that it had kept. */
  public void resume(@Nullable Seal first, List<OtherBranch> others) {
    seal = seal == null ? first : seal;
    keep(others);
  }

  private void keep(List<OtherBranch> more) {
    kept = OtherBranch.toKeep(roster, Stream.concat(kept.stream(), more.stream()).toList());
    binding = OtherBranch.binding(roster, kept);
  }

  /** The roster from a position on, a record to a run. None if its seal is unknown. */
  List<Run> runsFrom(long position) {
    return seal == null ? List.of() : runs(roster, seal, position, roster.size());
  }

  /**
   * The abandoned branches whose keys the authority could not pass on, up to their last protection.
   * Their readers find those keys only there, and no hub may have them.
   */
  List<Run> runsWithKeys() {
    List<Run> runs = new ArrayList<>();
    for (OtherBranch other : kept) {
      Roster branch = other.roster();
      if (!other.binds(roster)) {
        int end = (int) branch.size();
        while (!RosterChange.ProtectKind.isIn(branch.records().get(end - 1))) {
          end--;
        }
        runs.addAll(runs(branch, other.seal(), roster.sharedSize(branch), end));
      }
    }
    return runs;
  }

  private static List<Run> runs(Roster branch, Seal seal, long from, long to) {
    List<FieldRecord> records = branch.records();
    HashTree tree = HashTree.of(FieldRecord.leafHashes(records));
    return LongStream.range(from, to)
        .mapToObj(at -> new Run(at, null, List.of(records.get((int) at)), seal.at(tree, at + 1)))
        .toList();
  }

  /** Whether the authority has signed a longer roster than this one under that head. */
  boolean isBehind(Head head) {
    // An excerpt has only the key of its own time.
    return head.size() > roster.size()
        && (roster.admits(head)
            || (roster.isExcerpt() && head.verifies(roster.cluster(), roster.authority())));
  }

  private @Nullable Roster extend(Roster base, Run run) {
    if (run.unit() != 0 || run.start() > base.size() || run.records().isEmpty()) {
      return null;
    }
    List<FieldRecord> records = new ArrayList<>(base.records().subList(0, (int) run.start()));
    records.addAll(run.records());
    Peaks peaks = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records));
    if (!records.getFirst().leafHash().equals(base.cluster())
        || !run.seal().seals(peaks)
        || !(roster.isExcerpt() ? Roster.of(records.subList(0, 1)) : roster).admits(run.head())
        || !run.head().keyChain().startsWith(RosterChange.Rotate.among(records))) {
      return null;
    }
    Entry entry = Entry.of(UnitId.ROSTER, peaks);
    if (roster.hasPrefix(entry)) {
      return null;
    }
    Roster folded = checks.roster(entry);
    if (folded == null) {
      folded = run.start() == 0 ? Roster.of(records.subList(0, 1)) : base.at(run.start());
      folded = folded.applyAll(records.subList((int) folded.size(), records.size()));
      checks.remember(folded);
    }
    return folded;
  }
}
