package muster.hub.index.value;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.hub.index.format.Fold;
import muster.hub.index.format.Posting;
import muster.hub.index.format.Postings;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.RecordId;
import muster.proof.merge.Content;
import muster.proof.merge.Mention;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.SetRow;
import org.jspecify.annotations.Nullable;

/** One {@code set} value. Its fold serves, but for phones, forks and lasts that do not count. */
public final class SetReader {
  /**
   * The last counted record of one branch, or a last report of one of its phones.
   *
   * @param content null unless the fold has it
   * @param isNewest whether it is known that no record before it on its branch has a later time
   */
  public record Tip(
      Mention mention, Posting posting, @Nullable Content content, boolean isNewest) {}

  private final OpenSeries set;
  private final QuerySource source;
  private final List<Tip> tips;

  public SetReader(OpenSeries set) {
    this.set = set;
    this.source = set.source();
    this.tips = findTips();
  }

  public OpenSeries series() {
    return set;
  }

  /** In id order. */
  public List<Tip> tips() {
    return tips;
  }

  public List<Tip> candidates() {
    return set.mayHaveFlags()
        ? tips.stream().filter(tip -> !source.verdicts().isSuperseded(tip.posting())).toList()
        : tips;
  }

  /** The tips that another unit supersedes. */
  public List<Tip> overruled() {
    return tips.stream()
        .filter(tip -> source.verdicts().isSuperseded(tip.posting(), Verdicts.ByUnit.OTHER))
        .toList();
  }

  /** The row with these tips as its candidates. */
  public Result.Latest row(List<Tip> shown, Query query) {
    List<Mention> mentions = new ArrayList<>(shown.size());
    shown.forEach(tip -> mentions.add(tip.mention()));
    Comparator<Mention> byId = Comparator.comparing(Mention::id);
    return SetRow.answering(
        query,
        set.series(),
        mentions,
        mention ->
            contentOf(
                shown.get(Collections.binarySearch(mentions, mention, byId)),
                query.page().blobs()));
  }

  public Content contentOf(Tip tip, boolean blobs) {
    return tip.content() != null && !blobs
        ? tip.content()
        : Content.of(source.read(tip.posting().address()), blobs);
  }

  private List<Tip> findTips() {
    List<Tip> found = new ArrayList<>(set.fold().tallies().size());
    Set<Long> unsure = new HashSet<>();
    for (Fold.Tally tally : source.scope().talliesInUnitOrder(set.fold())) {
      long unit = source.scope().unitOf(tally.segment());
      Postings.Assigned last = tally.assigned();
      Posting posting =
          new Posting(
              set.key(), tally.group(), tally.position(), last.timeMillis(), BigInteger.ZERO);
      if (source.scope().isAlone(tally.segment()) && source.verdicts().counts(posting)) {
        Mention mention =
            new Mention(new RecordId(unit, tally.position(), last.root()), last.timeMillis());
        found.add(
            new Tip(mention, posting, last.content(), tally.newestMillis() <= last.timeMillis()));
      } else {
        unsure.add(unit);
      }
    }
    if (unsure.isEmpty() && set.fold().segmentsWithDevices().isEmpty()) {
      return found;
    }
    if (!unsure.isEmpty()) {
      set.selector()
          .lastOnEachBranch(ByStatus.COUNTED.without(Trait.OF_DEVICE), unsure::contains)
          .forEach(last -> found.add(tipAt(last)));
    }
    DeviceReportReader.lastsIn(set).forEach(last -> found.add(tipAt(last)));
    found.sort(Comparator.comparing(tip -> tip.mention().id()));
    return found;
  }

  private Tip tipAt(RecordAddress last) {
    Mention mention = new Mention(source.idAt(last), source.read(last).timeMillis());
    return new Tip(mention, source.postingAt(last), null, false);
  }
}
