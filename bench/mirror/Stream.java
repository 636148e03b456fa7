import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import muster.client.unit.Unit;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * Helps {@code bench/mirror/run}: {@code CLUSTERDIR RATE SECONDS}.
 *
 * <p>Thirty units write a district's 1,000 stock and road keys, a sixtieth of the stream. Thirty
 * others write the rest. It first gives the district 16,000 records, and then prints a line.
 */
public class Stream {
  static final Random RANDOM = new Random();

  public static void main(String[] arguments) throws Exception {
    List<Unit> units = new ArrayList<>();
    for (int unit = 0; unit < 60; unit++) {
      units.add(Unit.open(Path.of(arguments[0], "units", "u" + unit)));
    }
    for (int i = 0; i < 16_000; i++) {
      units.get(RANDOM.nextInt(30)).submit(report("a/", i < 1_000 ? i : skewed(1_000)));
    }
    for (Unit unit : units) {
      unit.flush(java.time.Duration.ofMinutes(2));
    }
    System.out.println("filled");
    double rate = Double.parseDouble(arguments[1]);
    long startNanos = System.nanoTime();
    for (long i = 0; i < rate * Integer.parseInt(arguments[2]); i++) {
      LockSupport.parkNanos(startNanos + (long) (i * 1e9 / rate) - System.nanoTime());
      boolean local = RANDOM.nextInt(60) == 0;
      units
          .get(RANDOM.nextInt(30) + (local ? 0 : 30))
          .submit(local ? report("a/", skewed(1_000)) : report("b/", skewed(59_000)));
    }
    System.exit(0);
  }

  static int skewed(int keys) {
    return (int) (keys * Math.pow(RANDOM.nextDouble(), 2));
  }

  static FieldRecord report(String district, int key) {
    boolean road = key % 7 < 2;
    String value =
        road
            ? "{\"state\":\"%s\",\"km\":%d}".formatted(RANDOM.nextBoolean() ? "open" : "closed", RANDOM.nextInt(100))
            : Integer.toString(RANDOM.nextInt(-40, 100));
    byte[] blob = new byte[RANDOM.nextInt(250, 1_000)];
    RANDOM.nextBytes(blob);
    return FieldRecord.of(
        road ? "road" : "supply", district + "k" + key, road ? Op.SET : Op.ADD,
        System.currentTimeMillis(), "", List.of(), value.getBytes(), blob);
  }
}
