package muster.hub.index;

import java.util.List;
import java.util.Random;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;

/** Grants over the kinds, keys and sheets of {@link RandomLogs}, with cut-offs on any branch. */
final class RandomGrants {
  private RandomGrants() {}

  /** {@code branches} are those of one unit. */
  static RosterChange over(List<RandomLogs.Log> branches, Random random) {
    Grants grants =
        Grants.only(random.nextBoolean() ? WriteGrant.UNLIMITED : grant(branches, random));
    do {
      RandomLogs.Log branch = branches.get(random.nextInt(branches.size()));
      Entry cutOff = branch.first(random.nextInt(branch.size() + 1)).entry();
      grants = grants.replacedBy(grant(branches, random), List.of(cutOff));
    } while (random.nextInt(3) == 0);
    return new RosterChange.SetGrants(List.of(branches.getFirst().unit()), grants);
  }

  private static WriteGrant grant(List<RandomLogs.Log> branches, Random random) {
    List<FieldRecord> records = branches.get(random.nextInt(branches.size())).records();
    long exact =
        records.stream()
            .limit(random.nextInt(records.size() + 1))
            .mapToLong(WriteGrant::bytesOf)
            .sum();
    return new WriteGrant(
        areas(records, random),
        areas(records, random),
        areas(records, random),
        random.nextInt(4) == 0 ? Math.max(0, exact - random.nextInt(2)) : WriteGrant.NO_QUOTA);
  }

  private static List<KeyArea> areas(List<FieldRecord> records, Random random) {
    return random
        .ints(random.nextInt(3), 0, records.size())
        .mapToObj(records::get)
        .map(one -> new KeyArea(one.kind(), random.nextBoolean() ? "" : one.key()))
        .toList();
  }
}
