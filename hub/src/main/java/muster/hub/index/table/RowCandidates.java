package muster.hub.index.table;

import org.jspecify.annotations.Nullable;

/** Which rows of a {@link KindTable} are the candidates of its values at one frontier. */
public interface RowCandidates {
  /**
   * The rows of a {@code set} value's candidates. Null if it is unsure, or a report may be hidden.
   */
  default int @Nullable [] candidates(int series) {
    return candidatesAfter(KindTable.NO_ROW, series);
  }

  /** Those of them that come after a row. It looks at no other. */
  int @Nullable [] candidatesAfter(int past, int series);

  int last(int series);

  /** By origin: below these, each row that is not flagged overtakes those before it. */
  long[] plainEnds();

  /** The higher of two candidates, of which the first may be {@link KindTable#NO_ROW}. */
  int higher(int one, int other);
}
