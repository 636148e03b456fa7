import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.client.read.HubClient;
import muster.client.unit.Unit;

/**
 * Fills a running cluster of 900 units with reports and decisions, for {@code muster audit}. A few
 * roads and depots are far busier than the rest, and one decision in twenty is an override.
 *
 * <p>{@code java -cp BUILD/lib/muster.jar Week.java CLUSTERDIR RECORDS DECISIONS}
 */
public class Week {
  static final int UNITS = 900;
  static final int DESKS = 10;
  static final int ROADS = 300;
  static final Duration WAIT = Duration.ofSeconds(60);

  public static void main(String[] arguments) throws Exception {
    Path cluster = Path.of(arguments[0]);
    int records = Integer.parseInt(arguments[1]);
    int decisions = Integer.parseInt(arguments[2]);
    inParallel(UNITS, unit -> report(cluster, unit, records / UNITS));
    inParallel(DESKS, desk -> dispatch(cluster, desk, decisions / DESKS));
  }

  interface Work {
    void of(int index) throws Exception;
  }

  static void inParallel(int count, Work work) {
    IntStream.range(0, count)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                DESKS,
                index -> {
                  try {
                    work.of(index);
                    return index;
                  } catch (Exception e) {
                    throw new IllegalStateException(e);
                  }
                }))
        .forEach(_ -> {});
  }

  static void report(Path cluster, int index, int records) throws Exception {
    Random random = new Random(index);
    try (Unit unit = Unit.open(cluster.resolve("units/u" + index))) {
      var lines = IntStream.range(0, records).mapToObj(_ -> line(index, random));
      unit.append(null, lines.map(line -> RecordJson.parse(line.replace('\'', '"'))).iterator(), null);
      unit.flush(WAIT);
    }
  }

  /** Each unit watches one road, and now and then delivers to a depot. The rest are positions. */
  static String line(int unit, Random random) {
    int sort = random.nextInt(100);
    if (sort < 2) {
      String state = unit % ROADS % 10 == 9 ? "closed" : "open";
      return "{'kind':'road','key':'R%d','op':'set','value':{'state':'%s'}}".formatted(unit % ROADS, state);
    }
    if (sort < 4) {
      return "{'kind':'supply','key':'d%d/water','op':'add','value':100}".formatted(skewed(unit % 30 + 1, random) + 30 * (unit % 2));
    }
    return "{'kind':'position','key':'u%d','op':'set','value':{'lat':%f,'lon':%f,'track':'%s'}}"
        .formatted(unit, 28 + random.nextDouble(), 84 + random.nextDouble(), Long.toHexString(random.nextLong()).repeat(20));
  }

  static void dispatch(Path cluster, int desk, int decisions) throws Exception {
    Random random = new Random(-desk);
    Path folder = cluster.resolve("units/u" + desk);
    HubClient hub = HubClient.open(cluster.resolve("hubs/h" + desk % 5));
    try (Unit unit = Unit.open(folder)) {
      Dispatcher dispatcher = new Dispatcher(folder, unit);
      for (int i = 0; i < decisions; i++) {
        boolean overrides = i % 20 == 19;
        String road = "road:R" + skewed(ROADS, random) + ":state=open";
        List<String> take = List.of("supply:d" + skewed(20, random) + "/water=10");
        Terms terms = Terms.parse("TRUCK-" + desk + "-" + i, List.of(road), List.of(), take, overrides ? "no time" : null);
        // With no wait the read is provisional, as it is in a cut.
        dispatcher.decide(terms, () -> hub, overrides ? Duration.ZERO : WAIT);
        unit.flush(WAIT);
      }
    }
  }

  static int skewed(int choices, Random random) {
    return (int) (choices * Math.pow(random.nextDouble(), 3));
  }
}
