package muster.proof.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.roster.Grants.Ended;
import org.junit.jupiter.api.Test;

/** Two branches of a roster change one unit's grants. */
class MergedGrantsTest {
  private static final List<String> KINDS = List.of("road", "bridge", "stock");

  @Test
  void aRightReachesAsFarAsTheBranchThatChangedItSays() {
    for (int seed = 0; seed < 5_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Grants before = changed(Grants.only(anyGrant(random)), random).now();
      ForkedGrants one = changed(before, random);
      ForkedGrants other = changed(before, random);

      Grants merged = one.merged(other, List::of);

      for (String kind : KINDS) {
        long was = reach(before, kind);
        long least = Math.min(reach(one.now(), kind), reach(other.now(), kind));
        long most = Math.max(reach(one.now(), kind), reach(other.now(), kind));
        // A right that is given anew covers the whole log.
        boolean widened =
            most == Long.MAX_VALUE
                && Stream.of(one, other).noneMatch(side -> withdraws(side, kind));
        long limit =
            Stream.of(one, other)
                .filter(
                    side -> withdraws(side, kind) || (reach(side.now(), kind) < was && !widened))
                .mapToLong(side -> reach(side.now(), kind))
                .min()
                .orElse(most);
        boolean oneLeftIt = Stream.of(one, other).anyMatch(side -> leaves(side, before, kind));
        assertThat(reach(merged, kind))
            .as("%s in seed %d", kind, seed)
            .isBetween(least >= was && oneLeftIt ? most : least, limit);
      }
    }
  }

  @Test
  void ofTwoCutOffsThatBringBackOneGrantTheLowerStands() {
    Grants before = Grants.only(grant(List.of("road")));
    ForkedGrants one =
        new ForkedGrants(
            List.of(before, before.with(List.of(new Ended(WriteGrant.UNLIMITED, cutOff(1))))));
    ForkedGrants other =
        new ForkedGrants(
            List.of(before, before.with(List.of(new Ended(WriteGrant.UNLIMITED, cutOff(2))))));

    assertThat(reach(one.merged(other, List::of), "stock")).isEqualTo(1);
    assertThat(reach(other.merged(one, List::of), "stock")).isEqualTo(1);
  }

  private static boolean withdraws(ForkedGrants side, String kind) {
    return !allows(side.now().present(), kind)
        && side.history().stream().anyMatch(step -> allows(step.present(), kind));
  }

  private static boolean leaves(ForkedGrants side, Grants before, String kind) {
    return side.history().stream()
        .allMatch(step ->
            allows(step.present(), kind) == allows(before.present(), kind)
                && endedOn(step, kind).equals(endedOn(before, kind)));
  }

  private static List<Ended> endedOn(Grants grants, String kind) {
    return grants.ended().stream().filter(one -> allows(one.grant(), kind)).toList();
  }

  /** How many first records may be of that kind. */
  private static long reach(Grants grants, String kind) {
    return allows(grants.present(), kind)
        ? Long.MAX_VALUE
        : endedOn(grants, kind).stream().mapToLong(one -> one.cutOff().size()).max().orElse(0);
  }

  private static boolean allows(WriteGrant grant, String kind) {
    return grant.allows(Op.ADD, kind, "key", false);
  }

  private static ForkedGrants changed(Grants start, SplittableRandom random) {
    List<Grants> history = new ArrayList<>(List.of(start));
    for (int steps = random.nextInt(3); steps > 0; steps--) {
      Grants grants = history.getLast();
      Entry cutOff = cutOff(random.nextInt(1, 9));
      List<Ended> moved =
          grants.ended().stream().map(one -> new Ended(one.grant(), cutOff)).toList();
      history.add(
          random.nextInt(3) > 0
              ? grants.replacedBy(anyGrant(random), List.of(cutOff))
              : Grants.only(grants.present()).with(moved));
    }
    return new ForkedGrants(history);
  }

  private static WriteGrant anyGrant(SplittableRandom random) {
    return grant(KINDS.stream().filter(_ -> random.nextBoolean()).toList());
  }

  private static WriteGrant grant(List<String> kinds) {
    List<KeyArea> areas = kinds.stream().map(kind -> new KeyArea(kind, "")).toList();
    return new WriteGrant(areas, List.of(), List.of(), WriteGrant.NO_QUOTA);
  }

  private static Entry cutOff(long size) {
    return new Entry(1L << 32, size, Hash.ZERO);
  }
}
