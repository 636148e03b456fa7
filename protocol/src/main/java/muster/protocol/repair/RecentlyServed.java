package muster.protocol.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.protocol.wire.Want;

/**
 * The ranges that this hub has lately given away in bulk. When every hub wants what only one holds,
 * serving them all would keep them in step, each waiting for its own copy through the one uplink.
 * So each record goes to a few, and the rest fetch it from those.
 */
final class RecentlyServed {
  private static final int COPIES = 3;

  /** Hubs that take records and pass nothing on hold the others up by this much at most. */
  private static final long MEMORY_MILLIS = 5_000;

  private static final int MAX_REMEMBERED = 8_192;

  private record Handout(int hub, long unit, long from, long to, long atMillis) {}

  private final Deque<Handout> oldestFirst = new ArrayDeque<>();
  private final Map<Long, Deque<Handout>> byUnit = new HashMap<>();

  /**
   * A want that may be for another branch is always answered, as positions say nothing of it. So is
   * one for a single record: that may be an audit, which takes a refusal for withholding.
   */
  static boolean counts(Want want) {
    return want.root() == null && want.haves().isEmpty() && want.size() - want.from() > 1;
  }

  /** The wants that are to be answered. */
  List<Want> grant(int hub, List<Want> wants, long nowMillis) {
    forgetUpTo(nowMillis - MEMORY_MILLIS);
    List<Want> granted = new ArrayList<>();
    for (Want want : wants) {
      if (!counts(want)) {
        granted.add(want);
      } else if (copiesElsewhere(hub, want) < COPIES) {
        granted.add(want);
        Handout handout = new Handout(hub, want.unit(), want.from(), want.size(), nowMillis);
        oldestFirst.add(handout);
        byUnit.computeIfAbsent(want.unit(), _ -> new ArrayDeque<>()).add(handout);
      }
    }
    return granted;
  }

  private long copiesElsewhere(int hub, Want want) {
    Deque<Handout> given = byUnit.get(want.unit());
    return given == null
        ? 0
        : given.stream()
            .filter(each -> each.hub() != hub)
            .filter(each -> each.from() <= want.from() && want.from() < each.to())
            .mapToInt(Handout::hub)
            .distinct()
            .count();
  }

  private void forgetUpTo(long millis) {
    while (oldestFirst.size() > MAX_REMEMBERED
        || (!oldestFirst.isEmpty() && oldestFirst.getFirst().atMillis() <= millis)) {
      byUnit.computeIfPresent(
          oldestFirst.removeFirst().unit(),
          (_, given) -> {
            given.removeFirst();
            return given.isEmpty() ? null : given;
          });
    }
  }
}
