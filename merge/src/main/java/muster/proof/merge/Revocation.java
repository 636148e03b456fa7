package muster.proof.merge;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** Which of a revoked unit's records stand, at a frontier with this roster. */
public record Revocation(Entry cutOff, Roster roster) {
  /** Null if the roster has not revoked the unit. */
  public static @Nullable Revocation of(Roster roster, long unit) {
    UnitInfo info = roster.unit(unit);
    Entry cutOff = info == null ? null : info.cutOff();
    return cutOff == null ? null : new Revocation(cutOff, roster);
  }

  /**
   * For each of a unit's entries in a frontier, the size of its prefix that stands. A record is
   * excluded unless it is in one of these prefixes.
   *
   * <p>While no entry includes the cut-off, the frontier cannot show which records lead to it. All
   * below its last position then stand, so that a cut-off which was lost hides nothing else.
   *
   * @param includesCutOff whether the cut-off is a prefix of an entry that is at least as long
   */
  public static long[] standingSizes(
      List<Entry> entries, @Nullable Revocation revocation, Predicate<Entry> includesCutOff) {
    return revocation == null
        ? entries.stream().mapToLong(Entry::size).toArray()
        : sizesWithin(entries, revocation.cutOff, includesCutOff, revocation::followsFirstRule);
  }

  /** The same for the records that an ended grant covers. */
  public static long[] sizesWithin(
      List<Entry> entries, Entry cutOff, Predicate<Entry> includesCutOff) {
    return sizesWithin(entries, cutOff, includesCutOff, () -> false);
  }

  private static long[] sizesWithin(
      List<Entry> entries,
      Entry cutOff,
      Predicate<Entry> includesCutOff,
      BooleanSupplier firstRule) {
    long[] sizes = new long[entries.size()];
    for (int i = 0; i < sizes.length; i++) {
      Entry entry = entries.get(i);
      if (entry.size() < cutOff.size()) {
        sizes[i] = entry.size();
      } else if (includesCutOff.test(entry)) {
        long[] onlyCutOff = new long[sizes.length];
        onlyCutOff[i] = cutOff.size();
        return onlyCutOff;
      } else if (!firstRule.getAsBoolean()) {
        sizes[i] = Math.max(0, cutOff.size() - 1);
      }
    }
    return sizes;
  }

  /**
   * Under the first rule nothing stands of an entry that passes the cut-off without including it.
   * It holds until the roster names the second, so that answers at earlier frontiers stay as they
   * were signed.
   */
  public boolean followsFirstRule() {
    return roster.records().reversed().stream().noneMatch(RosterChange::namesSecondCutOffRule);
  }
}
