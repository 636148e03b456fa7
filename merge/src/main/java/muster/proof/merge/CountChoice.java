package muster.proof.merge;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;

/**
 * Finds the candidates among the counts of a sum that are counted and not superseded. A count may
 * be typed in after a newer one, so a branch's last speaks only for those that it covers.
 */
public interface CountChoice<T> {
  /** Bounds a read's work. Counts that each saw the one before take a single round. */
  int MAX_ROUNDS = 9;

  /**
   * The candidates.
   *
   * @param counts the winner first
   * @param unfinished whether a branch may have others, so that all of these are in doubt
   */
  record Chosen<T>(List<T> counts, boolean unfinished) {
    /** With so many rivals, they are in doubt without being worked out. */
    private static final int MAX_RIVALS = 8;

    /** The rows of {@link Cause#RIVAL_COUNTS}, given what the sum would be if a count won. */
    public List<T> inDoubt(Function<T, BigInteger> totalFrom) {
      if (unfinished) {
        return counts;
      }
      List<T> rivals = counts.stream().skip(1).toList();
      if (rivals.isEmpty() || rivals.size() >= MAX_RIVALS) {
        return rivals;
      }
      BigInteger total = totalFrom.apply(counts.getFirst());
      return rivals.stream().filter(one -> !totalFrom.apply(one).equals(total)).toList();
    }
  }

  /** Each branch's last of those counts, leaving aside these and all that they cover. */
  List<T> lastsBeyond(List<T> taken);

  Mention mentionOf(T count);

  FieldRecord recordOf(T count);

  /** A test of whether a count, or its origin, lies in a held entry that this one covers. */
  Predicate<T> coveredBy(T count);

  default Chosen<T> choose() {
    Comparator<T> highestFirst = Comparator.comparing(this::mentionOf, Mention.RANK.reversed());
    List<T> taken = new ArrayList<>();
    List<T> kept = new ArrayList<>();
    int rounds = 0;
    for (; rounds < MAX_ROUNDS; rounds++) {
      List<T> lasts = lastsBeyond(List.copyOf(taken));
      if (lasts.isEmpty()) {
        break;
      }
      lasts.stream()
          .filter(earlier -> taken.stream().noneMatch(later -> isRetyping(later, earlier)))
          .forEach(kept::add);
      // The highest mostly covers all, which spares a look at what the others cover.
      lasts.stream().sorted(highestFirst).forEach(taken::add);
    }
    for (T count : taken.size() > 1 ? taken : List.<T>of()) {
      kept.removeIf(coveredBy(count).and(other -> !other.equals(count)));
    }
    kept.sort(highestFirst);
    return new Chosen<>(kept, rounds == MAX_ROUNDS);
  }

  /** Another amount may be another team's, and so is a rival. */
  private boolean isRetyping(T later, T earlier) {
    return mentionOf(later).id().unit() == mentionOf(earlier).id().unit()
        && amountOf(later).equals(amountOf(earlier))
        && coversOf(later).equals(coversOf(earlier));
  }

  private BigInteger amountOf(T count) {
    return new BigInteger(recordOf(count).valueText());
  }

  private List<Entry> coversOf(T count) {
    return Objects.requireNonNull(recordOf(count).details().count()).covers();
  }
}
