package muster.hub.index.doubt;

import java.util.Set;
import java.util.stream.Collectors;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.AddsAfterCount;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Verdicts;
import muster.hub.index.value.SetReader;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Report;
import muster.proof.merge.Withdrawals;

/**
 * The selections of reports, log entries and amounts that may only say again what was withdrawn.
 */
final class RevivalReader {
  private RevivalReader() {}

  static boolean isRevived(RecordAddress winner, SetReader set) {
    QuerySource source = set.series().source();
    FieldRecord report = source.read(winner);
    return Rows.of(set.series()).has(report)
        || set.tips().stream()
            .map(SetReader.Tip::posting)
            .filter(last -> last.has(Trait.COPY) && source.verdicts().isSuperseded(last))
            .anyMatch(last ->
                Withdrawals.isCarriedPast(
                    source.read(last.address()), source.idAt(winner), report));
  }

  /** The void rows that are superseded. */
  private record WithdrawnRows(boolean hasCopies) implements Selection {
    @Override
    public byte[] flagsOf(byte[] series) {
      return hasCopies || IndexKeys.opOf(series) != Op.ADD
          ? series
          : IndexKeys.supersededIn(series);
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return isOfRows(all, verdicts) && verdicts.isLeftOut(series, all.group())
          ? Rule.ONLY_IF_FLAGGED
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return verdicts.isSuperseded(record)
          && verdicts.statusOf(record) == Report.Status.VOID
          && (IndexKeys.opOf(record.series()) != Op.ADD || hasLostItsAmount(record, verdicts));
    }

    private static boolean hasLostItsAmount(Posting row, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      return Withdrawals.endAmount(
          source.read(row.address()),
          verdicts.superseding(row).stream().map(by -> source.read(by.address())).toList());
    }
  }

  /** The shown rows that have the {@link Withdrawals#markOf} of a withdrawn one. */
  record Rows(Set<Hash> marks, AddsAfterCount onTop) implements Selection {
    static Rows of(OpenSeries series) {
      return of(series, new AddsAfterCount(null));
    }

    static Rows of(OpenSeries series, AddsAfterCount onTop) {
      return new Rows(
          series
              .selector()
              .first(
                  new WithdrawnRows(series.source().relations().hasOrigins(series.key())),
                  Slot.of(null),
                  Integer.MAX_VALUE)
              .addresses()
              .map(series.source()::read)
              .map(Withdrawals::markOf)
              .collect(Collectors.toSet()),
          onTop);
    }

    boolean has(FieldRecord record) {
      return record.details().row() != null && marks.contains(Withdrawals.markOf(record));
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return !marks.isEmpty() && isOfRows(all, verdicts)
          ? onTop.ruleFor(series, all, verdicts).and(Rule.MIXED)
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return has(verdicts.source().read(record.address()))
          && ByStatus.COUNTED_AND_NOT_SUPERSEDED.includes(record, verdicts)
          && !onTop.takesIn(record, verdicts);
    }
  }

  /** The shown log entries that have the name of a withdrawn one. */
  record Namesakes() implements Selection {
    private record FirstWithdrawn(FactLabel name) {}

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(Trait.NAMED)
          ? ByStatus.COUNTED.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED)
          : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      FactLabel name = FactLabel.ofName(record.series(), verdicts.nameOf(record));
      return ByStatus.COUNTED_AND_NOT_SUPERSEDED.includes(record, verdicts)
          && verdicts
              .tracer()
              .remembering(
                  new FirstWithdrawn(name),
                  own ->
                      own
                          .tracer()
                          .firstOnEachSegment(record.series(), name, one -> isWithdrawn(one, own))
                          .stream()
                          .min(source.idOrder()))
              .filter(
                  first -> Withdrawals.mayRevive(source.read(record.address()), source.read(first)))
              .isPresent();
    }

    private static boolean isWithdrawn(Posting entry, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      long unit = source.scope().unitOf(entry.segment());
      return verdicts.stands(entry)
          && verdicts.anySuperseding(
              entry,
              by ->
                  Withdrawals.endsEntry(
                      source.read(entry.address()), source.read(by.address()), by.unit() == unit));
    }
  }

  private static boolean isOfRows(Subtotal all, Verdicts verdicts) {
    return verdicts.source().batchOf(all.group()) instanceof ImportBatch.Part;
  }
}
