package muster.hub.index.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Superseder;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.Dependencies;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Selector;
import muster.hub.index.judge.Selector.Range;
import muster.hub.index.judge.Verdicts;
import muster.hub.index.scope.Scope;
import muster.hub.index.value.SetReader.Tip;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.merge.Content;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Fate;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;

/** Finds the reports on a {@code set} value that a wrong clock or a withdrawal keeps from view. */
public final class HiddenReportReader {
  /** The counted records that another unit supersedes, or a record of a key like their own. */
  public enum Settled implements Selection {
    RECORDS;

    private record Settling(Bytes series) implements Verdicts.Heed {
      @Override
      public boolean heeds(Superseder by, long writer, Verdicts verdicts) {
        boolean edit = by.ofDevice() && by.unit() == writer;
        return !edit
            && (isLike(series.toArray(), by.series())
                || verdicts.tracer().holds(new Settles(writer, by.unit())));
      }
    }

    /** Whether one unit settles what another wrote even from an unrelated key. */
    private record Settles(long writer, long superseder) implements Dependencies.Condition {
      @Override
      public boolean holdsIn(QuerySource source) {
        return Fate.under(source.scope().roster(), writer, superseder, false) == Fate.SETTLED;
      }
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return ByStatus.COUNTED.ruleFor(series, all, verdicts).and(Rule.ONLY_IF_FLAGGED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {

      return verdicts.isSuperseded(record, new Settling(Bytes.of(record.series())))
          && verdicts.counts(record);
    }

    private static boolean isLike(byte[] series, byte[] other) {
      if (Arrays.equals(series, other)) {
        return true;
      }
      Series own = IndexKeys.parse(series);
      return Keys.one(own.kind(), own.key()).isLike(IndexKeys.parse(other), DoubtRules.THIRD);
    }
  }

  private final SetReader set;
  private final QuerySource source;
  private final Selector selector;
  private final List<RecordAddress> found = new ArrayList<>();

  private HiddenReportReader(SetReader set) {
    this.set = set;
    this.source = set.series().source();
    this.selector = set.series().selector();
  }

  public static List<RecordAddress> in(SetReader set) {
    HiddenReportReader reader = new HiddenReportReader(set);
    List<Tip> unsure =
        set.tips().stream()
            .filter(tip -> !tip.posting().has(Trait.OF_DEVICE))
            .filter(reader::mayHide)
            .toList();
    // One walk serves a branch of each unit.
    while (!unsure.isEmpty()) {
      Set<Long> units = new HashSet<>();
      Map<Boolean, List<Tip>> firsts =
          unsure.stream()
              .collect(Collectors.partitioningBy(tip -> units.add(tip.mention().id().unit())));
      reader.search(Objects.requireNonNull(firsts.get(true)));
      unsure = Objects.requireNonNull(firsts.get(false));
    }
    return reader.found;
  }

  private boolean mayHide(Tip tip) {
    return source.verdicts().isSuperseded(tip.posting())
        ? !Settled.RECORDS.includes(tip.posting(), source.verdicts())
        : !tip.isNewest();
  }

  /** The tips are of different units. */
  private void search(List<Tip> tips) {
    Scope scope = source.scope();
    Map<Integer, Long> ends = new HashMap<>();
    for (Tip tip : tips) {
      RecordId id = tip.mention().id();
      Objects.requireNonNull(source.pathOf(new Entry(id.unit(), id.position() + 1, id.root())))
          .forEach(span -> ends.put(span.segment(), span.end()));
    }
    IntToLongFunction to = segment -> ends.getOrDefault(segment, 0L);
    Function<Subtotal, Long> unitOf = some -> scope.unitOf(some.segment());
    Map<Long, Subtotal> settled =
        selector.totals(Settled.RECORDS.without(Trait.OF_DEVICE), new Range(_ -> 0, to), unitOf);
    IntToLongFunction from =
        segment -> {
          Subtotal some = ends.containsKey(segment) ? settled.get(scope.unitOf(segment)) : null;
          return some == null ? 0 : some.last() + 1;
        };
    Map<Long, Subtotal> since =
        selector.totals(
            ByStatus.COUNTED_AND_NOT_SUPERSEDED.without(Trait.OF_DEVICE),
            new Range(from, to),
            unitOf);
    for (Tip tip : tips) {
      Subtotal some = since.get(tip.mention().id().unit());
      if (some != null) {
        noteIfHidden(addressBefore(tip, some.newest()), tip);
      }
    }
  }

  private RecordAddress addressBefore(Tip tip, long position) {
    long unit = tip.mention().id().unit();
    Hash root = source.carrier(unit, tip.posting().segment()).rootAt(position + 1);
    return Objects.requireNonNull(source.addressOf(new RecordId(unit, position, root)));
  }

  private void noteIfHidden(RecordAddress newest, Tip last) {
    Content said = Content.of(source.read(newest), false);
    List<Tip> hiding =
        source.verdicts().isSuperseded(last.posting()) ? set.candidates() : List.of(last);
    if (hiding.stream().anyMatch(other -> !set.contentOf(other, false).equals(said))) {
      found.add(newest);
    }
  }
}
