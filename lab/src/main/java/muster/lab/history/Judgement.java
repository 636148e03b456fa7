package muster.lab.history;

import java.util.List;
import muster.lab.history.Observation.Proved;

/**
 * What the checker found.
 *
 * @param lost saved records that no surviving honest hub holds, even where faults excuse that
 */
public record Judgement(List<Violation> violations, long lost, Tally tally, WrittenLogs truth) {
  /**
   * How much was judged.
   *
   * @param answers how many were compared with the naive merge
   * @param equalFrontierAnswers how many were also compared with another at the same frontier
   * @param liesCaught rejected proofs and wrong answers from hubs that were made to lie
   */
  public record Tally(long proofs, long answers, long equalFrontierAnswers, long liesCaught) {}

  /** Whether the proof's frontier holds the record at this position of the stretch. */
  public boolean holds(Proved proof, Stretch stretch, int position) {
    return position < new Cut(truth, proof).endIn(stretch);
  }
}
