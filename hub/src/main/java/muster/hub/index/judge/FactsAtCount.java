package muster.hub.index.judge;

import java.math.BigInteger;
import java.util.Optional;
import java.util.function.Predicate;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.proof.log.RecordId;
import muster.proof.merge.Inclusions;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Spelling;
import muster.proof.merge.UnseenAdds;
import muster.proof.merge.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Judges single adds by the rules of {@link UnseenAdds}. Each fact is searched once in a read. */
public record FactsAtCount(RecordAddress count, long countedMillis) {
  private enum Search {
    KNOWN,
    CROSSED,
    FIRST_COVERED,
    UNCLEAR
  }

  private record Asked(RecordAddress count, Search search, FactLabel fact, int renamings) {}

  /** For {@link muster.proof.merge.Cause#PRESUMED_COUNTED}. */
  public record Presumed(FactsAtCount facts) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.ZERO)
          ? Rule.NEVER
          : facts.onTop().ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED);
    }

    @Override
    public boolean includes(Posting add, Verdicts verdicts) {
      return !facts.covers().has(add, verdicts)
          && isLive(add, verdicts)
          && facts.onTop().takesIn(add, verdicts)
          && (!facts.isSameAgain(add, verdicts) || facts.mayMeanAnother(add, verdicts));
    }
  }

  public boolean isLate(Posting add, Verdicts verdicts) {
    return add.timeMillis() <= countedMillis && !checked().has(add, verdicts);
  }

  public ListedLogs checked() {
    return new ListedLogs(count, true);
  }

  public AddsAfterCount onTop() {
    return new AddsAfterCount(count);
  }

  /** For an added record. */
  public boolean isPlainlyNew(Posting add, Verdicts verdicts) {
    return !isCrossed(add, UnseenAdds.MAX_RENAMINGS, verdicts);
  }

  /** Whether it supersedes a standing add of its sum that passes a test. */
  public static boolean supersedesAny(Posting record, Verdicts verdicts, Predicate<Posting> test) {
    byte[] series = record.series();
    LinkResolver tracer = verdicts.tracer();
    Predicate<Posting> wanted =
        add ->
            add.isAdd()
                && record.position() < tracer.endOfRightOver(tracer.targetOf(add), record.segment())
                && test.test(add);
    for (RecordId id : verdicts.source().read(record.address()).supersedes()) {
      Posting listed = tracer.find(series, id);
      RecordId origin =
          listed != null && !verdicts.source().scope().denies(listed)
              ? verdicts.originOf(listed)
              : null;
      if (verdicts.anyWithIdentity(series, id, wanted)
          || (id.isMasked()
              && tracer.anyCopyAtAll(
                  series,
                  id,
                  copy -> verdicts.anyWithIdentity(series, verdicts.identityOf(copy), wanted)))
          || (origin != null && verdicts.anyWithIdentity(series, origin, wanted))) {
        return true;
      }
    }
    return false;
  }

  /** Whether an add is plainly another load than those of its name that the count may have seen. */
  public boolean isSecondLoad(Posting add, Verdicts verdicts) {
    return add.has(Trait.NAMED)
        && verdicts.source().read(add.address()).supersedes().isEmpty()
        && hasSeenNamesake(add, null, verdicts)
        && !hasSeenNamesake(add, add.amount(), verdicts)
        && !isNamedByAnyCount(add, verdicts);
  }

  /** With that amount, if one is given. */
  private boolean hasSeenNamesake(Posting add, @Nullable BigInteger amount, Verdicts verdicts) {
    record Seen(RecordAddress count, FactLabel fact, @Nullable BigInteger amount) {}
    return verdicts
        .tracer()
        .remembering(
            new Seen(count, factOf(add, verdicts), amount),
            own ->
                Optional.of(count)
                    .filter(_ ->
                        anyOfItsFact(
                            add,
                            own,
                            one ->
                                (amount == null || amount.equals(one.amount()))
                                    && mayHaveSeen(one, own))))
        .isPresent();
  }

  private boolean mayHaveSeen(Posting add, Verdicts verdicts) {
    return isLate(add, verdicts)
        || covers().hasItOrACopy(add, verdicts)
        || AddsAfterCount.hasCoveredRetry(add, covers(), verdicts);
  }

  private boolean isCrossed(Posting add, int renamings, Verdicts verdicts) {
    FactLabel fact = factOf(add, verdicts);
    return remembering(
        Search.CROSSED,
        add,
        renamings,
        verdicts,
        own ->
            isKnown(add, own)
                || onTop().takesIn(add, own)
                || anyOfItsFact(add, own, one -> isNamedByAnyCount(one, own))
                || (renamings > 0
                    && anyOfItsFact(
                        add,
                        own,
                        one ->
                            supersedesAny(
                                one,
                                own,
                                earlier ->
                                    !factOf(earlier, own).equals(fact)
                                        && !isSecondLoad(earlier, own)
                                        && isCrossed(earlier, renamings - 1, own)))));
  }

  /** Whether an add of its fact is late or covered, or the count itself includes one. */
  private boolean isKnown(Posting add, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    return remembering(
        Search.KNOWN,
        add,
        0,
        verdicts,
        own ->
            anyOfItsFact(
                    add,
                    own,
                    one ->
                        mayHaveSeen(one, own)
                            || covers()
                                .inclusions(own)
                                .has(own.idsOf(one), source.read(one.address())))
                || (add.has(Trait.NAMED)
                    && own.tracer()
                        .anyAtAll(
                            add.series(),
                            factOf(add, own),
                            one ->
                                own.statusByItself(one) == Status.EXCLUDED
                                    && covers().has(one, own))));
  }

  private static boolean isNamedByAnyCount(Posting add, Verdicts verdicts) {
    byte[] series = add.series();
    QuerySource source = verdicts.source();
    Predicate<Posting> live = one -> ByStatus.COUNTED_AND_NOT_SUPERSEDED.includes(one, verdicts);
    return Inclusions.textsOf(source.read(add.address()))
            .anyMatch(text ->
                verdicts
                    .tracer()
                    .anyWith(
                        series,
                        FactLabel.ofFold(series, text),
                        true,
                        live.and(count ->
                            AddsAfterCount.namesIncludedBy(count, source)
                                .anyMatch(name -> Spelling.areAlike(name, text)))))
        || verdicts
            .idsOf(add)
            .anyMatch(id -> verdicts.tracer().anyWithOrigin(series, id, true, live));
  }

  private boolean isSameAgain(Posting add, Verdicts verdicts) {
    return hasTheCoveredAmount(add, verdicts)
        || AddsAfterCount.mends(add, covers(), UnseenAdds.MAX_RENAMINGS, verdicts)
        || (isKnown(add, verdicts) && !isUnclear(add, verdicts));
  }

  private boolean hasTheCoveredAmount(Posting add, Verdicts verdicts) {
    FactLabel fact = factOf(add, verdicts);
    QuerySource source = verdicts.source();
    return add.has(Trait.NAMED)
        && verdicts
            .tracer()
            .remembering(
                new Asked(count, Search.FIRST_COVERED, fact, 0),
                own ->
                    own
                        .tracer()
                        .firstOnEachSegment(
                            add.series(),
                            fact,
                            one ->
                                !one.has(Trait.ZERO) && covers().has(one, own) && isLive(one, own))
                        .stream()
                        .min(source.idOrder()))
            .filter(first -> source.postingAt(first).amount().equals(add.amount()))
            .isPresent();
  }

  /** Whether the fact of a live add has a second amount, or an add that another fact supersedes. */
  private boolean isUnclear(Posting add, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    return remembering(
        Search.UNCLEAR,
        add,
        0,
        verdicts,
        own ->
            anyOfItsFact(
                add,
                own,
                one ->
                    (!one.amount().equals(add.amount()) && isLive(one, own))
                        || own.anySuperseding(
                            one,
                            by ->
                                Withdrawals.isByAnotherFact(
                                    source.read(one.address()), source.read(by.address())))));
  }

  private boolean mayMeanAnother(Posting add, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    String text = source.read(add.address()).nameOrRequestId();
    return covers().inclusions(verdicts).names().contains(text)
        && verdicts.counts(add)
        && verdicts
            .tracer()
            .anyWith(
                add.series(),
                FactLabel.ofFold(add.series(), text),
                false,
                other ->
                    other.isAdd()
                        && verdicts.stands(other)
                        && !other.amount().equals(add.amount())
                        && !factOf(other, verdicts).equals(factOf(add, verdicts))
                        && Inclusions.textsOf(source.read(other.address())).anyMatch(text::equals)
                        && !(isLate(add, verdicts) && covers().has(other, verdicts)));
  }

  private boolean remembering(
      Search search, Posting add, int renamings, Verdicts verdicts, Predicate<Verdicts> test) {
    return verdicts
        .tracer()
        .remembering(
            new Asked(count, search, factOf(add, verdicts), renamings),
            own -> Optional.of(count).filter(_ -> test.test(own)))
        .isPresent();
  }

  /** Among the standing adds. */
  public static boolean anyOfItsFact(Posting add, Verdicts verdicts, Predicate<Posting> test) {
    return add.has(Trait.NAMED)
        ? verdicts
            .tracer()
            .anyWith(
                add.series(),
                factOf(add, verdicts),
                false,
                one -> verdicts.stands(one) && test.test(one))
        : verdicts.anyWithIdentity(
            add.series(),
            verdicts.identityOf(add),
            one -> one.isAdd() && !one.has(Trait.NAMED) && test.test(one));
  }

  private static FactLabel factOf(Posting add, Verdicts verdicts) {
    return add.has(Trait.NAMED)
        ? FactLabel.ofName(add.series(), verdicts.nameOf(add))
        : FactLabel.ofOrigin(add.series(), verdicts.identityOf(add));
  }

  private static boolean isLive(Posting add, Verdicts verdicts) {
    return verdicts.statusByItself(add) == Status.COUNTED;
  }

  public ListedLogs covers() {
    return new ListedLogs(count, false);
  }
}
