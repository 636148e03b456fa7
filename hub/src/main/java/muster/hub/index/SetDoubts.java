package muster.hub.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.hub.index.Fold.Tally;
import muster.proof.log.RecordId;
import muster.proof.merge.Content;
import muster.proof.merge.Fate;
import muster.proof.merge.HiddenReports;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Report;

/**
 * Finds the doubts on one {@code set} value. It reads the whole series only if a unit's last record
 * cannot speak for all of its earlier ones.
 */
final class SetDoubts {
  private final QuerySource whole;
  private final QuerySource source;
  private final Keys keys;
  private final byte[] series;
  private final SeriesReader reader;
  private final Map<Mention, Spot> spots = new HashMap<>();
  private final Map<RecordId, Fate> fates = new HashMap<>();
  private final List<List<Mention>> branches = new ArrayList<>();

  SetDoubts(QuerySource whole, Keys keys, byte[] series, SeriesReader reader) {
    this.whole = whole;
    this.source = whole.withoutSuspects();
    this.keys = keys;
    this.series = series;
    this.reader = reader;
    readBranches();
  }

  /** See {@link HiddenReports}. */
  List<Spot> hidden() {
    return new HiddenReports(this::fateOf, mention -> source.report(spotOf(mention), false))
        .among(branches).stream().map(this::spotOf).toList();
  }

  /** Last words that only a thief may have superseded, and withdrawals that a retry has undone. */
  List<Spot> unsureWithdrawals() {
    List<Spot> found = new ArrayList<>();
    for (List<Mention> branch : branches) {
      Mention last = branch.getLast();
      if (fateOf(last.id()) == Fate.STANDS) {
        if (whole.marks().superseded(last.id())) {
          found.add(spotOf(last));
        }
        found.addAll(withdrawnTwinsOf(spotOf(last)));
      }
    }
    return found;
  }

  private List<Spot> withdrawnTwinsOf(Spot retry) {
    if (!source.scope().forked(retry.strand())) {
      return List.of();
    }
    Report counted = source.report(retry, false);
    return source.scope().ownerOf(retry.strand()).standing().stream()
        .flatMap(span ->
            source.marks().outranked(series, span.strand(), 0, span.end()).keySet().stream()
                .map(position -> new Spot(span.strand(), position)))
        .filter(spot -> fateOf(source.idAt(spot)) == Fate.WITHDRAWN)
        .filter(spot -> source.report(spot, false).sharesRequestId(counted))
        .toList();
  }

  private void readBranches() {
    List<List<Span>> unread = new ArrayList<>();
    Set<Long> unreadUnits = new HashSet<>();
    Fold fold = reader.fold(source.scope()::standingEnd, source.scope().epochGuess());
    for (Tally tally : fold.tallies()) {
      UnitScope unit = source.scope().ownerOf(tally.strand());
      Mention last = tally.mention(unit.unit());
      if (unit.all().size() == 1 && speaksForAll(tally, last)) {
        spots.put(last, new Spot(tally.strand(), tally.position()));
        branches.add(List.of(last));
      } else if (unreadUnits.add(unit.unit())) {
        unread.addAll(unit.branches());
      }
    }
    if (!unread.isEmpty()) {
      branches.addAll(read(unread));
    }
  }

  private boolean speaksForAll(Tally tally, Mention last) {
    return switch (fateOf(last.id())) {
      case STANDS -> {
        Mention newest = tally.newest(last.id().unit());
        yield newest.equals(last)
            || (newest.timeMillis() == last.timeMillis()
                && fateOf(newest.id()) != Fate.SETTLED
                && !contentOf(tally, newest).equals(contentOf(tally, last)));
      }
      case WITHDRAWN -> false;
      case SETTLED -> true;
    };
  }

  private Content contentOf(Tally tally, Mention mention) {
    return source.report(new Spot(tally.strand(), mention.id().position()), false).content();
  }

  /** The counted records of each of these branches that has any, in order. */
  private List<List<Mention>> read(List<List<Span>> branches) {
    BitSet strands = new BitSet();
    branches.forEach(branch -> branch.forEach(span -> strands.set(span.strand())));
    Map<Integer, List<Mention>> byStrand = new HashMap<>();
    reader.visitAll(posting -> {
      Spot spot = new Spot(posting.strand(), posting.position());
      if (strands.get(spot.strand()) && source.counts(series, posting)) {
        Postings.Assigned body = Postings.Assigned.read(posting.body());
        long unit = source.scope().unitOf(spot.strand());
        Mention mention =
            new Mention(new RecordId(unit, spot.position(), body.root()), body.timeMillis());
        spots.put(mention, spot);
        byStrand.computeIfAbsent(spot.strand(), _ -> new ArrayList<>()).add(mention);
      }
    });
    return branches.stream()
        .map(branch ->
            branch.stream()
                .flatMap(span ->
                    byStrand.getOrDefault(span.strand(), List.of()).stream()
                        .filter(mention -> mention.id().position() < span.end()))
                .sorted(Comparator.comparing(Mention::id))
                .toList())
        .filter(branch -> !branch.isEmpty())
        .toList();
  }

  private Fate fateOf(RecordId id) {
    return fates.computeIfAbsent(id, _ -> source.marks().fateOf(id, keys));
  }

  private Spot spotOf(Mention mention) {
    return Objects.requireNonNull(spots.get(mention));
  }
}
