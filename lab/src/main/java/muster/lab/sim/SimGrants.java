package muster.lab.sim;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;

/** Has the authority limit units at random. They write on regardless, as thieves would. */
final class SimGrants {
  private static final List<KeyArea> AREAS =
      List.of(
          new KeyArea("road", ""),
          new KeyArea("supply", "k0"),
          new KeyArea("supply", "k1"),
          new KeyArea("casualty", ""));

  private SimGrants() {}

  /** The cut-off is at any record of any branch, saved or not. */
  static void changeAny(SimWorld world) {
    long unit = world.anyUnit().id;
    RandomGenerator random = world.random;
    List<RecordId> own = world.truth.ids().stream().filter(id -> id.unit() == unit).toList();
    List<Entry> cutOffs =
        own.stream()
            .skip(random.nextInt(own.size() + 1))
            .limit(1)
            .map(id -> new Entry(unit, id.position() + 1, id.root()))
            .toList();
    WriteGrant next =
        new WriteGrant(
            areas(random),
            areas(random),
            areas(random),
            random.nextInt(3) == 0 ? random.nextInt(10_000) : WriteGrant.NO_QUOTA);
    Grants before =
        Objects.requireNonNullElse(world.authority.roster().grants(unit), Grants.UNLIMITED);
    boolean _ =
        world.authority.change(
            new RosterChange.SetGrants(List.of(unit), before.replacedBy(next, cutOffs)));
  }

  private static List<KeyArea> areas(RandomGenerator random) {
    return AREAS.stream().filter(_ -> random.nextBoolean()).toList();
  }
}
