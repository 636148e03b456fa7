package muster.hub.index;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import muster.hub.index.doubt.TruckReader;
import muster.hub.index.feed.ChangeScan;
import muster.hub.index.feed.FeedEffects;
import muster.hub.index.feed.FilteredChanges;
import muster.hub.index.format.HeldRecord;
import muster.hub.index.judge.CoveredEntries;
import muster.hub.index.judge.CoveredEntries.Growth;
import muster.proof.log.Frontier;
import muster.proof.merge.Filter;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;

/**
 * What a feed asks of the index at one frontier. Each throws as {@link QueryIndex#answer} does, at
 * once.
 */
public record FeedQuestions(QueryIndex index, Frontier frontier, Roster roster) {
  /** Those records of the frontier as an answer lists them. */
  public FilteredChanges reports(List<HeldRecord> records, Filter filter, boolean blobs) {
    return index.readNow(
        frontier,
        roster,
        source ->
            FilteredChanges.of(
                records.stream().map(held -> source.report(held, blobs)).toList(), filter, source));
  }

  /**
   * Whether one of these {@code add} or {@code log} records of the frontier may have displaced
   * another with its name or identity, or is taken in by its sum's count, or brings another under
   * that.
   */
  public boolean changesEarlier(List<HeldRecord> records) {
    return anyOf(records, FeedEffects::changesEarlier);
  }

  /**
   * Whether another record may decide the state of one of these {@code add} or {@code log} records
   * of the frontier: one with its name or identity, a correction, or a version of its sheet.
   */
  public boolean anyIsMarkedByOthers(List<HeldRecord> records) {
    return anyOf(records, FeedEffects::isMarkedByOthers);
  }

  /** See {@link TruckReader#sumsJoinedTo}. */
  public List<Series> sumsJoinedTo(List<HeldRecord> records) {
    return index.readNow(
        frontier,
        roster,
        source ->
            records.stream()
                .flatMap(held -> TruckReader.sumsJoinedTo(held.record(), source).stream())
                .distinct()
                .toList());
  }

  private boolean anyOf(List<HeldRecord> records, BiPredicate<FeedEffects, HeldRecord> test) {
    return !records.isEmpty()
        && index.readNow(
            frontier,
            roster,
            source -> {
              FeedEffects effects = new FeedEffects(source);
              return records.stream().anyMatch(held -> test.test(effects, held));
            });
  }

  /**
   * Whether a count of the frontier covers an entry that ends within one of these growths.
   *
   * @param wanted is asked about the entry's unit and the count's sum, until it says yes
   */
  public boolean anyCoverEndsIn(
      List<Growth> growths, Predicate<String> kinds, BiPredicate<Long, Series> wanted) {
    return !growths.isEmpty()
        && index.readNow(
            frontier, roster, source -> CoveredEntries.anyEndsIn(source, growths, kinds, wanted));
  }

  /** Whether one of these request ids of the frontier is also used on another branch. */
  public boolean anyHasRivals(List<ChangeScan.UnitsId> ids) {
    return !ids.isEmpty()
        && index.readNow(frontier, roster, source -> FeedEffects.anyHasRivals(source, ids));
  }
}
