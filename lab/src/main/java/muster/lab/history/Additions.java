package muster.lab.history;

import java.util.Arrays;
import java.util.List;

/**
 * What one stretch added to one key. A record with no request id counts at every cut that holds it,
 * so those are added up once, and a cut only says how many of them it holds.
 */
final class Additions {
  private final Stretch stretch;
  private final int[] positions;
  private final long[] sumOfFirst;
  private final List<Fact> withRequestId;

  /** The facts must be of one stretch, in order of position. */
  Additions(List<Fact> facts) {
    List<Fact> plain = facts.stream().filter(fact -> fact.requestId().isEmpty()).toList();
    stretch = facts.getFirst().stretch();
    positions = plain.stream().mapToInt(Fact::position).toArray();
    sumOfFirst = new long[plain.size() + 1];
    for (int i = 0; i < plain.size(); i++) {
      sumOfFirst[i + 1] = Math.addExact(sumOfFirst[i], plain.get(i).amount());
    }
    withRequestId = facts.stream().filter(fact -> !fact.requestId().isEmpty()).toList();
  }

  Stretch stretch() {
    return stretch;
  }

  /** How many records with no request id lie before a position. */
  int plainBefore(int end) {
    int found = Arrays.binarySearch(positions, end);
    return found >= 0 ? found : -found - 1;
  }

  /** The sum of so many of the first records with no request id. */
  long sumOfPlain(int count) {
    return sumOfFirst[count];
  }

  /** The records that may be repeats, depending on the cut. */
  List<Fact> withRequestId() {
    return withRequestId;
  }
}
