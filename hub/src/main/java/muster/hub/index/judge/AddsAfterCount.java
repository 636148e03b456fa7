package muster.hub.index.judge;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Citations;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Spelling;
import muster.proof.merge.UnseenAdds;
import muster.proof.merge.Withdrawals;
import org.jspecify.annotations.Nullable;

/**
 * The counted adds of a sum that come on top of its count.
 *
 * @param count null if it has none
 */
public record AddsAfterCount(@Nullable RecordAddress count) implements Selection {
  private record NamedFact(RecordAddress count, FactLabel name) {}

  private record Mending(RecordAddress count, RecordAddress add, int steps) {}

  /** What the count covers. Null if there is none. */
  public @Nullable ListedLogs covers() {
    return count == null ? null : new ListedLogs(count, false);
  }

  @Override
  public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
    Rule counted =
        all.group().has(Trait.COUNT) ? Rule.NEVER : ByStatus.COUNTED.ruleFor(series, all, verdicts);
    ListedLogs covers = covers();
    if (covers == null || counted == Rule.NEVER) {
      return counted;
    }
    Rule beyond = covers.extentOf(all, verdicts).beyond();
    return beyond == Rule.UNLESS_FLAGGED
            || SheetReader.leavesOut(verdicts, series, all.group(), covers)
        ? Rule.UNLESS_FLAGGED
        : beyond;
  }

  @Override
  public boolean includes(Posting record, Verdicts verdicts) {
    return verdicts.counts(record) && !takesIn(record, verdicts);
  }

  /** Whether the count takes in the fact of a standing add. */
  public boolean takesIn(Posting add, Verdicts verdicts) {
    ListedLogs covers = covers();
    if (covers == null) {
      return false;
    }
    if (!verdicts.isFlagged(add)) {
      return wasThere(add, covers, verdicts);
    }
    byte[] series = add.series();
    if (!add.has(Trait.NAMED)) {
      return verdicts.anyWithIdentity(
          series,
          verdicts.identityOf(add),
          one -> one.isAdd() && !one.has(Trait.NAMED) && has(one, covers, verdicts));
    }
    FactLabel name = FactLabel.ofName(series, verdicts.nameOf(add));
    return verdicts
        .tracer()
        .remembering(
            new NamedFact(covers.count(), name),
            own ->
                Optional.of(covers.count())
                    .filter(_ ->
                        own.tracer()
                            .anyWith(
                                series,
                                name,
                                false,
                                one -> own.stands(one) && has(one, covers, own))))
        .isPresent();
  }

  /** Whether the count includes a name that looks like the one by which it would include this. */
  public boolean includesLookAlike(Posting add, QueryVersion version, Verdicts verdicts) {
    ListedLogs covers = covers();
    if (covers == null) {
      return false;
    }
    QuerySource source = verdicts.source();
    FieldRecord own = source.read(add.address());
    String waybill = version.isAtLeast(QueryVersion.V4) ? own.details().name() : "";
    Predicate<String> mayMeanIt =
        included ->
            Spelling.areAlike(included, own.nameOrRequestId())
                || SerialNumbers.mayBeOne(included, waybill);
    Predicate<Posting> includesIt =
        count ->
            isHeeded(count, covers, verdicts) && namesIncludedBy(count, source).anyMatch(mayMeanIt);
    return Stream.concat(Stream.of(own.nameOrRequestId()), SerialNumbers.formsOf(waybill))
        .map(text -> FactLabel.ofFold(add.series(), text))
        .anyMatch(label -> verdicts.tracer().anyWith(add.series(), label, true, includesIt));
  }

  /** Whether the count includes a name that this row cites. */
  public boolean includesCited(Posting row, QueryVersion version, Verdicts verdicts) {
    ListedLogs covers = covers();
    QuerySource source = verdicts.source();
    return covers != null
        && Citations.digestsForCounts(source.read(row.address()), version)
            .anyMatch(digest -> {
              Predicate<Posting> includesIt =
                  count ->
                      isHeeded(count, covers, verdicts)
                          && namesIncludedBy(count, source)
                              .flatMap(Citations::digestsNaming)
                              .anyMatch(digest::equals);
              FactLabel label = FactLabel.ofDigest(row.series(), digest);
              return verdicts.tracer().anyWith(row.series(), label, true, includesIt);
            });
  }

  /** A count also has the labels of those names' stems and numbers. */
  static Stream<String> namesIncludedBy(Posting count, QuerySource source) {
    return Objects.requireNonNull(source.read(count.address()).details().count()).names().stream();
  }

  /** Whether it lies within what the count covers, and its sheet had it then. */
  public static boolean wasThere(Posting add, ListedLogs covers, Verdicts verdicts) {
    return covers.has(add, verdicts)
        && !SheetReader.leavesOut(verdicts, add.series(), add.group(), covers);
  }

  private static boolean has(Posting add, ListedLogs covers, Verdicts verdicts) {
    return wasThereOrACopy(add, covers, verdicts)
        || mends(add, covers, UnseenAdds.MAX_RENAMINGS, verdicts)
        || isListed(add, covers, verdicts);
  }

  public static boolean wasThereOrACopy(Posting add, ListedLogs covers, Verdicts verdicts) {
    return covers.hasItOrACopy(add, verdicts)
        && !SheetReader.leavesOut(verdicts, add.series(), add.group(), covers);
  }

  /** Whether it is a later version of an add that was there, by no more than so many steps. */
  static boolean mends(Posting add, ListedLogs covers, int steps, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    FieldRecord record = source.read(add.address());
    Predicate<Verdicts> search =
        own ->
            FactsAtCount.supersedesAny(
                add,
                own,
                old ->
                    Withdrawals.isMendedBy(source.read(old.address()), record)
                        && (wasThereOrACopy(old, covers, own)
                            || mends(old, covers, steps - 1, own)));
    return steps > 0
        && !record.supersedes().isEmpty()
        && verdicts
            .tracer()
            .remembering(
                new Mending(covers.count(), add.address(), steps),
                own -> Optional.of(covers.count()).filter(_ -> search.test(own)))
            .isPresent();
  }

  /** Whether the winner includes whatever this count does. */
  private static boolean isHeeded(Posting count, ListedLogs covers, Verdicts verdicts) {
    return (count.address().equals(covers.count()) || covers.has(count, verdicts))
        && ByStatus.COUNTED_AND_NOT_SUPERSEDED.includes(count, verdicts);
  }

  /** Whether a count includes it, or a repeat of it is covered. */
  private static boolean isListed(Posting add, ListedLogs covers, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    LinkResolver tracer = verdicts.tracer();
    byte[] series = add.series();
    FieldRecord own = source.read(add.address());

    Predicate<Posting> heeded = other -> isHeeded(other, covers, verdicts);

    FactLabel byName = FactLabel.ofName(series, own.nameOrRequestId());
    return tracer.anyWith(series, byName, true, heeded)
        || verdicts.idsOf(add).anyMatch(id -> tracer.anyWithOrigin(series, id, true, heeded))
        || hasCoveredRetry(add, covers, verdicts);
  }

  /** Whether a repeat of it is covered, or the old reading of its line. */
  static boolean hasCoveredRetry(Posting add, ListedLogs covers, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    String requestId = source.read(add.address()).requestId();
    Predicate<Posting> coveredRepeat =
        other ->
            source.scope().unitOf(other.segment()) == source.scope().unitOf(add.segment())
                && !verdicts.stands(other)
                && covers.has(other, verdicts)
                && source.read(other.address()).requestId().equals(requestId);
    return !requestId.isEmpty()
        && (verdicts
                .tracer()
                .anyWith(
                    add.series(), FactLabel.ofFold(add.series(), requestId), false, coveredRepeat)
            || FormReader.hasCoveredReading(add, covers, verdicts));
  }
}
