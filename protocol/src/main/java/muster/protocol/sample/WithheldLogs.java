package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;

/**
 * Rebuilds what only withholders list, as fast as it grows. A hub that reaches withholders alone
 * passes its units' records to nobody else, and no hub that lists those is a witness for one that
 * lacks them. The other hubs share such logs out, and pull from each other. Whatever that misses is
 * left to {@link GapMonitor}.
 */
final class WithheldLogs {

  /** Either may be slow, or a liar itself. */
  private static final int HUBS_FOR_EACH_LOG = 2;

  private static final int MAX_REBUILDS = 8;

  /** A push of the same records may be this far behind the inventory. */
  private static final long GRACE_MILLIS = 100;

  private static final long RETRY_MILLIS = 5_000;

  private final Inquiry.Tools tools;
  private final SampleContext sampleContext;
  private final Set<Long> rebuilding = new HashSet<>();
  private final Map<Long, Long> failedAtMillis = new HashMap<>();
  private long rebuilt;

  WithheldLogs(Inquiry.Tools tools) {
    this.tools = tools;
    this.sampleContext = tools.sampleContext();
  }

  long rebuiltStripes() {
    return rebuilt;
  }

  void tick() {
    failedAtMillis.values().removeIf(at -> sampleContext.millis() - at >= RETRY_MILLIS);
    List<Integer> giving = new ArrayList<>(sampleContext.neighbours());
    List<Integer> withholders = giving.stream().filter(sampleContext::failsPulls).toList();
    giving.removeAll(withholders);
    // If pulls fail everywhere, the fault may well be this hub's link.
    if (giving.isEmpty() || !sampleContext.view().writable()) {
      return;
    }
    long place = giving.stream().filter(hub -> hub < sampleContext.self()).count();
    List<Target> own = new ArrayList<>();
    for (int hub : withholders) {
      own.addAll(shareOf(hub, place, giving.size() + 1));
    }
    Collections.shuffle(own, sampleContext.random());
    for (Target gap : own) {
      if (rebuilding.size() < MAX_REBUILDS
          && !failedAtMillis.containsKey(gap.unit())
          && sampleContext.isWithheld(gap.unit(), gap.position())
          && rebuilding.add(gap.unit())) {
        new Inquiry(tools, gap, Inquiry.Aim.RECORDS, this::ended).advance();
      }
    }
  }

  /** What a withholder lists and this hub lacks, in the logs that fall to that place among hubs. */
  private List<Target> shareOf(int withholder, long place, int hubs) {
    ReceivedInventory listed = sampleContext.inventory(withholder, GRACE_MILLIS);
    Holdings held = sampleContext.held();
    return listed == null
        ? List.of()
        : IntStream.range(0, held.count())
            .filter(log -> Math.floorMod(log - place, hubs) < HUBS_FOR_EACH_LOG)
            .filter(log -> listed.sizeAt(log) > held.sizeAt(log))
            .mapToObj(log ->
                new Target(
                    held.unitAt(log), held.sizeAt(log), listed.sizeAt(log), true, false, null))
            .toList();
  }

  private void ended(StripeFinding finding) {
    rebuilding.remove(finding.unit());
    if (finding.rebuilt()) {
      rebuilt++;
    } else {
      failedAtMillis.put(finding.unit(), sampleContext.millis());
    }
  }
}
