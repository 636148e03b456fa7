package muster.proof.merge;

import static muster.proof.merge.CountCoverage.countOf;

import java.util.Iterator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.merge.Report.Status;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchTable;

/**
 * A count vouches only for what it saw or named. Any other add is plainly new, plainly the same
 * again, or in doubt.
 */
public final class UnseenAdds {
  /** A correction is traced back through this many changes of name. */
  public static final int MAX_RENAMINGS = 8;

  private final SeriesRecords sum;
  private final FrontierRecords records;
  private final CountCoverage coverage;
  private final Inclusions own;

  /** The facts with an add that is late or covered, or that the count itself includes. */
  private final ScratchTable known;

  /** The names and records that any live count includes. */
  private final ScratchTable included;

  /** The names of the adds that the count may have seen, alone and with their amounts. */
  private final ScratchTable seenLoads;

  UnseenAdds(SeriesRecords sum, CountCoverage coverage) {
    this.sum = sum;
    this.records = sum.frontier();
    this.coverage = coverage;
    own = Inclusions.of(countOf(coverage.count()));
    Stream<PlacedRecord> cutOff =
        sum.with(Status.EXCLUDED)
            .filter(one -> isAdd(one) && !one.details().name().isEmpty())
            .filter(one ->
                coverage.covers().has(one) && records.unit(one.unit()).isFirstOnItsBranch(one));
    known =
        factsOf(
            Stream.concat(
                cutOff,
                standing().filter(one -> mayHaveSeen(one) || own.has(one.ids(), one.record()))));
    seenLoads = records.newTable();
    standing()
        .filter(one -> !one.details().name().isEmpty() && mayHaveSeen(one))
        .forEach(one -> {
          seenLoads.add(LookupKey.ofFact(one));
          seenLoads.add(LookupKey.ofLoad(one));
        });
    included = records.newTable();
    MergedSum.liveCounts(sum)
        .map(CountCoverage::countOf)
        .forEach(count -> {
          count.names().forEach(name -> included.add(LookupKey.ofFold(name)));
          count.records().forEach(id -> included.add(LookupKey.of(id)));
        });
  }

  /** Whether an add is plainly another load than those of its name that the count may have seen. */
  boolean isSecondLoad(PlacedRecord add) {
    return add.record().supersedes().isEmpty()
        && seenLoads.has(LookupKey.ofFact(add))
        && !seenLoads.has(LookupKey.ofLoad(add))
        && handlesOf(add).noneMatch(included::has);
  }

  /** The added records that are not plainly new. */
  Stream<PlacedRecord> crossing() {
    ScratchTable crossed =
        factsOf(
            standing()
                .filter(one ->
                    known.has(LookupKey.ofFact(one))
                        || coverage.takesIn(one)
                        || handlesOf(one).anyMatch(included::has)));
    // Each fact has the round that found it.
    for (int round = 1; round <= MAX_RENAMINGS && spread(crossed, round); ) {
      round++;
    }
    return coverage
        .added()
        .filter(one -> one.amount().signum() != 0)
        .filter(one -> crossed.has(LookupKey.ofFact(one)));
  }

  /** The adds that the count takes in unseen, and that are not plainly the same again. */
  Stream<PlacedRecord> presumed() {
    ScratchTable firstCovered = records.newTable();
    live()
        .filter(one -> one.amount().signum() != 0 && coverage.covers().has(one))
        .forEach(one -> records.keepFirst(firstCovered, one));
    ScratchTable unclear =
        factsOf(
            Stream.concat(
                live()
                    .filter(one ->
                        !one.details().name().isEmpty()
                            && !one.amount().equals(sum.countedFor(one).amount())),
                standing()
                    .filter(one ->
                        records
                            .superseding(one)
                            .anyMatch(
                                by -> Withdrawals.isByAnotherFact(one.record(), by.record())))));
    Predicate<PlacedRecord> sameAgain =
        one -> {
          Hash fact = LookupKey.ofFact(one);
          return coverage.mends(one)
              || (firstCovered.has(fact)
                  && records.at(firstCovered.get(fact)).amount().equals(one.amount()))
              || (known.has(fact) && !unclear.has(fact));
        };
    ScratchLists fitting = records.newLists();
    standing()
        .forEach(one ->
            textsOf(one)
                .filter(own.names()::contains)
                .forEach(text -> fitting.add(LookupKey.of(text), one.address())));
    return live()
        .filter(one ->
            one.amount().signum() != 0 && coverage.takesIn(one) && !coverage.covers().has(one))
        .filter(one -> !sameAgain.test(one) || mayMeanAnother(one, fitting));
  }

  private boolean mayHaveSeen(PlacedRecord add) {
    return coverage.isLate(add) || coverage.coversItOrACopy(add) || coverage.coversARetryOf(add);
  }

  /** Returns whether the facts of that round are superseded by any that no round has found. */
  private boolean spread(ScratchTable crossed, int round) {
    boolean found = false;
    for (Iterator<PlacedRecord> all =
            standing()
                .filter(one -> crossed.get(LookupKey.ofFact(one)) == round && !isSecondLoad(one))
                .flatMap(records::superseding)
                .iterator();
        all.hasNext(); ) {
      PlacedRecord by = all.next();
      if (isAdd(by) && by.series().equals(sum.series()) && !crossed.has(LookupKey.ofFact(by))) {
        crossed.put(LookupKey.ofFact(by), round + 1L);
        found = true;
      }
    }
    return found;
  }

  /** Whether the text by which the count includes an add also fits one with another amount. */
  private boolean mayMeanAnother(PlacedRecord add, ScratchLists fitting) {
    return sum.statusOf(add) == Status.COUNTED
        && fitting
            .get(LookupKey.of(add.record().nameOrRequestId()))
            .mapToObj(records::at)
            .anyMatch(other ->
                !LookupKey.ofFact(other).equals(LookupKey.ofFact(add))
                    && !other.amount().equals(add.amount())
                    && !(coverage.isLate(add) && coverage.covers().has(other)));
  }

  private static Stream<Hash> handlesOf(PlacedRecord add) {
    return Stream.concat(textsOf(add).map(LookupKey::ofFold), add.ids().map(LookupKey::of));
  }

  private static Stream<String> textsOf(PlacedRecord add) {
    return Inclusions.textsOf(add.record());
  }

  private Stream<PlacedRecord> standing() {
    return sum.standing().filter(UnseenAdds::isAdd);
  }

  /** The adds that are counted, or duplicates by name. */
  private Stream<PlacedRecord> live() {
    return sum.live().filter(UnseenAdds::isAdd);
  }

  private ScratchTable factsOf(Stream<PlacedRecord> adds) {
    ScratchTable facts = records.newTable();
    adds.forEach(one -> facts.add(LookupKey.ofFact(one)));
    return facts;
  }

  private static boolean isAdd(PlacedRecord record) {
    return record.record().op() == Op.ADD;
  }
}
