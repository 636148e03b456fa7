package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import muster.cli.Main;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster;
import muster.depot.phone.Devices;
import muster.depot.phone.FormFolder;
import muster.depot.phone.Xml;
import muster.proof.crypto.Hash;
import muster.testkit.FilledForm;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Phones against real hubs, through {@code muster unit} in a process of its own with a small heap.
 */
abstract class OnGateways {
  @TempDir Path temp;
  RunningCluster cluster;
  final Map<Integer, Process> gateways = new HashMap<>();
  final List<Phone> phones = new ArrayList<>();
  int firstPort;

  @BeforeEach
  void startHubs() throws IOException {
    cluster = new RunningCluster(temp, 4, List.of("casualty"));
    firstPort = FreePorts.consecutive(2);
  }

  @AfterEach
  void stop() {
    phones.forEach(Phone::close);
    gateways.keySet().forEach(this::kill);
    cluster.close();
  }

  void publish(String command, String... options) {
    Path change = temp.resolve("change");
    Stream<Object> words =
        Stream.of(
            "roster",
            command,
            cluster.folder.authority(),
            "u0",
            "--hub",
            cluster.folder.hub(0),
            "-o",
            change);
    muster(Stream.concat(words, Stream.of(options)).toArray()).exitedWith(0);
    muster("roster", "submit", cluster.folder.hub(0), change).exitedWith(0);
  }

  void startWithTriageAsASet() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path rules = temp.resolve("forms/casualty.json");
    Files.writeString(
        rules, Files.readString(rules).replace("\"log\"", "\"set\", \"value\": \"{triage}\""));
    start(0);
  }

  void start(int unit) throws Exception {
    start(unit, "60s");
  }

  void start(int unit, String wait) throws Exception {
    Path log = Files.createTempFile(temp, "unit", ".log");
    List<String> command =
        Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=4",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "unit",
                cluster.folder.unit(unit),
                "--listen",
                "127.0.0.1:" + (firstPort + unit),
                "--forms",
                temp.resolve("forms"),
                "--hub",
                cluster.folder.hub(0),
                "--wait",
                wait)
            .map(Object::toString)
            .toList();
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    gateways.put(unit, process);
    // A cold JVM can take minutes on a busy machine. The test's own timeout ends a hang.
    while (process.isAlive() && !Files.readString(log).contains("serves phones")) {
      Thread.sleep(50);
    }
    assertThat(log).content().contains("serves phones");
  }

  void kill(int unit) {
    Objects.requireNonNull(gateways.get(unit)).destroyForcibly().onExit().join();
  }

  Phone phone(int unit, String name) throws Exception {
    String password = Devices.newPassword();
    new Devices(cluster.folder.unit(unit)).add(name, password);
    phones.add(
        Phone.of(
            cluster.folder.unit(unit), "https://127.0.0.1:" + (firstPort + unit), name, password));
    return phones.getLast();
  }

  FilledForm fill(Phone phone, String form, String... answers) throws Exception {
    return FilledForm.of(phone.download(form, temp), temp, answers);
  }

  JsonNode query(String kind, String key) {
    return muster(
            "query",
            cluster.folder.hub(1),
            "--kind",
            kind,
            "--key",
            key,
            "--reader",
            cluster.folder.reader(),
            "--fresh",
            "60s",
            "--json")
        .json();
  }

  JsonNode value(String kind, String key) {
    JsonNode answer = query(kind, key);
    assertThat(answer.path("doubts")).isEmpty();
    assertThat(answer.at("/results/0/contested").asBoolean()).isFalse();
    return answer.at("/results/0/value");
  }

  void assertContested(String road, String state) {
    JsonNode answer = query("road", road);
    assertThat(answer.at("/results/0/value/state").asText()).isEqualTo(state);
    assertThat(answer.at("/results/0/contested").asBoolean()).isTrue();
  }

  int written(int unit) {
    return muster("status", cluster.folder.unit(unit), "--json").json().required("queued").asInt();
  }

  long incomingBytes() throws IOException {
    return PathUtils.sizeOfDirectory(cluster.folder.unit(0).resolve("phones/.incoming"));
  }

  List<Hash> opened(JsonNode entry) {
    Path file = temp.resolve("opened");
    return entry.path("attachments").findValuesAsText("sha256").stream()
        .map(hash -> {
          muster(
                  "fetch",
                  cluster.folder.hub(2),
                  hash,
                  "-o",
                  file,
                  "--reader",
                  cluster.folder.reader())
              .exitedWith(0);
          try {
            return Hash.of(Files.readAllBytes(file));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .toList();
  }

  boolean fetched(byte[] photo) {
    Path file = temp.resolve(Hash.of(photo).hex());
    muster("fetch", cluster.folder.hub(2), Hash.of(photo).hex(), "-o", file);
    return file.toFile().length() == photo.length && file.toFile().delete();
  }

  static byte[] photo(int seed, int bytes) {
    byte[] photo = new byte[bytes];
    new Random(seed).nextBytes(photo);
    return photo;
  }

  static String idOf(String xml) {
    return Xml.text(Xml.at(Xml.parse(xml.getBytes(UTF_8)), "meta/instanceID"));
  }

  static String dated(int year, String xml) {
    return xml.replaceFirst("<finished>[^<]*", "<finished>" + year + "-01-05T08:00:00.000Z");
  }

  static String edit(String xml) {
    return xml.replaceFirst(
        "<meta>.*</meta>",
        "<meta><instanceID>uuid:%s</instanceID><deprecatedID>%s</deprecatedID></meta>"
            .formatted(UUID.randomUUID(), idOf(xml)));
  }
}
