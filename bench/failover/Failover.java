import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import muster.client.read.ApiAccess;
import muster.api.ApiJson;
import muster.client.read.ChangeFilter;
import muster.client.read.ChangeStream;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;

/**
 * How long readers with a cluster token go without an answer when their hub, one of six, is killed
 * or paused. A unit at the same hub adds 1 to a sum all the while. The run fails if a read fails, a
 * complete sum goes back, or a feed skips or repeats a record.
 *
 * <p>{@code java -cp BUILD/lib/muster.jar Failover.java BUILD/bin/muster ROUNDS}
 */
public class Failover {
  static final Question SUM = Question.ofKey("supply", "water");
  static final String ADD = "{\"kind\":\"supply\",\"key\":\"water\",\"op\":\"add\",\"value\":1}";
  static final String ROAD = "{\"kind\":\"road\",\"key\":\"R1\",\"op\":\"set\",\"value\":{\"state\":\"open\"}}";
  static final String DECIDE = "{\"ref\":\"T\",\"require\":[\"road:R1:state=open\"]}";
  static final HttpClient HTTP = HttpClient.newHttpClient();

  static final List<Process> started = new CopyOnWriteArrayList<>();
  static final List<String> faults = new CopyOnWriteArrayList<>();
  static final AtomicLong saved = new AtomicLong();
  static String muster;
  static Path site;

  /** Returns whether the reader got what it wanted. */
  interface Step {
    boolean run() throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    muster = arguments[0];
    site = Files.createTempDirectory("failover").resolve("site");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> started.forEach(Process::destroyForcibly)));
    String port = "--base-port=" + ThreadLocalRandom.current().nextInt(12_000, 14_000);
    start("init", site, "--hubs=6", "--crashes=1", "--liars=1", "--units=2", port).waitFor();
    start("token", "add", site + "/authority", "--name=desk", "--all-kinds", "--home=h0", "-o", desk()).waitFor();
    Process home = serve("hub", site + "/hubs/h0");
    for (int hub = 1; hub < 6; hub++) {
      serve("hub", site + "/hubs/h" + hub);
    }
    for (int round = 0; round < 2 * Integer.parseInt(arguments[1]); round++) {
      boolean kill = round % 2 == 0;
      HubClient.open(site.resolve("hubs/h0")).prove(ReadOptions.RECENT.withFresh(Duration.ofSeconds(60)));
      System.out.println((kill ? "kill " : "pause") + " longest gap in ms: " + round(home, kill ? "-KILL" : "-STOP"));
      if (kill) {
        home = serve("hub", site + "/hubs/h0");
      } else {
        signal(home, "-CONT");
      }
    }
    faults.stream().distinct().forEach(System.out::println);
    System.out.println(saved + " records, " + faults.size() + " faults");
    System.exit(faults.isEmpty() ? 0 : 1);
  }

  static Map<String, Long> round(Process home, String fault) throws Exception {
    Process writer = serve("unit", site + "/units/u0");
    Process dispatcher = serve("unit", site + "/units/u1", "--hub", desk());
    post("u0", "/v1/append?wait=30s", ROAD);
    Process follower = start("query", desk(), "--follow", "--json");
    BufferedReader printed = follower.inputReader();
    ChangeStream feed = HubClient.open(desk()).follow(ChangeFilter.ALL, null, ReadOptions.RECENT);
    AtomicLong inFeed = new AtomicLong(-1);
    AtomicLong inCommand = new AtomicLong(-1);
    Map<String, Step> steps =
        Map.of(
            "write", () -> post("u0", "/v1/append?wait=30s", ADD) && saved.incrementAndGet() > 0,
            "plain", sums(ReadOptions.RECENT),
            "fresh", sums(ReadOptions.RECENT.withFresh(Duration.ofSeconds(30))),
            "decide", () -> post("u1", "/v1/decide", DECIDE),
            "command", () -> require(start("query", desk(), "--kind=supply").waitFor() == 0, "the command failed"),
            "feed", () -> follows(feed.next().reading().results(), inFeed),
            "--follow", () -> follows(ApiJson.MAPPER.readTree(printed.readLine()).path("results"), inCommand));
    Map<String, Long> gaps = new ConcurrentSkipListMap<>();
    long faultNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
    List<Thread> threads = new ArrayList<>();
    steps.forEach((name, step) -> threads.add(Thread.ofPlatform().start(() -> gaps.put(name, longestGap(name, step, faultNanos)))));
    Thread.sleep(Duration.ofNanos(faultNanos - System.nanoTime()));
    signal(home, fault);
    for (Thread thread : threads) {
      thread.join();
    }
    feed.close();
    for (Process process : List.of(writer, dispatcher, follower)) {
      process.destroy();
      process.waitFor();
    }
    return gaps;
  }

  /** The writer goes on longest, since a feed's last step waits for a record. */
  static long longestGap(String name, Step step, long faultNanos) {
    long endNanos = faultNanos + Duration.ofSeconds(name.equals("write") ? 12 : 10).toNanos();
    long longestNanos = 0;
    try {
      for (long lastNanos = faultNanos; System.nanoTime() < endNanos; Thread.sleep(50)) {
        boolean served = step.run();
        longestNanos = Math.max(longestNanos, System.nanoTime() - lastNanos);
        lastNanos = served ? Math.max(faultNanos, System.nanoTime()) : lastNanos;
      }
    } catch (Exception e) {
      faults.add(name + ": " + e);
    }
    return longestNanos / 1_000_000;
  }

  static Step sums(ReadOptions options) throws Exception {
    HubClient client = HubClient.open(desk());
    AtomicLong highest = new AtomicLong();
    return () -> {
      long least = Math.max(highest.get(), options.fresh() == null ? 0 : saved.get());
      Reading reading = client.query(SUM, options);
      long sum = reading.results().isEmpty() ? 0 : reading.results().getFirst().path("value").asLong();
      highest.accumulateAndGet(sum, Math::max);
      return reading.complete() && require(sum >= least, "a sum went back from " + least + " to " + sum);
    };
  }

  static boolean follows(Iterable<JsonNode> records, AtomicLong last) {
    long before = last.get();
    for (JsonNode record : records) {
      if (record.path("kind").asText().equals("supply")) {
        long position = record.path("seq").asLong();
        long previous = last.getAndSet(position);
        require(previous < 0 || position == previous + 1, "a feed gave " + position + " after " + previous);
      }
    }
    return last.get() > before;
  }

  static boolean post(String unit, String path, String body) throws Exception {
    ApiAccess api = ApiAccess.read(site.resolve("units/" + unit));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(api.url() + path))
            .header("Authorization", "Bearer " + api.token())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> reply = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    return require(reply.statusCode() == 200, path + ": " + reply.body());
  }

  static boolean require(boolean holds, String fault) {
    if (!holds) {
      faults.add(fault);
    }
    return holds;
  }

  static Path desk() {
    return site.resolve("desk.json");
  }

  static void signal(Process process, String signal) throws Exception {
    new ProcessBuilder("kill", signal, "" + process.pid()).start().waitFor();
  }

  static Process serve(Object... words) throws Exception {
    Process process = start(words);
    process.inputReader().readLine();
    return process;
  }

  static Process start(Object... words) throws Exception {
    List<String> command = Stream.concat(Stream.of(muster), Stream.of(words).map(Object::toString)).toList();
    var log = ProcessBuilder.Redirect.appendTo(site.resolveSibling("log").toFile());
    Process process = new ProcessBuilder(command).redirectError(log).start();
    started.add(process);
    return process;
  }
}
