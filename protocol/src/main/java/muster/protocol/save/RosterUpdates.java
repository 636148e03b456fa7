package muster.protocol.save;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.wire.HubMessage.RosterUpdate;

/**
 * Cuts the roster into messages that all of a hub's units share. They come from memory, so that
 * damage cannot hold them up.
 */
final class RosterUpdates {
  /** A unit keeps each run as it comes, so a link that breaks loses little. */
  private static final int RUN_BYTES = 32 << 10;

  /** Less than this crosses any link before a unit loses patience. */
  private static final int UNANNOUNCED_BYTES = 2 << 10;

  private record Cut(Entry roster, long start) {}

  /** What to send, and the rosters that the unit has then been shown, its own first. */
  record News(List<RosterUpdate> updates, List<Entry> shown) {}

  private final Map<Cut, RosterUpdate> cuts = new HashMap<>();
  private List<Roster> branches = List.of();
  private List<Roster> toShow = List.of();

  /** What a unit lacks that has been shown these rosters, its own first. */
  News after(List<Entry> shown, Holdings held) {
    if (!held.rosterBranches().equals(branches)) {
      branches = held.rosterBranches();
      toShow = held.rosterForked() ? protectingPrefixes(branches) : List.of(held.roster());
      cuts.clear();
    }
    List<RosterUpdate> updates = new ArrayList<>();
    List<Entry> now = new ArrayList<>(shown);
    for (Roster roster : toShow) {
      Entry own = now.getFirst();
      if (now.contains(roster.entry())
          || mayBeAhead(own, held)
          || (held.rosterForked() && goesOnFrom(own, roster))) {
        continue;
      }
      updates.addAll(runs(roster, roster.hasPrefix(own) ? own.size() : 0, held));
      if (roster.hasPrefix(own) || !held.rosterForked()) {
        now.set(0, roster.entry());
      } else {
        now.add(roster.entry());
      }
    }
    return new News(updates, now);
  }

  /**
   * Of a forked roster, a unit gets what all branches share, and each branch as far as it protects
   * kinds. A protection outlasts the fork, whichever branch is kept.
   */
  private static List<Roster> protectingPrefixes(List<Roster> branches) {
    List<Roster> open = branches.stream().filter(one -> !one.isAbandonedByAny(branches)).toList();
    List<Roster> prefixes = new ArrayList<>();
    for (Roster branch : open) {
      long shared = open.stream().mapToLong(branch::sharedSize).min().orElseThrow();
      long size = branch.size();
      while (size > shared && !ProtectKind.isIn(branch.records().get((int) size - 1))) {
        size--;
      }
      prefixes.add(branch.at(size));
    }
    return prefixes;
  }

  private boolean goesOnFrom(Entry own, Roster prefix) {
    return own.size() >= prefix.size()
        && branches.stream().anyMatch(one -> one.hasPrefix(own) && one.hasPrefix(prefix.entry()));
  }

  private List<RosterUpdate> runs(Roster current, long from, Holdings held) {
    Branch branch = Objects.requireNonNull(held.branchWith(current.entry()));
    List<RosterUpdate> updates = new ArrayList<>();
    long bytes = 0;
    for (long next = from; next < current.size(); next = updates.getLast().run().end()) {
      updates.add(
          cuts.computeIfAbsent(
              new Cut(current.entry(), next), at -> cut(current, branch, (int) at.start)));
      bytes += updates.getLast().run().byteSize();
    }
    if (bytes > UNANNOUNCED_BYTES) {
      Seal seal = updates.getLast().run().seal();
      updates.addFirst(new RosterUpdate(new Run(current.size(), null, List.of(), seal)));
    }
    return updates;
  }

  /**
   * Any other roster that is no prefix of the hub's is another branch, and the unit chooses. After
   * a rotation, so may a longer one be.
   */
  private static boolean mayBeAhead(Entry known, Holdings held) {
    return known.size() > held.roster().size()
        && held.roster().keyChain().isEmpty()
        && !held.holds(known)
        && !held.roster().abandons(known);
  }

  private static RosterUpdate cut(Roster roster, Branch branch, int from) {
    List<FieldRecord> records = roster.records();
    int to = from;
    for (int bytes = 0; to < records.size() && bytes < RUN_BYTES; to++) {
      bytes += records.get(to).encodedSize();
    }
    return new RosterUpdate(
        new Run(from, null, records.subList(from, to), branch.seal().at(branch, to)));
  }
}
