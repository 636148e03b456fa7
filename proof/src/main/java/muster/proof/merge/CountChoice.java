package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import muster.proof.log.Entry;

/**
 * Finds the candidates among the counts of a sum that are counted and not superseded. A count may
 * be typed in after a newer one, so a branch's last does not speak for the few before it.
 */
public interface CountChoice<T> {
  int ROUNDS = 4;

  /** Each branch's last of those counts, leaving these aside. */
  List<T> lastsBut(Set<T> taken);

  Mention mentionOf(T count);

  List<Entry> coversOf(T count);

  /** A test of whether a count, or its origin, lies in a held entry that this one covers. */
  Predicate<T> coveredBy(T count);

  /** The winner first. */
  default List<T> candidates() {
    List<T> taken = new ArrayList<>();
    List<T> kept = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      List<T> lasts = lastsBut(Set.copyOf(taken));
      if (lasts.isEmpty()) {
        break;
      }
      lasts.stream()
          .filter(earlier -> taken.stream().noneMatch(later -> isRetyping(later, earlier)))
          .forEach(kept::add);
      taken.addAll(lasts);
    }
    for (T count : taken.size() > 1 ? taken : List.<T>of()) {
      kept.removeIf(coveredBy(count).and(other -> !other.equals(count)));
    }
    kept.sort(Comparator.comparing(this::mentionOf, Mention.RANK.reversed()));
    return kept;
  }

  private boolean isRetyping(T later, T earlier) {
    return mentionOf(later).id().unit() == mentionOf(earlier).id().unit()
        && coversOf(later).equals(coversOf(earlier));
  }
}
