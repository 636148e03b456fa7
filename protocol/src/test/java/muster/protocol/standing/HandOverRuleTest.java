package muster.protocol.standing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.NewHub;
import org.junit.jupiter.api.Test;

/** Sequences of changes that {@link HandOverModel} lacks. The hub holds all that it hears of. */
class HandOverRuleTest implements HandOverRule.Inventories {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, Standing> heard = new HashMap<>();

  @Test
  void aNewHubTakesOverFromFewerOldOnesThanMayNowLie() {
    Roster roster =
        genesis(1, 0)
            .apply(new ChangeHubs(hubs(1, 2), List.of(0), 0, 0, false).toRecord(1))
            .apply(new ChangeHubs(hubs(2, 5), List.of(), 1, 1, false).toRecord(2));
    hear(roster, 1, 0, false);
    assertThat(new HandOverRule(roster, this).advance(0)).isZero();
    hear(roster, 1, 1, false);
    assertThat(new HandOverRule(roster, this).advance(0)).isEqualTo(2);
  }

  @Test
  void aLossIsExcusedPastALaterChangeOnlyOnceItsHubsAreHeardToo() {
    Roster roster =
        genesis(3, 1)
            .apply(new ChangeHubs(List.of(), List.of(), 1, 0, true).toRecord(1))
            .apply(new ChangeHubs(hubs(3, 4), List.of(), 1, 0, false).toRecord(2));
    hear(roster, 0, 0, false);
    hear(roster, 2, 0, true);
    assertThat(new HandOverRule(roster, this).excusesLoss(1)).isFalse();
    hear(roster, 3, 0, false);
    assertThat(new HandOverRule(roster, this).excusesLoss(1)).isTrue();
    hear(roster, 0, 1, false);
    assertThat(new HandOverRule(roster, this).excusesLoss(1)).isFalse();
  }

  @Override
  public boolean signed(BiPredicate<Integer, Standing> admitted, int needed) {
    return heard.entrySet().stream()
            .filter(one -> admitted.test(one.getKey(), one.getValue()))
            .count()
        >= needed;
  }

  @Override
  public boolean covered(BiPredicate<Integer, Standing> admitted, int needed) {
    return signed(admitted, needed);
  }

  @Override
  public boolean awaits(Entry entry) {
    return false;
  }

  private void hear(Roster roster, int hub, int settledEpoch, boolean lost) {
    heard.put(hub, new Standing(roster.entry(), settledEpoch, lost, List.of(), List.of()));
  }

  private Roster genesis(int count, int crashes) {
    return Roster.of(
        List.of(
            new RosterChange.Genesis(key(), Hash.ZERO, 1, hubs(0, count), crashes, 0).toRecord(0)));
  }

  private List<NewHub> hubs(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(id -> new NewHub("h" + id, "", key(), "sim", 1))
        .toList();
  }

  private VerifyingKey key() {
    return SigningKey.generate(random).verifyingKey();
  }
}
