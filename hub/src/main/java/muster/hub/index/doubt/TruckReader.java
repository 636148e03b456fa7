package muster.hub.index.doubt;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.Dependencies;
import muster.hub.index.judge.LinkResolver;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Report.Status;
import muster.proof.merge.SerialNumbers;
import muster.proof.merge.Series;
import muster.proof.merge.Trucks;
import org.jspecify.annotations.Nullable;

/**
 * Follows a truck's ref to other keys. A record that comes there touches nothing here, so no answer
 * of this class is kept beyond its read.
 */
public final class TruckReader {
  private static final int MAX_JOINED = 1_000;

  private TruckReader() {}

  /** The takes that are void. {@code covers} is null unless the sum has a count. */
  record Cancelled(@Nullable ListedLogs covers) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      if (!all.group().has(Trait.TAKE)) {
        return Rule.NEVER;
      }
      return verdicts.isLeftOut(series, all.group()) ? Rule.MIXED : Rule.ONLY_IF_FLAGGED;
    }

    @Override
    public boolean includes(Posting take, Verdicts verdicts) {
      return verdicts.statusOf(take) == Status.VOID
          && (covers == null || !covers.has(take, verdicts));
    }
  }

  /** See {@link SerialNumbers#isSure}. */
  record IsSure(String kind, String name) implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      int most = 0;
      for (String mark : Trucks.marksOf(name)) {
        Set<Long> dispatchers = new HashSet<>();
        var _ =
            any(
                IndexKeys.truck(kind, mark, true),
                source,
                take -> {
                  long unit = source.scope().unitOf(take.segment());
                  dispatchers.add(Trucks.dispatcherOf(unit, source.read(take)));
                  return dispatchers.size() > 1;
                });
        most = Math.max(most, dispatchers.size());
      }
      return SerialNumbers.isSure(name, most);
    }
  }

  /**
   * The sums with the takes of a delivery's ref, or with the deliveries of a take's, and the takes
   * that may lose one to it.
   */
  public static Set<Series> sumsJoinedTo(FieldRecord record, QuerySource source) {
    Set<Series> sums = new HashSet<>();
    Stream<byte[]> prefixes =
        Stream.concat(
            Trucks.marksOf(record).stream()
                .map(mark -> IndexKeys.truck(record.kind(), mark, !Trucks.isTake(record))),
            Trucks.marksSoughtBy(record).stream()
                .map(mark -> IndexKeys.truck(record.kind(), mark, true)));
    for (byte[] prefix : prefixes.toList()) {
      var _ =
          any(
              prefix,
              source,
              other -> sums.add(Series.of(source.read(other))) && sums.size() >= MAX_JOINED);
    }
    return sums;
  }

  static boolean isReceived(RecordAddress address, QuerySource source) {
    FieldRecord take = source.read(address);
    Verdicts verdicts = source.verdicts();
    Predicate<RecordAddress> isReceipt =
        one -> {
          Posting add = source.postingAt(one);
          return Trucks.isReceipt(source.read(one), take)
              && !isAnothers(source.read(one), take, source)
              && !verdicts.anySuperseding(
                  source.postingAt(address),
                  by -> Trucks.waives(source.read(by.address()), source.read(one)))
              && !verdicts.isLeftOut(add.series(), add.group())
              && !verdicts.isPlainlySuperseded(add);
        };
    return Trucks.isTake(take)
        && Trucks.marksOf(take).stream()
            .anyMatch(mark -> any(IndexKeys.truck(take.kind(), mark, false), source, isReceipt));
  }

  private static boolean isAnothers(FieldRecord add, FieldRecord take, QuerySource source) {
    return any(
        IndexKeys.truck(add.kind(), Trucks.marksOf(add).getFirst(), true),
        source,
        other -> Trucks.isAnothers(add, take, source.read(other)));
  }

  private static boolean any(byte[] prefix, QuerySource source, Predicate<RecordAddress> test) {
    LinkResolver tracer = source.verdicts().tracer();
    return tracer.any(prefix, link -> tracer.stands(link.address()) && test.test(link.address()));
  }
}
