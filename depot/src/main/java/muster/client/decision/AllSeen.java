package muster.client.decision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.Finding;
import muster.api.Words;
import muster.client.decision.Sighting.Said;
import muster.client.decision.SinceSighting.Stock;
import muster.client.decision.SinceSighting.Unplaced;
import muster.client.read.Names;
import muster.depot.mirror.Edition;
import muster.depot.mirror.Mirror;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.merge.Candidate;
import muster.proof.merge.Keys;
import muster.proof.merge.Part;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Finds the terms that an override with no complete read may not waive unnamed. It goes by all that
 * the unit has seen of each key: at the hub, in its mirror, in its earlier decisions and in its own
 * records. Its words quote no value, since whoever asks may not be allowed to read those.
 *
 * @param shown what the hub at hand has shown, if anything
 * @param mayRead whether the hub's token may read a kind. If not, no verdict may turn on a value.
 */
record AllSeen(
    Terms terms,
    OwnKnowledge known,
    @Nullable Grounds shown,
    HubHistory atHub,
    Predicate<String> mayRead) {

  List<Decision.Unmet> refuted() throws IOException {
    KeptOnKeys kept = known.keptOn(terms.judged());
    Mirror mirror = Mirror.of(known.folder());
    List<Decision.Unmet> refuted = new ArrayList<>();
    for (Item item : terms.judged()) {
      Terms onItem = terms.on(item);
      try {
        List<Sighting> newest = sightings(item, kept, mirror);
        for (Sighting seen : newest) {
          judge(onItem, item, seen, kept, refuted);
        }
        requireOneSum(item, newest);
      } catch (Unplaced e) {
        Stream.concat(
                judged(onItem).map(Requirement::text), onItem.takes().stream().map(Take::text))
            .forEach(term -> refuted.add(Decision.Unmet.unjudged(term, e.getMessage())));
      }
    }
    return refuted;
  }

  /** An old report says nothing of the newest's age. */
  private static Stream<Requirement> judged(Terms some) {
    return some.requirements().stream().filter(one -> !one.limitsAge());
  }

  private List<Sighting> sightings(Item item, KeptOnKeys kept, Mirror mirror)
      throws IOException, Unplaced {
    long self = known.folder().self().id();
    List<Sighting> all = new ArrayList<>();
    List<Sighting> earlier = new ArrayList<>();
    try {
      if (shown != null) {
        all.addAll(Sighting.in(shown, item, "what this unit read at the hub", self, known.now()));
      }
    } catch (MalformedException _) {
      // The hub failed in the middle of its answers, which the ruling says.
    }
    switch (mirror.editionOn(item.keys(), known.folder().roster())) {
      case Finding.Found<Edition>(Edition newest) -> {
        all.add(sightingIn(newest, item, self));
        newest.earlierOn(item.keys()).forEach(old -> earlier.add(sightingIn(old, item, self)));
      }
      case Finding.Unknown<Edition>(String why) -> throw new Unplaced(why);
      case Finding.Absent<Edition> _ -> {}
    }
    all.addAll(kept.sightings(item, known.now()));
    if (all.stream().noneMatch(one -> one.isOf(item))) {
      all.add(Sighting.NONE);
    }
    // Longer logs do not outdate an earlier edition, since they may be of a restored unit.
    return Stream.concat(newest(item, all).stream(), earlier.stream()).toList();
  }

  private static Sighting sightingIn(Edition edition, Item item, long self) {
    String name = "this unit's mirror of " + Words.second(edition.asOfMillis());
    return Sighting.in(edition, item, name, self);
  }

  /** One is left out only for another that has all its records, and more. */
  private List<Sighting> newest(Item item, List<Sighting> all) throws IOException {
    List<Sighting> newest = new ArrayList<>();
    for (Sighting one : all) {
      boolean outdated = false;
      for (Sighting other : all) {
        outdated |=
            other.isOf(item)
                && one.reports().map(Said::series).allMatch(other.shows())
                && includes(other, one)
                && (!includes(one, other) || ownSize(other) > ownSize(one));
      }
      if (!outdated) {
        newest.add(one);
      }
    }
    return newest;
  }

  /** The outbox gives what it lacks of the unit's own log, but not of another branch. */
  private boolean includes(Sighting one, Sighting other) throws IOException {
    Roster roster = known.folder().roster();
    return one.hasOthersOf(other, roster, known.folder().self().id())
        && otherBranches(one) >= otherBranches(other);
  }

  private long otherBranches(Sighting seen) throws IOException {
    long records = 0;
    for (Entry entry : seen.own()) {
      records += known.mayHave(entry) ? 0 : entry.size();
    }
    return records;
  }

  private long ownSize(Sighting seen) {
    return seen.sizeOf(known.folder().self().id());
  }

  /** Two sums that each have news which the other lacks give no bound on their merge. */
  private void requireOneSum(Item item, List<Sighting> newest) throws IOException, Unplaced {
    for (Sighting one : newest) {
      for (Sighting other : newest) {
        if (hasNews(item, one, other) && hasNews(item, other, one)) {
          throw new Unplaced(
              "%s and %s each have records on the sum that the other lacks"
                  .formatted(one.name(), other.name()));
        }
      }
    }
  }

  private boolean hasNews(Item item, Sighting one, Sighting other) throws IOException {
    long self = known.folder().self().id();
    boolean hasMoreBranches = otherBranches(one) > otherBranches(other);
    List<Part> theirs = other.parts(item);
    return other.isOf(item)
        && one.parts(item).stream()
            .filter(part -> !theirs.contains(part))
            .map(Part::unit)
            .anyMatch(
                unit -> unit == self ? hasMoreBranches : one.sizeOf(unit) > other.sizeOf(unit));
  }

  private void judge(
      Terms onItem, Item item, Sighting seen, KeptOnKeys kept, List<Decision.Unmet> refuted)
      throws IOException, Unplaced {
    SinceSighting since = new SinceSighting(item, seen, known, kept);
    List<Said> reports = since.reports();
    List<Stock> stocks = stocks(item, seen, since, kept);
    if (!mayRead.test(item.keys().kind()) && !(stocks.isEmpty() && reports.isEmpty())) {
      throw new Unplaced("this unit has seen records on the key, which this token may not read");
    }
    String against =
        seen.name()
            + (seen.logs() == null ? "" : ", with its later records,")
            + " speaks against it";
    List<Result.Latest> rows =
        Stream.concat(
                seen.abridged(),
                reports.stream()
                    .map(said -> new Result.Latest(said.series(), List.of(opened(said)))))
            .toList();
    for (Requirement one : judged(onItem).toList()) {
      Result.Latest closure =
          rows.stream()
              .filter(row -> one.refutation(row, known.now()) != null)
              .findFirst()
              .orElse(null);
      if (closure != null) {
        String author = new Names(known.folder().roster()).unit(closure.winner().id().unit());
        String why =
            "%s, by the report of %s at %s"
                .formatted(against, author, Words.second(closure.winner().timeMillis()));
        refuted.add(new Decision.Unmet(one.text(), why));
      } else if (rows.stream().anyMatch(one::cannotRead)) {
        refuted.add(Refuter.unread(one));
      } else {
        Predicate<BigInteger> fails = sum -> one.refutation(item.sumOf(sum), known.now()) != null;
        // A sum that is back at zero beside a report is what a mistake has left.
        stocks.stream()
            .filter(stock -> stock.likely().signum() != 0 || reports.isEmpty())
            .forEach(stock -> note(one.text(), stock, fails, against, refuted));
      }
    }
    for (Take take : onItem.takes()) {
      if (reports.stream().map(Said::report).anyMatch(take::exceeds)) {
        refuted.add(new Decision.Unmet(take.text(), against));
      }
      for (Stock stock : stocks) {
        note(take.text(), stock, sum -> sum.compareTo(take.amount()) < 0, against, refuted);
      }
    }
  }

  /** That of the key itself, and that of all its spellings together, as far as they are known. */
  private List<Stock> stocks(Item item, Sighting seen, SinceSighting since, KeptOnKeys kept)
      throws IOException, Unplaced {
    List<SinceSighting> spellings = new ArrayList<>(List.of(since));
    Stream<Series> sums =
        Stream.concat(
            Sighting.sumsIn(seen.rows()).map(Result::series),
            kept.recordsOn(item).stream().map(one -> Series.of(one.record())));
    for (Series sum : sums.distinct().toList()) {
      if (sum.op() == Op.ADD && !sum.equals(item.sum()) && item.keys().resembles(sum)) {
        Item other = new Item(Keys.one(sum.kind(), sum.key()));
        spellings.add(new SinceSighting(other, seen, known, kept));
      }
    }
    List<Stock> stocks = new ArrayList<>();
    if (since.tellsOfStock()) {
      stocks.add(since.stock(atHub));
    }
    if (spellings.size() > 1 && spellings.stream().anyMatch(SinceSighting::tellsOfStock)) {
      Stock all = new Stock(BigInteger.ZERO, BigInteger.ZERO);
      for (SinceSighting one : spellings) {
        all = one.tellsOfSum() ? all.plus(one.stock(atHub)) : all;
      }
      stocks.add(all);
    }
    return stocks;
  }

  private static void note(
      String term,
      Stock stock,
      Predicate<BigInteger> fails,
      String against,
      List<Decision.Unmet> refuted) {
    if (fails.test(stock.likely())) {
      refuted.add(new Decision.Unmet(term, against));
    } else if (fails.test(stock.least())) {
      refuted.add(
          Decision.Unmet.unjudged(
              term,
              "it needs goods that this unit has entered, and that may be in the sum already, perhaps with another amount"));
    }
  }

  /** Only a hub has the keys of other units' reports. */
  private Candidate opened(Said said) {
    try {
      return shown == null
          ? said.report()
          : shown.opened().open(said.series(), List.of(said.report())).getFirst();
    } catch (UncheckedIOException _) {
      return said.report();
    }
  }
}
