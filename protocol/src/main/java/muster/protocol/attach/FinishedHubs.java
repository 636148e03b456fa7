package muster.protocol.attach;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import muster.proof.roster.Quorum;
import muster.protocol.attach.HandOverNotice.Claim;

/**
 * The hubs whose yes covers every share that they have of the files saved in one epoch.
 *
 * @param whole those of them that have lost no share
 */
record FinishedHubs(Set<Integer> all, Set<Integer> whole) {
  /**
   * A yes may leave out a file that hubs which it has not heard could help to rebuild. It counts
   * only if none of those runs or has done the same, and if the hubs that may have had a share are
   * fewer than the {@code k + f} honest ones that a saved file had.
   */
  static FinishedHubs of(Quorum quorum, List<Claim> yeses, IntPredicate runs) {
    Set<Integer> saidYes = hubsOf(yeses, _ -> true);
    Set<Integer> lostNothing = hubsOf(yeses, yes -> !yes.emptied());
    Set<Integer> sure =
        hubsOf(
            yeses,
            yes ->
                yes.unheard().hubs().stream().filter(quorum::contains).count()
                    < yes.unheard().lackedShares());
    Predicate<Claim> counts =
        yes -> {
          int lacked = yes.unheard().lackedShares();
          List<Integer> mayHave =
              yes.unheard().hubs().stream()
                  .filter(hub -> quorum.contains(hub) && !sure.contains(hub))
                  .toList();
          long mayHaveHad =
              quorum.hubs().stream()
                  .filter(hub -> mayHave.contains(hub) || !lostNothing.contains(hub))
                  .count();
          return mayHave.size() < lacked
              || (mayHave.stream().noneMatch(hub -> runs.test(hub) || saidYes.contains(hub))
                  && mayHaveHad < lacked + quorum.crashes());
        };
    return new FinishedHubs(
        hubsOf(yeses, counts), hubsOf(yeses, counts.and(yes -> !yes.emptied())));
  }

  private static Set<Integer> hubsOf(List<Claim> claims, Predicate<Claim> wanted) {
    return claims.stream().filter(wanted).map(Claim::hub).collect(Collectors.toSet());
  }
}
