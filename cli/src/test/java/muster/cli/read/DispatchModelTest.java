package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded days of three units at real hubs. Each verdict must be the one that a plain account of the
 * truth gives, as far as it is saved or in the dispatcher's own outbox.
 */
class DispatchModelTest {
  private static final int UNITS = 3;
  private static final int STEPS = 30;

  /** What one unit has written and no hub has yet. */
  private static final class Queued {
    long water;
    boolean hasDelivery;

    /** Whether a delivery waited here while the water was counted. */
    boolean missedCount;

    String road;
  }

  @TempDir Path temp;
  private RunningCluster cluster;
  private SplittableRandom random;
  private final List<Queued> queued = Stream.generate(Queued::new).limit(UNITS).toList();
  private final Map<Integer, String> roadByUnit = new HashMap<>();
  private final Map<Integer, String> lastTakeByUnit = new HashMap<>();
  private final Map<Integer, Path> folders = new HashMap<>();
  private final Map<Integer, Path> backups = new HashMap<>();
  private long water;
  private boolean countInDoubt;
  private int serial;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyVerdictIsThatOfTheTruth(long seed) throws IOException {
    random = new SplittableRandom(seed);
    try (RunningCluster running = new RunningCluster(temp)) {
      cluster = running;
      cluster.hub(2).close();
      for (int unit = 0; unit < UNITS; unit++) {
        folders.put(unit, cluster.folder.unit(unit));
        backups.put(unit, copy(cluster.folder.unit(unit)));
      }
      for (int step = 0; step < STEPS; step++) {
        int unit = random.nextInt(UNITS);
        switch (random.nextInt(10)) {
          case 0, 1 -> report(unit);
          case 2, 3 -> deliver(unit);
          case 4, 5 -> take(unit);
          case 6 -> askRoad(unit);
          case 7 -> resolveRoad(unit);
          case 8 -> restoreAndRetry(unit);
          default -> importTwice(unit);
        }
      }
      deliver(0);
      folders.keySet().forEach(this::flush);
      Ran read = muster("query", hub(), "--kind=supply", "--fresh=60s", "--json").exitedWith(0);
      assertThat(read.json().at("/results/0/value").asLong()).isEqualTo(water);
    }
  }

  private void report(int unit) throws IOException {
    queued.get(unit).road = random.nextInt(3) == 0 ? "closed" : "open";
    queue(unit, "{'kind':'road','key':'R','op':'set','value':'" + queued.get(unit).road + "'}");
  }

  private void deliver(int unit) throws IOException {
    int amount = random.nextInt(-40, 100);
    queued.get(unit).water += amount;
    queued.get(unit).hasDelivery = true;
    queue(unit, "{'kind':'supply','key':'water','op':'add','value':" + amount + "}");
  }

  private void take(int unit) {
    long known = water + queued.get(unit).water;
    long amount = Math.max(1, known + random.nextInt(-30, 10));
    String ref = "T" + serial++;
    if (countInDoubt || queued.get(unit).missedCount) {
      assertThat(decide(unit, ref, "--take=supply:water=" + amount).exitedWith(1).out())
          .contains("came in after a count");
      resolveWater(unit);
    }
    decide(unit, ref, "--take=supply:water=" + amount).exitedWith(amount <= known ? 0 : 1);
    if (amount <= known) {
      water -= amount;
      lastTakeByUnit.put(unit, ref);
    }
  }

  private void askRoad(int unit) {
    Ran decided = decide(unit, "R" + serial++, "--require=road:R:=open");
    decided.exitedWith(Set.copyOf(roadByUnit.values()).equals(Set.of("open")) ? 0 : 1);
  }

  private void resolveRoad(int unit) {
    Ran resolved = resolve(unit, "road", "R", "\"open\"");
    resolved.exitedWith(roadByUnit.isEmpty() ? 2 : 0);
    if (roadByUnit.isEmpty()) {
      flush(unit);
    } else {
      roadByUnit.clear();
      roadByUnit.put(unit, "open");
    }
    askRoad(random.nextInt(UNITS));
  }

  private void restoreAndRetry(int unit) throws IOException {
    flush(unit);
    folders.put(unit, copy(backups.get(unit)));
    flush(unit);
    if (lastTakeByUnit.containsKey(unit)) {
      decide(unit, lastTakeByUnit.get(unit), "--take=supply:water=1").exitedWith(2);
    }
  }

  /** Two units import one sheet, and it is put right by an undo or by a resolution. */
  private void importTwice(int unit) throws IOException {
    int other = (unit + 1) % UNITS;
    int amount = 100 + serial++;
    Path sheet =
        Files.writeString(temp.resolve(amount + ".csv"), "item,amount\nwater," + amount + "\n");
    List<Object> flags =
        List.of(
            sheet,
            "--kind=supply",
            "--key=item",
            "--op=add",
            "--value=amount",
            "--hub",
            hub(),
            "--wait=60s");
    for (int each : List.of(unit, other)) {
      RunningCluster.accepting(
              Stream.concat(Stream.of("import", cluster.folder.unit(each)), flags.stream())
                  .toArray())
          .exitedWith(0);
    }
    water += amount;
    decide(unit, "D" + serial++, "--take=supply:water=" + Math.max(1, water + 1)).exitedWith(1);
    if (random.nextBoolean()) {
      run(other, "import", Stream.concat(flags.stream(), Stream.of("--undo")).toList())
          .exitedWith(0);
    } else {
      resolveWater(unit);
    }
  }

  /** No hub can tell whether its number includes what other units have queued. */
  private void resolveWater(int unit) {
    resolve(unit, "supply", "water", Long.toString(water)).exitedWith(0);
    countInDoubt = false;
    queued.forEach(other -> other.missedCount = other.hasDelivery);
  }

  /** Its only hub is down, so the record stays in the outbox. */
  private void queue(int unit, String line) throws IOException {
    Path file = Files.writeString(temp.resolve("line"), line.replace('\'', '"'));
    muster("append", folders.get(unit), file, "--via=h2", "--wait=0").exitedWith(3);
  }

  private void flush(int unit) {
    run(unit, "flush", List.of("--wait=60s")).exitedWith(0);
  }

  private Ran decide(int unit, String ref, String term) {
    return run(
        unit, "decide", List.of("--hub", hub(), "--ref", ref, term, "--fresh=60s", "--wait=60s"));
  }

  private Ran resolve(int unit, String kind, String key, String value) {
    return run(
        unit,
        "resolve",
        List.of(
            "--hub",
            hub(),
            "--kind",
            kind,
            "--key",
            key,
            "--value=" + value,
            "--fresh=60s",
            "--wait=60s"));
  }

  /** A command that reaches the hubs, and so sends the unit's outbox. */
  private Ran run(int unit, String command, List<Object> options) {
    Queued sent = queued.get(unit);
    water += sent.water;
    sent.water = 0;
    countInDoubt |= sent.missedCount;
    sent.hasDelivery = false;
    sent.missedCount = false;
    if (sent.road != null) {
      roadByUnit.put(unit, sent.road);
      sent.road = null;
    }
    return muster(Stream.concat(Stream.of(command, folders.get(unit)), options.stream()).toArray());
  }

  private Path hub() {
    return cluster.folder.hub(0);
  }

  private Path copy(Path unit) throws IOException {
    return Backups.copy(unit, temp.resolve("copy" + serial++));
  }
}
