package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** The {@link CodedLog} of each unit. Keeping them up to date costs only the logs that change. */
final class CodedLogs {
  private final ColumnStore columnStore;
  private final SampleContext sampleContext;
  private final List<CodedLog> logs = new ArrayList<>();

  // By ordinal.
  private final BitSet stale = new BitSet();
  private final BitSet withFullStripe = new BitSet();
  private final BitSet lackingCoded = new BitSet();
  private long[] stripes = {};
  private long[] codedStripes = {};

  private @Nullable Holdings seen;

  CodedLogs(ColumnStore columnStore, SampleContext sampleContext) {
    this.columnStore = columnStore;
    this.sampleContext = sampleContext;
  }

  /** By ordinal, for reading only. */
  List<CodedLog> all() {
    refresh();
    return logs;
  }

  /** One log, which the caller may change until it next calls here. */
  CodedLog edit(int ordinal) {
    refresh();
    stale.set(ordinal);
    return logs.get(ordinal);
  }

  /** The ordinals of those that seem to have a full stripe with no column here. */
  List<Integer> withFullStripe() {
    refresh();
    return withFullStripe.stream().boxed().toList();
  }

  /**
   * Adds the ordinals of those in which a column or a certificate covers records that are not held.
   */
  void markLackingCoded(BitSet ordinals) {
    refresh();
    ordinals.or(lackingCoded);
  }

  /** Those that are not yet coded are estimated. */
  long stripes() {
    refresh();
    return Arrays.stream(stripes).sum();
  }

  long codedStripes() {
    refresh();
    return Arrays.stream(codedStripes).sum();
  }

  private void refresh() {
    Holdings held = sampleContext.held();
    if (!held.equals(seen)) {
      if (seen == null || held.count() != logs.size()) {
        resize(held.count());
      } else {
        stale.or(held.changedSince(seen));
      }
      seen = held;
    }
    for (int ordinal = stale.nextSetBit(0); ordinal >= 0; ordinal = stale.nextSetBit(ordinal + 1)) {
      long unit = held.unitAt(ordinal);
      if (ordinal == logs.size()) {
        logs.add(new CodedLog(unit, columnStore, sampleContext));
      } else if (logs.get(ordinal).unit != unit) {
        logs.set(ordinal, new CodedLog(unit, columnStore, sampleContext));
      }
      count(ordinal, logs.get(ordinal));
    }
    stale.clear();
  }

  private void resize(int count) {
    logs.subList(Math.min(logs.size(), count), logs.size()).clear();
    List.of(stale, withFullStripe, lackingCoded).forEach(BitSet::clear);
    stale.set(0, count);
    stripes = new long[count];
    codedStripes = new long[count];
  }

  private void count(int ordinal, CodedLog log) {
    log.observe(ordinal);
    long all = log.unheld().size();
    long coded = all;
    boolean full = false;
    for (CodedBranch branch : log.branches()) {
      all += Math.max(branch.codedStripes(), branch.stripes(branch.branch().size()));
      coded += branch.codedStripes();
      full |= branch.seemsToHaveFullStripe();
    }
    stripes[ordinal] = all;
    codedStripes[ordinal] = coded;
    withFullStripe.set(ordinal, full);
    lackingCoded.set(ordinal, !log.unheld().isEmpty() || log.certifiedTo() > log.size());
  }
}
