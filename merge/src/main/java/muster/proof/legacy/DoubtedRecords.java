package muster.proof.legacy;

import java.util.List;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;

/** Gathers the rows of a {@link Query.Doubts} that are not the merged values of look-alike keys. */
sealed interface DoubtedRecords permits FirstDoubts, SecondDoubts {
  static DoubtedRecords of(Query.Doubts query, Succession succession) {
    return switch (query.rules()) {
      case FIRST -> new FirstDoubts(query.keys());
      case SECOND -> new SecondDoubts(query.keys(), succession);
      case THIRD -> throw new IllegalArgumentException("these are today's rules");
    };
  }

  /** Takes records of one unit in id order, and says whether it alone deals with this one. */
  boolean add(Selected record);

  /** In no order, and some perhaps twice. */
  List<Report> reports(Supersessions supersessions);

  /** The sums of the query's own keys that are in doubt as a whole. */
  List<Result.Sum> sums();
}
