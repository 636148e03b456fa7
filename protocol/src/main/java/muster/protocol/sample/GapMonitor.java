package muster.protocol.sample;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import muster.proof.log.Entry;
import muster.protocol.sample.StripeFinding.Verdict;
import muster.protocol.stripe.Certificate;
import muster.protocol.wire.SampleMessage.Certified;
import org.jspecify.annotations.Nullable;

/**
 * Watches what this hub lacks. Now and then it samples some of it, to tell whether it still exists.
 * What pulls cannot bring, because every full copy is damaged or withheld, it rebuilds.
 */
final class GapMonitor {
  private static final long CHECK_MILLIS = 10_000;
  private static final long MIN_RETRY_MILLIS = 5_000;
  private static final long MAX_RETRY_MILLIS = 60_000;

  /** With no pull succeeding for this long, the hubs that list a gap are not going to fill it. */
  private static final long STALL_MILLIS = 5_000;

  /** The same while answers crawl in. Cells would only take the thin link from them. */
  private static final long CRAWLING_STALL_MILLIS = 1_800_000;

  /** Spreads the hubs out, so that one rebuilds and the others pull from it. */
  private static final long JITTER_MILLIS = 4_000;

  /** A hub that has just started has no links yet, and would find everything unavailable. */
  private static final long LINKING_MILLIS = 2_000;

  private static final int MAX_REBUILDS = 2;
  private static final int MAX_FINDINGS = 16;

  /** A gap's first record. */
  private record Place(long unit, long position, @Nullable Entry branch) {
    static Place of(Target gap) {
      return new Place(gap.unit(), gap.position(), gap.branch());
    }
  }

  /** When a gap was first seen, and the earliest time at which to rebuild it. */
  private record Watch(long sinceMillis, long dueMillis) {}

  private final Inquiry.Tools tools;
  private final SampleContext sampleContext;
  private final ColumnStore columnStore;
  private final SequencedMap<Long, StripeFinding> findings = new LinkedHashMap<>();
  private Map<Place, Watch> watched = Map.of();
  private long awakeAtMillis;

  /** The most that it has had since it last had none. */
  private int neighbours;

  private long checkAtMillis;
  private long tellAtMillis;
  private boolean checking;
  private int rebuilding;
  private long rebuilt;
  private long pulledRecords;
  private long pulledAtMillis;

  GapMonitor(Inquiry.Tools tools, ColumnStore columnStore) {
    this.columnStore = columnStore;
    this.tellAtMillis = tools.sampleContext().millis();
    this.tools = tools;
    this.sampleContext = tools.sampleContext();
    this.awakeAtMillis = sampleContext.millis() + LINKING_MILLIS;
    this.checkAtMillis = sampleContext.millis();
    this.pulledAtMillis = sampleContext.millis();
  }

  /** The latest verdicts on logs that still have a gap, oldest first. */
  List<StripeFinding> findings() {
    return List.copyOf(findings.values());
  }

  long rebuiltStripes() {
    return rebuilt;
  }

