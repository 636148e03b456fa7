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
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.wire.HubMessage.RosterUpdate;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the roster into messages that all of a hub's units share. They come from memory, so that
 * damage cannot hold them up.
 */
final class RosterUpdates {
  /** A unit keeps each run as it comes, so a link that breaks loses little. */
  private static final int RUN_BYTES = 32 << 10;

  /** Less than this crosses any link before a unit loses patience. */
  private static final int UNANNOUNCED_BYTES = 2 << 10;

  private final Map<Long, RosterUpdate> byStart = new HashMap<>();
  private @Nullable Entry cutFor;

  /** What a unit that holds {@code known} lacks. */
  List<RosterUpdate> after(Entry known, Holdings held) {
    Roster current = held.roster();
    if (held.rosterForked() || known.equals(current.entry()) || mayBeAhead(known, held)) {
      return List.of();
    }
    if (!current.entry().equals(cutFor)) {
      cutFor = current.entry();
      byStart.clear();
    }
    long from = current.hasPrefix(known) ? known.size() : 0;
    Branch branch = Objects.requireNonNull(held.branchWith(current.entry()));
    List<RosterUpdate> updates = new ArrayList<>();
    long bytes = 0;
    for (long next = from; next < current.size(); next = updates.getLast().run().end()) {
      updates.add(byStart.computeIfAbsent(next, start -> cut(current, branch, start.intValue())));
      bytes += updates.getLast().run().byteSize();
    }
    if (bytes > UNANNOUNCED_BYTES) {
      Seal seal = updates.getLast().run().seal();
      updates.addFirst(new RosterUpdate(new Run(current.size(), null, List.of(), seal)));
    }
    return updates;
  }

  /** Any other roster that is no prefix of the hub's is another branch, and the unit chooses. */
  private static boolean mayBeAhead(Entry known, Holdings held) {
    return known.size() > held.roster().size()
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
