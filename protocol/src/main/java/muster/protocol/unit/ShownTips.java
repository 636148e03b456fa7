package muster.protocol.unit;

import java.util.Comparator;
import java.util.List;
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

  /** The same, with what the hub keeps beyond a gap if that leaves no unsaved record out. */
  @Nullable Peaks withKept(@Nullable Peaks held, List<HubMessage.Kept> kept) {
    Peaks longest = held;
    for (HubMessage.Kept each : kept.subList(0, Math.min(kept.size(), Roster.MAX_BRANCHES))) {
      long size = longest == null ? log.saved() : longest.size();
      Peaks own =
          each.from() <= size && each.tip().size() > size
              ? longestPrefix(List.of(each.tip()))
              : null;
      longest = own == null ? longest : own;
    }
    return longest;
  }
}
