package muster.hub.index.column;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import muster.proof.field.Scalars;
import muster.proof.merge.RowCounter;
import org.jspecify.annotations.Nullable;

/** Counts a table's rows as {@link RowCounter#add} counts their records, for one thread. */
public final class ColumnCounter {
  /** The groups whose names start alike. */
  private static final class Branching {
    final Map<Optional<String>, Branching> byNextLabel = new HashMap<>(2);
    RowCounter.@Nullable Figures group;
  }

  private final RowCounter counter;
  private final List<CellMeanings<Optional<String>>> labels = new ArrayList<>();
  private final @Nullable CellMeanings<Optional<BigDecimal>> amounts;
  private final Branching all = new Branching();

  public ColumnCounter(RowCounter counter, ColumnRows rows) {
    this.counter = counter;
    for (String field : counter.grouping().by()) {
      labels.add(
          new CellMeanings<>(rows, field, value -> Optional.ofNullable(Scalars.label(value))));
    }
    String sum = counter.grouping().sum();
    amounts =
        sum == null
            ? null
            : new CellMeanings<>(rows, sum, value -> Optional.ofNullable(Scalars.amount(value)));
  }

  public RowCounter.Figures add(int row, boolean contested, boolean inDoubt) {
    RowCounter.Figures group = groupOf(row);
    group.add(amounts == null ? null : amounts.of(row).orElse(null), contested, inDoubt);
    return group;
  }

  public RowCounter.Figures groupOf(int row) {
    Branching at = all;
    for (int i = 0; i < labels.size(); i++) {
      at = at.byNextLabel.computeIfAbsent(labels.get(i).of(row), _ -> new Branching());
    }
    if (at.group == null) {
      at.group = counter.group(labels.stream().map(label -> label.of(row)).toList());
    }
    return at.group;
  }
}
