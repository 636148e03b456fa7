package muster.proof.roster;

import static org.assertj.core.api.Assertions.assertThat;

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
      Grants before = changed(Grants.only(anyGrant(random)), random);
      Grants one = changed(before, random);
      Grants other = changed(before, random);

      Grants merged = one.merged(other, before, List::of);

      for (String kind : KINDS) {
        long was = reach(before, kind);
        long least = Math.min(reach(one, kind), reach(other, kind));
        long most = Math.max(reach(one, kind), reach(other, kind));
        // A right that is given anew covers the whole log.
        boolean widened = was < most && most == Long.MAX_VALUE;
        boolean oneLeftIt = Stream.of(one, other).anyMatch(side -> leaves(side, before, kind));
        assertThat(reach(merged, kind))
            .as("%s in seed %d", kind, seed)
            .isBetween(
                least >= was && oneLeftIt ? most : least, least < was && !widened ? least : most);
      }
    }
  }

  @Test
  void ofTwoCutOffsThatBringBackOneGrantTheLowerStands() {
    Grants before = Grants.only(grant(List.of("road")));
    Grants one = before.with(List.of(new Ended(WriteGrant.UNLIMITED, cutOff(1))));
    Grants other = before.with(List.of(new Ended(WriteGrant.UNLIMITED, cutOff(2))));

    assertThat(reach(one.merged(other, before, List::of), "stock")).isEqualTo(1);
    assertThat(reach(other.merged(one, before, List::of), "stock")).isEqualTo(1);
  }

  private static boolean leaves(Grants side, Grants before, String kind) {
    return allows(side.present(), kind) == allows(before.present(), kind)
        && endedOn(side, kind).equals(endedOn(before, kind));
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

  private static Grants changed(Grants start, SplittableRandom random) {
    Grants grants = start;
    for (int steps = random.nextInt(3); steps > 0; steps--) {
      Entry cutOff = cutOff(random.nextInt(1, 9));
      List<Ended> moved =
          grants.ended().stream().map(one -> new Ended(one.grant(), cutOff)).toList();
      grants =
          random.nextInt(3) > 0
              ? grants.replacedBy(anyGrant(random), List.of(cutOff))
              : Grants.only(grants.present()).with(moved);
    }
    return grants;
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
