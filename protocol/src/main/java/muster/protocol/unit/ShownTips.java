package muster.protocol.unit;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.wire.HubMessage;
import org.jspecify.annotations.Nullable;

/** Compares the tips that a hub shows of a unit's log with the unit's own. */
record ShownTips(UnitLog log, Signer signer) {
  /** A lone tip among the saved records is taken for a hub that is behind, which spares a read. */
  void noteOtherCopies(List<Entry> tips) {
    for (Entry tip : tips.subList(0, Math.min(tips.size(), Roster.MAX_BRANCHES))) {
      if (tips.size() > 1 || tip.size() >= log.saved()) {
        Peaks own = log.peaksAt(tip.size());
        if (own == null || !own.root().equals(tip.root())) {
          log.noteOtherCopy(tip.size());
        }
      }
    }
  }

  /** Of several branches, the one that was written last. A longer one may be long dead. */
  @Nullable Peaks tipAhead(List<Seal> seals, Peaks own) {
    return seals.stream()
        .filter(seal -> seal.head().size() > own.size())
        .filter(seal -> seal.seals(own) && signer.signed(seal.head()))
        .max(
            Comparator.comparingLong((Seal seal) -> seal.head().timeMillis())
                .thenComparingLong(seal -> seal.head().size()))
        .map(seal -> own.extend(seal.head().size(), seal.tail()))
        .orElse(null);
  }

  /** The most of this log's unsaved records that the hub shows, so that none is sent twice. */
  @Nullable Peaks longestPrefix(List<Entry> tips) {
    Peaks longest = null;
    for (Entry tip : tips.subList(0, Math.min(tips.size(), Roster.MAX_BRANCHES))) {
      if (tip.size() > (longest == null ? log.saved() : longest.size())) {
        Peaks own = log.peaksAt(tip.size());
        longest = own != null && own.root().equals(tip.root()) ? own : longest;
      }
    }
    return longest;
  }

  /** The stretches of this log that the hub keeps beyond a gap: the end of each, by its start. */
  Map<Long, Long> keptStretches(List<HubMessage.Kept> kept) {
    Map<Long, Long> ends = new HashMap<>();
    for (HubMessage.Kept each : kept.subList(0, Math.min(kept.size(), Roster.MAX_BRANCHES))) {
      if (longestPrefix(List.of(each.tip())) != null) {
        ends.merge(each.from(), each.tip().size(), Math::max);
      }
    }
    return ends;
  }
}
