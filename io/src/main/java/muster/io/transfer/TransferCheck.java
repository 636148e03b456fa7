package muster.io.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** Checks a transfer file against a cluster id alone. It holds one run at a time. */
public final class TransferCheck {
  /**
   * What a sound file holds.
   *
   * @param rosters each branch of the roster
   * @param records of units, counting shared ones once for each branch
   * @param unchecked those of them that follow records elsewhere, with no peaks to hash them from
   * @param partial the logs of which the file lacks records that its frontier lists
   */
  public record Contents(
      List<Roster> rosters, Frontier frontier, long records, long unchecked, List<Long> partial) {}

  private final List<Roster> rosters;

  private final Set<Entry> earlier;
  private final Erasures orders;

  /** The frontier's entries that no unbroken line of records has led to yet. */
  private final Set<Entry> unreached;

  private @Nullable Run last;
  private @Nullable Peaks peaks;
  private boolean unbroken;
  private long records;
  private long unchecked;

  private TransferCheck(List<Roster> rosters, Frontier listed, List<Entry> earlier) {
    this.rosters = rosters;
    this.orders = Erasures.onAny(rosters);
    this.earlier = new HashSet<>(earlier);
    this.unreached = new HashSet<>(listed.entries());
    unreached.removeIf(entry -> entry.size() == 0 || this.earlier.contains(entry));
  }

  /**
   * Reads the file to its end.
   *
   * @param earlier what the file was made to follow, and is taken to be held
   * @param each gets each run as soon as it has been read. A unit's has been checked by then, and
   *     the roster's are before any of those.
   * @throws MalformedException if it is damaged, or has anything that the cluster did not sign
   */
  public static Contents of(
      TransferReader file, Hash cluster, List<Entry> earlier, Consumer<Run> each)
      throws IOException {
    MalformedException.require(file.cluster().equals(cluster), "it is from another cluster");
    List<Run> rosterRuns = new ArrayList<>();
    Run first = SignedRoster.readRuns(file, each.andThen(rosterRuns::add));
    List<Roster> rosters =
        SignedRoster.of(cluster, rosterRuns).stream().map(SignedRoster::roster).toList();
    TransferCheck check = new TransferCheck(rosters, file.frontier(), earlier);
    rosterRuns.forEach(check::add);
    for (Run run = first; run != null; run = file.next()) {
      check.add(run);
      each.accept(run);
    }
    List<Long> partial =
        file.frontier().entries().stream()
            .filter(check.unreached::contains)
            .map(Entry::unit)
            .distinct()
            .toList();
    return new Contents(rosters, file.frontier(), check.records, check.unchecked, partial);
  }

  private void add(Run run) {
    Run previous = last != null && last.head().equals(run.head()) ? last : null;
    MalformedException.require(
        previous != null || rosters.stream().anyMatch(roster -> roster.signed(run.head())),
        "it has records that no unit on its roster signed");
    MalformedException.require(
        !orders.isAnyWithheld(run.records()),
        "it lacks the key of a record that no order on its roster erases");
    if (run.start() == 0) {
      begin(run, Peaks.EMPTY);
    } else if (run.before() != null || previous == null) {
      begin(run, run.before());
    } else {
      MalformedException.require(
          run.start() == previous.end(), "records are missing from the middle of a log");
    }
    if (peaks == null) {
      unchecked += run.records().size();
    } else {
      peaks = run.sealedAfter(peaks);
      MalformedException.require(peaks != null, "it has records that differ from those signed");
    }
    if (peaks != null && unbroken) {
      unreached.remove(Entry.of(run.unit(), peaks));
    }
    records += run.unit() == UnitId.ROSTER ? 0 : run.records().size();
    last = run;
  }

  private void begin(Run run, @Nullable Peaks before) {
    boolean goesOn =
        last != null && last.unit() == run.unit() && before != null && before.equals(peaks);
    if (!goesOn) {
      unbroken =
          before != null && (before.size() == 0 || earlier.contains(Entry.of(run.unit(), before)));
    }
    peaks = before;
  }
}