  void tick(List<Target> gaps) {
    long now = sampleContext.millis();
    // A new neighbour's inventory and answers are yet to come.
    if (sampleContext.neighbours().size() > neighbours) {
      awakeAtMillis = now + LINKING_MILLIS;
    }
    neighbours =
        sampleContext.neighbours().isEmpty()
            ? 0
            : Math.max(neighbours, sampleContext.neighbours().size());
    if (now < awakeAtMillis) {
      return;
    }
    if (sampleContext.view().sync().pulledRecords() != pulledRecords) {
      pulledRecords = sampleContext.view().sync().pulledRecords();
      pulledAtMillis = now;
    }
    Map<Place, Watch> next = new HashMap<>();
    for (Target gap : gaps) {
      Watch watch = watched.get(Place.of(gap));
      if (watch == null) {
        watch = new Watch(now, now + sampleContext.random().nextLong(JITTER_MILLIS));
      }
      if (rebuilding < MAX_REBUILDS && now >= watch.dueMillis() && isStuck(gap, watch)) {
        long restMillis = Math.clamp(now - watch.sinceMillis(), MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
        watch = new Watch(watch.sinceMillis(), now + restMillis);
        rebuild(gap);
      }
      next.put(Place.of(gap), watch);
    }
    watched = next;
    findings.values().removeIf(old -> gaps.stream().noneMatch(gap -> bearsOn(old, gap)));
    check(gaps);
  }

  /** Good news stands for its log while that is behind; bad news only while it is still true. */
  private boolean bearsOn(StripeFinding finding, Target gap) {
    return gap.unit() == finding.unit()
        && (finding.verdict() == Verdict.AVAILABLE
            || gap.isAnsweredBy(finding, sampleContext.held()));
  }

  private boolean isStuck(Target gap, Watch watch) {
    long stalledMillis = sampleContext.millis() - Math.max(watch.sinceMillis(), pulledAtMillis);
    return sampleContext.view().writable()
        && (stalledMillis >= (isCrawling() ? CRAWLING_STALL_MILLIS : STALL_MILLIS)
            || sampleContext.neighbours().stream().allMatch(hub -> isKnownToLack(hub, gap)));
  }

  /** A neighbour whose inventory has yet to come may well have the records. */
  private boolean isKnownToLack(int hub, Target gap) {
    return sampleContext.isSuspect(hub)
        || (sampleContext.inventory(hub, 0) != null
            && !sampleContext.lists(hub, gap.unit(), gap.position()));
  }

  private boolean isCrawling() {
    return sampleContext.view().sync().crawling();
  }

  private void rebuild(Target gap) {
    rebuilding++;
    new Inquiry(tools, gap, Inquiry.Aim.VERDICT_AND_RECORDS, finding -> rebuildEnded(gap, finding))
        .advance();
  }

  private void rebuildEnded(Target gap, StripeFinding finding) {
    rebuilding--;
    if (finding.rebuilt()) {
      rebuilt++;
      tools.host().log("rebuilt " + describe(finding) + " from columns");
      note(gap, finding);
    } else if (gap.certain()) {
      note(gap, finding);
    }
  }

  /** A verdict on one gap does not displace a worse one on another of the same log. */
  private void note(Target gap, StripeFinding finding) {
    StripeFinding old = findings.get(finding.unit());
    if (old != null
        && old.verdict().compareTo(finding.verdict()) > 0
        && !gap.isAnsweredBy(old, sampleContext.held())) {
      return;
    }
    findings.putLast(finding.unit(), finding);
    if (findings.size() > MAX_FINDINGS) {
      findings.pollFirstEntry();
    }
    if (finding.verdict() == Verdict.UNAVAILABLE) {
      if (old == null || old.verdict() != Verdict.UNAVAILABLE) {
        tools.host().log("cannot rebuild " + describe(finding) + " from the hubs in reach");
      }
      tellOf(finding);
    }
  }

  /** Hubs with no column of a lost stripe may not know that it ever existed. */
  private void tellOf(StripeFinding lost) {
    Certificate own =
        columnStore.covering(lost.unit(), lost.from(), lost.branch(), sampleContext.held());
    if (own != null && sampleContext.millis() >= tellAtMillis) {
      tellAtMillis = sampleContext.millis() + MAX_RETRY_MILLIS;
      sampleContext.neighbours().forEach(hub -> tools.calls().send(hub, new Certified(own)));
    }
  }

  private static String describe(StripeFinding finding) {
    return String.format(
        Locale.ROOT,
        "records %d to %d of log %x",
        finding.from(),
        finding.to() - 1,
        finding.unit());
  }

  private void check(List<Target> gaps) {
    List<Target> certain = gaps.stream().filter(Target::certain).toList();
    long dueMillis = checkAtMillis + (isCrawling() ? CRAWLING_STALL_MILLIS : 0);
    if (checking || certain.isEmpty() || sampleContext.millis() < dueMillis) {
      return;
    }
    checking = true;
    Target gap = certain.get(sampleContext.random().nextInt(certain.size()));
    new Inquiry(
            tools,
            gap,
            Inquiry.Aim.VERDICT,
            finding -> {
              checking = false;
              checkAtMillis = sampleContext.millis() + CHECK_MILLIS;
              note(gap, finding);
            })
        .advance();
  }
}
