package muster.hub.index.judge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import muster.hub.index.format.Group;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Span;
import muster.hub.index.format.Subtotal;
import muster.hub.index.judge.Selection.Rule;
import muster.hub.index.scope.Scope;
import muster.hub.index.store.SeriesReader;
import muster.hub.index.store.SeriesStretch;
import muster.hub.index.store.SubtotalTree;
import muster.proof.codec.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Sums up and searches a {@link Selection} of one series. It looks into a stretch only if that has
 * records to judge and no kept judgement, lies across an end of the range, or may hold what is
 * sought. So its work follows the depth of the {@link SubtotalTree}, and not its width. No
 * selection meets a denied record, but in {@link #firstDenied}.
 */
public final class Selector {
  /** Judging a record costs about as much as passing this many by their postings. */
  private static final int WORK_OF_JUDGING = 32;

  /**
   * The positions from {@code from} up to but not including {@code to}, by segment.
   *
   * @param denied whether it has the denied records there, in place of the allowed ones
   */
  public record Range(IntToLongFunction from, IntToLongFunction to, boolean denied) {
    public Range(IntToLongFunction from, IntToLongFunction to) {
      this(from, to, false);
    }

    private boolean overlaps(Subtotal some, long allowedEnd) {
      long start = start(some, allowedEnd);
      long end = end(some, allowedEnd);
      return start < end && some.last() >= start && some.first() < end;
    }

    private boolean includes(Subtotal some, long allowedEnd) {
      return some.first() >= start(some, allowedEnd) && some.last() < end(some, allowedEnd);
    }

    private long start(Subtotal some, long allowedEnd) {
      return Math.max(denied ? allowedEnd : 0, from.applyAsLong(some.segment()));
    }

    private long end(Subtotal some, long allowedEnd) {
      return Math.min(denied ? Long.MAX_VALUE : allowedEnd, to.applyAsLong(some.segment()));
    }
  }

  /** The judgement of one group of a stretch, as its parts come in. */
  private final class Draft {
    /** Null if it is not to be kept. */
    private final @Nullable Dependencies dependencies;

    private final Verdicts verdicts;
    private @Nullable Subtotal selected;

    /** What its records have cost, in this read or an earlier one. */
    private long work;

    Draft(@Nullable Dependencies dependencies) {
      this.dependencies = dependencies;
      this.verdicts =
          dependencies == null ? source.verdicts() : new Verdicts(source, scope, dependencies);
    }

    void add(@Nullable Subtotal more) {
      selected = selected == null ? more : more == null ? selected : selected.plus(more);
    }

    void spend(long more) {
      work += more;
      source.spend(more);
    }

    void add(VerdictCache.Judgement judgement) {
      add(judgement.selected());
      work += judgement.work();
      if (dependencies != null) {
        dependencies.addAll(judgement.dependencies());
      }
    }
  }

  private final QuerySource source;
  private final Scope scope;
  private final byte[] series;
  private final SubtotalTree tree;
  private @Nullable List<SeriesStretch> stretches;

  /** It reads nothing until it is asked. */
  Selector(QuerySource source, byte[] series, SeriesReader reader) {
    this.source = source;
    this.scope = source.scope();
    this.series = series;
    this.tree = reader.tree(source.store().tuning());
  }

  /** The groups that have records which are not excluded, each with its lowest position. */
  public Map<Group, Long> groups() {
    return stretches().stream()
        .flatMap(stretch -> stretch.subtotals().stream())
        .filter(some -> standing().overlaps(some, scope.allowedEnd(series, some.group())))
        .collect(Collectors.toMap(Subtotal::group, Subtotal::first, Math::min));
  }

  /** No record of the series has a higher time. */
  public long newestMillis() {
    return stretches().stream()
        .flatMap(stretch -> stretch.subtotals().stream())
        .mapToLong(Subtotal::newestMillis)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** What the selected records come to, by segment. */
  public Map<Integer, Subtotal> totals(Selection selection) {
    return totals(selection, standing(), Subtotal::segment);
  }

  public Map<Group, Subtotal> totalsByGroup(Selection selection) {
    return totals(selection, standing(), Subtotal::group);
  }

  /** The range must have no excluded record. */
  public <K> Map<K, Subtotal> totals(
      Selection selection, Range range, Function<Subtotal, K> keyOf) {
    Map<K, Subtotal> totals = new HashMap<>();
    walk(
        selection,
        range,
        some -> {
          totals.merge(keyOf.apply(some), some, Subtotal::plus);
          return false;
        });
    return totals;
  }

  /** The last selected record of each branch, each once, in id order. */
  public List<RecordAddress> lastOnEachBranch(Selection selection) {
    return lastOnEachBranch(selection, _ -> true);
  }

  /** The same for some units. */
  public List<RecordAddress> lastOnEachBranch(Selection selection, LongPredicate units) {
    Map<Integer, Subtotal> totals =
        totals(selection, new Range(_ -> 0, standingEndsOf(units)), Subtotal::segment);
    Set<RecordAddress> lasts = new TreeSet<>(source.idOrder());
    for (long unit : totals.keySet().stream().map(scope::unitOf).distinct().toList()) {
      for (List<Span> branch : Objects.requireNonNull(scope.unit(unit)).branches()) {
        branch.stream()
            .map(span -> lastIn(span, selection, totals.get(span.segment())))
            .filter(Objects::nonNull)
            .findFirst()
            .ifPresent(lasts::add);
      }
    }
    return List.copyOf(lasts);
  }

  /**
   * Each unit's denied record with the highest id, of those that no revocation cuts off, in order.
   */
  public List<RecordAddress> lastDeniedOfEachUnit() {
    Map<Long, RecordAddress> lasts = new HashMap<>();
    stretches().forEach(stretch -> findDenied(stretch, _ -> true, lasts));
    return lasts.values().stream().sorted(source.idOrder()).toList();
  }

  private void findDenied(
      SeriesStretch stretch, Predicate<Group> groups, Map<Long, RecordAddress> lasts) {
    Set<Group> opened = new HashSet<>();
    for (Subtotal some : stretch.subtotals()) {
      long from = scope.allowedEnd(series, some.group());
      long to = scope.standingEnd(some.segment());
      if (!groups.test(some.group()) || from >= to || some.last() < from || some.first() >= to) {
        continue;
      }
      if (some.last() < to) {
        lasts.merge(
            scope.unitOf(some.segment()),
            new RecordAddress(some.segment(), some.last()),
            BinaryOperator.maxBy(source.idOrder()));
      } else {
        opened.add(some.group());
      }
    }
    if (!opened.isEmpty()) {
      stretch.parts(opened).forEach(part -> findDenied(part, opened::contains, lasts));
    }
  }

  /** The first selected records in id order from a slot on, at no more than so many slots. */
  public FirstSlots first(Selection selection, Slot from, int wanted) {
    return firstIn(selection, standing(), from, wanted);
  }

  /** The same among the excluded records, for a selection that is made for those. */
  public FirstSlots firstExcluded(Selection selection, Slot from, int wanted) {
    return firstIn(selection, new Range(scope::standingEnd, scope::end), from, wanted);
  }

  /** The same among the denied records that no revocation cuts off. */
  public FirstSlots firstDenied(Selection selection, Slot from, int wanted) {
    return firstIn(selection, new Range(_ -> 0, scope::standingEnd, true), from, wanted);
  }

  private IntToLongFunction standingEndsOf(LongPredicate units) {
    return segment ->
        scope.end(segment) > 0 && units.test(scope.unitOf(segment))
            ? scope.standingEnd(segment)
            : 0;
  }

  private FirstSlots firstIn(Selection selection, Range range, Slot from, int wanted) {
    FirstSlots found = new FirstSlots(from, wanted);
    walk(
        selection,
        range,
        some -> {
          long unit = scope.unitOf(some.segment());
          boolean promising = found.mayTake(unit, some.first(), some.last());
          if (promising && some.count() == 1) {
            found.add(new Slot(unit, some.first()), some.segment());
          }
          return promising;
        });
    return found;
  }

  /**
   * Shows each selected record to the visitor, in some subtotal. If that has several records and
   * the visitor returns true, it shows them again in smaller ones.
   */
  public void walk(Selection selection, Predicate<Subtotal> visitor) {
    walk(selection, standing(), visitor);
  }

  public void walk(Selection selection, Range range, Predicate<Subtotal> visitor) {
    Walk walk = new Walk(selection, range, visitor);
    stretches().forEach(stretch -> walk.visit(stretch, _ -> true));
  }

  private @Nullable RecordAddress lastIn(
      Span span, Selection selection, @Nullable Subtotal ofSegment) {
    Subtotal last = ofSegment;
    if (last != null && last.last() >= span.end()) {
      Range below = new Range(_ -> 0, segment -> segment == span.segment() ? span.end() : 0);
      last = totals(selection, below, Subtotal::segment).get(span.segment());
    }
    return last == null ? null : new RecordAddress(span.segment(), last.last());
  }

  private Range standing() {
    return new Range(_ -> 0, scope::standingEnd);
  }

  private List<SeriesStretch> stretches() {
    if (stretches == null) {
      stretches = tree.stretches();
    }
    return stretches;
  }

  private final class Walk {
    private final Selection selection;
    private final byte[] flags;
    private final Range range;
    private final Predicate<Subtotal> visitor;
    private final VerdictCache judgements = source.judgements();
    private final VerdictCache.Question question;

    Walk(Selection selection, Range range, Predicate<Subtotal> visitor) {
      this.selection = selection;
      this.flags = selection.flagsOf(series);
      this.range = range;
      this.visitor = visitor;
      this.question = new VerdictCache.Question(Bytes.of(series), selection, scope.countsPending());
    }

    void visit(SeriesStretch stretch, Predicate<Group> groups) {
      Map<Group, Draft> whole = new HashMap<>();
      Set<Group> opened = new HashSet<>();
      for (Subtotal all : stretch.subtotals()) {
        long allowedEnd = scope.allowedEnd(series, all.group());
        if (!groups.test(all.group()) || !range.overlaps(all, allowedEnd)) {
          continue;
        }
        if (range.includes(all, allowedEnd)) {
          whole.put(all.group(), new Draft(null));
        } else if (ruleFor(all, source.verdicts()) != Rule.NEVER) {
          opened.add(all.group());
        }
      }
      judge(stretch, whole);
      whole.forEach((group, draft) -> {
        if (draft.selected != null && visitor.test(draft.selected) && draft.selected.count() > 1) {
          opened.add(group);
        }
      });
      if (!opened.isEmpty()) {
        stretch.parts(opened).forEach(part -> visit(part, opened::contains));
      }
    }

    /** Adds each of these groups of the stretch to its draft. */
    private void judge(SeriesStretch stretch, Map<Group, Draft> drafts) {
      Map<Group, Draft> unknown = new HashMap<>();
      for (Subtotal all : stretch.subtotals()) {
        Draft draft = drafts.get(all.group());
        if (draft != null && !addAtOnce(stretch, all, draft)) {
          unknown.put(all.group(), new Draft(new Dependencies()));
        }
      }
      if (unknown.isEmpty()) {
        return;
      }
      stretch.parts(unknown.keySet()).forEach(part -> judge(part, unknown));
      for (Subtotal all : stretch.subtotals()) {
        Draft made = unknown.get(all.group());
        if (made != null) {
          Dependencies.Frozen dependencies = Objects.requireNonNull(made.dependencies).at(scope);
          var judgement =
              new VerdictCache.Judgement(made.selected, made.work, dependencies, source.since());
          Draft whole = Objects.requireNonNull(drafts.get(all.group()));
          // A stretch that only lay across some end is cheap to look into again.
          if (made.work > 2L * source.store().tuning().postingsPerBlock()
              || whole.dependencies == null) {
            judgements.put(question, all, judgement);
          }
          whole.add(judgement);
        }
      }
    }

    /** Returns false if it takes a look at the parts. */
    private boolean addAtOnce(SeriesStretch stretch, Subtotal all, Draft draft) {
      if (draft.dependencies != null) {
        draft.dependencies.addJudged(scope.unitOf(all.segment()), all.first(), all.last());
      }
      Rule rule = ruleFor(all, draft.verdicts);
      if (rule == Rule.NEVER || (rule != Rule.MIXED && !isFlagged(all))) {
        draft.spend(stretch instanceof SeriesStretch.Single ? 1 : 0);
        draft.add(rule == Rule.UNLESS_FLAGGED ? all : null);
        return true;
      }
      if (stretch instanceof SeriesStretch.Single(Posting record)) {
        draft.spend(WORK_OF_JUDGING);
        draft.add(selection.includes(record.asFlagged(), draft.verdicts) ? all : null);
        return true;
      }
      VerdictCache.Judgement known = judgements.get(question, all, source);
      if (known != null) {
        draft.add(known);
      }
      return known != null;
    }

    private Rule ruleFor(Subtotal all, Verdicts verdicts) {
      return selection.ruleFor(series, all, verdicts);
    }

    private boolean isFlagged(Subtotal all) {
      long unit = scope.unitOf(all.segment());
      return source.relations().mayBeFlagged(flags, unit, all.first(), all.last());
    }
  }
}
