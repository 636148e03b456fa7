import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.read.ApiAccess;
import muster.client.unit.Unit;
import muster.hub.api.Grant;
import muster.hub.api.Kinds;
import muster.hub.api.Role;
import muster.hub.api.Tokens;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * What 1,000 followers of a quiet kind wait, and what they cost the writes. Three hubs of four cores
 * take 20,000 records of 600 bytes a second, and one road report a second, first with no followers
 * and then with all of them at one hub.
 *
 * <p>{@code java -cp BUILD/lib/muster.jar Followers.java BUILD/bin/muster UNITS TOKENS SECONDS}
 */
public class Followers {
  static final int FOLLOWERS = 1_000;
  static final int RATE = 20_000;
  static final int BATCH_MILLIS = 200;
  static final Pattern SENT = Pattern.compile("\"sent\":(\\d+)");

  static final Queue<Long> saveNanos = new ConcurrentLinkedQueue<>();
  static final Queue<Long> reportNanos = new ConcurrentLinkedQueue<>();

  public static void main(String[] arguments) throws Exception {
    int units = Integer.parseInt(arguments[1]);
    int tokens = Integer.parseInt(arguments[2]);
    int seconds = Integer.parseInt(arguments[3]);
    Path site = Files.createTempDirectory("followers").resolve("site");
    String port = "--base-port=" + ThreadLocalRandom.current().nextInt(12_000, 14_000);
    String[] init = {arguments[0], "init", "" + site, "--hubs=3", "--crashes=1", "--liars=0", port, "--units=" + (units + 1)};
    new ProcessBuilder(init).start().waitFor();
    List<Process> hubs = new ArrayList<>();
    try {
      for (int hub = 0; hub < 3; hub++) {
        var builder = new ProcessBuilder(arguments[0], "hub", site + "/hubs/h" + hub);
        builder.environment().merge("MUSTER_JAVA_OPTIONS", " -XX:ActiveProcessorCount=4", String::concat);
        hubs.add(builder.redirectError(site.resolve("h" + hub + ".log").toFile()).start());
        hubs.getLast().inputReader().readLine();
      }
      for (int index = 0; index < units; index++) {
        Unit unit = Unit.open(site.resolve("units/u" + index));
        Thread.ofVirtual().start(() -> write(unit, (double) RATE / units));
      }
      Unit reporter = Unit.open(site.resolve("units/u" + units));
      measure(null, reporter, hubs.getFirst(), 20);
      measure("alone", reporter, hubs.getFirst(), seconds);
      follow(site.resolve("hubs/h0"), tokens);
      measure(null, reporter, hubs.getFirst(), 10);
      measure("followed", reporter, hubs.getFirst(), seconds);
    } catch (Exception e) {
      e.printStackTrace();
    } finally {
      hubs.forEach(hub -> hub.destroyForcibly().onExit().join());
      try (var files = Files.walk(site.getParent())) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
      Runtime.getRuntime().halt(0);
    }
  }

  static void measure(String phase, Unit reporter, Process hub, int seconds) throws Exception {
    saveNanos.clear();
    reportNanos.clear();
    Duration cpu = hub.info().totalCpuDuration().orElseThrow();
    for (int second = 0; second < seconds; second++) {
      reporter.append(record("road", "R12", Op.SET, "{\"sent\":" + System.nanoTime() + "}", 0));
      Thread.sleep(1_013);
    }
    Thread.sleep(2_000);
    cpu = hub.info().totalCpuDuration().orElseThrow().minus(cpu);
    if (phase != null) {
      System.out.printf(
          "%s: hub %.2f cores; %d saves, ms %s; %d of %d reports, ms %s%n",
          phase, cpu.toMillis() / (1013.0 * seconds + 2_000), saveNanos.size(), spread(saveNanos),
          reportNanos.size(), phase.equals("alone") ? 0 : FOLLOWERS * seconds, spread(reportNanos));
    }
  }

  /** A batch is timed from when it was due, so a stall counts against those that it delays. */
  static void write(Unit unit, double rate) {
    var random = ThreadLocalRandom.current();
    long stepNanos = TimeUnit.MILLISECONDS.toNanos(BATCH_MILLIS);
    double owed = 0;
    try {
      for (long due = System.nanoTime() + random.nextLong(stepNanos); ; due += stepNanos) {
        TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
        List<FieldRecord> batch = new ArrayList<>();
        for (owed += rate * BATCH_MILLIS / 1000; owed >= 1; owed--) {
          batch.add(record("supply", "depot-" + random.nextInt(500) + "/water", Op.ADD, "1", 550));
        }
        unit.append(batch);
        unit.flush(Duration.ofSeconds(30));
        saveNanos.add(System.nanoTime() - due);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static void follow(Path hub, int tokens) throws Exception {
    URI url = URI.create(ApiAccess.read(hub).url());
    List<String> secrets = new ArrayList<>();
    for (int token = 0; token < tokens; token++) {
      secrets.add(new Tokens(hub).add(new Grant("t" + token, Role.READ, Kinds.ALL, null)));
    }
    CountDownLatch begun = new CountDownLatch(FOLLOWERS);
    for (int follower = 0; follower < FOLLOWERS; follower++) {
      Socket link = new Socket(url.getHost(), url.getPort());
      String request = "GET /v1/changes/stream?kind=road HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n";
      link.getOutputStream().write(request.formatted(secrets.get(follower % tokens)).getBytes(StandardCharsets.UTF_8));
      var lines = new BufferedReader(new InputStreamReader(link.getInputStream(), StandardCharsets.ISO_8859_1)).lines();
      Thread.ofVirtual().start(() -> lines.forEach(line -> {
        if (line.startsWith("HTTP/1.1 200")) {
          begun.countDown();
        }
        for (Matcher sent = SENT.matcher(line.startsWith("data:") ? line : ""); sent.find(); ) {
          reportNanos.add(System.nanoTime() - Long.parseLong(sent.group(1)));
        }
      }));
      Thread.sleep(2);
    }
    if (!begun.await(20, TimeUnit.SECONDS)) {
      System.out.println(begun.getCount() + " streams had not begun after 20 s");
    }
  }

  static FieldRecord record(String kind, String key, Op op, String value, int blobBytes) {
    byte[] blob = new byte[blobBytes];
    ThreadLocalRandom.current().nextBytes(blob);
    byte[] json = value.getBytes(StandardCharsets.UTF_8);
    return FieldRecord.of(kind, key, op, System.currentTimeMillis(), "", List.of(), json, blob);
  }

  static String spread(Queue<Long> nanos) {
    long[] sorted = nanos.stream().mapToLong(each -> each / 1_000_000).sorted().toArray();
    int last = sorted.length - 1;
    return last < 0 ? "none" : "p50 %d p99 %d max %d".formatted(sorted[last / 2], sorted[last * 99 / 100], sorted[last]);
  }
}
