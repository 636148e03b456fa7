package muster.lab.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import muster.lab.history.Read;
import muster.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** The reads of a scenario that fall to one machine's hubs. */
public final class ReadPlan {
  /**
   * One read.
   *
   * @param otherHub for a compare: a second hub on this machine, or the same if there is no other
   * @param ageMillis for a compare: how long before it is due its frontier is proved
   */
  public record Planned(
      Read.Purpose purpose,
      int hub,
      Read.Subject subject,
      long dueMillis,
      int otherHub,
      long ageMillis) {

    public long startMillis() {
      return Math.max(0, dueMillis - ageMillis);
    }
  }

  private final Scenario scenario;
  private final Workload workload;
  private final List<Integer> localHubs;

  private ReadPlan(Scenario scenario, Workload workload, List<Integer> localHubs) {
    this.scenario = scenario;
    this.workload = workload;
    this.localHubs = localHubs;
  }

  /** In the order in which they start. When and where each falls does not depend on the machine. */
  public static List<Planned> of(Scenario scenario, Workload workload, List<Integer> localHubs) {
    ReadPlan plan = new ReadPlan(scenario, workload, localHubs);
    List<Planned> reads = new ArrayList<>();
    for (int stream = 0; stream < scenario.reads().size(); stream++) {
      plan.addStream(stream, reads);
    }
    reads.sort(Comparator.comparingLong(Planned::startMillis));
    return reads;
  }

  private void addStream(int index, List<Planned> reads) {
    Scenario.Read stream = scenario.reads().get(index);
    SplittableRandom random = Draws.READS.stream(scenario.seed(), index, 0);
    for (double at = Draws.gapMillis(random, stream.perSecond());
        at < scenario.durationMillis() && !stream.hubs().isEmpty();
        at += Draws.gapMillis(random, stream.perSecond())) {
      int hub = pick(stream.hubs(), random);
      SplittableRandom own = random.split();
      Planned read = localHubs.contains(hub) ? plan(stream, hub, (long) at, own) : null;
      if (read != null) {
        reads.add(read);
      }
    }
  }

  private @Nullable Planned plan(Scenario.Read stream, int hub, long at, SplittableRandom random) {
    return switch (stream.type()) {
      case COVER -> cover(hub, at, random);
      case QUERY -> single(Read.Purpose.QUERY, hub, key(requireNonNull(stream.kind()), random), at);
      case AUTHOR -> {
        int unit = workload.drawUnit(random);
        yield scenario.isDispatcher(unit)
            ? null
            : single(Read.Purpose.AUTHOR, hub, new Read.Log(unit, 0), at);
      }
      case SAMPLE -> single(Read.Purpose.SAMPLE, hub, new Read.Nothing(), at);
      case COMPARE -> {
        Read.Key key =
            key(stream.kind() == null ? pick(scenario.kinds(), random) : stream.kind(), random);
        List<Integer> others =
            stream.hubs().stream().filter(each -> each != hub && localHubs.contains(each)).toList();
        int other = others.isEmpty() ? hub : pick(others, random);
        yield new Planned(Read.Purpose.COMPARE, hub, key, at, other, stream.ageMillis());
      }
    };
  }

  /** Takes the next record due from any unit, so that each record is as likely as any other. */
  private @Nullable Planned cover(int hub, long at, SplittableRandom random) {
    List<Read.Covering> soonest = new ArrayList<>();
    long soonestMillis = Long.MAX_VALUE;
    for (int unit = 0; unit < scenario.units(); unit++) {
      for (int serial = workload.firstDueFrom(unit, at);
          serial < workload.planned(unit) && workload.dueMillis(unit, serial) <= soonestMillis;
          serial++) {
        if (workload.dueMillis(unit, serial) < soonestMillis) {
          soonestMillis = workload.dueMillis(unit, serial);
          soonest.clear();
        }
        soonest.add(new Read.Covering(unit, serial));
      }
    }
    return soonest.isEmpty()
        ? null
        : single(Read.Purpose.COVER, hub, pick(soonest, random), soonestMillis);
  }

  private static Planned single(Read.Purpose purpose, int hub, Read.Subject subject, long at) {
    return new Planned(purpose, hub, subject, at, hub, 0);
  }

  private Read.Key key(Scenario.Kind kind, SplittableRandom random) {
    return new Read.Key(kind.name(), workload.drawKey(kind, random));
  }

  private static <T> T pick(List<T> items, SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }
}
