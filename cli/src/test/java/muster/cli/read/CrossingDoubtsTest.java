package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.input.RecordJson;
import muster.client.read.ChangeFilter;
import muster.client.read.Changes;
import muster.client.read.Evidence;
import muster.client.read.FeedCursor;
import muster.client.read.KeyDoubt;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A doubt that would stop a truck reaches proofs and followers, wherever its cause lies. */
class CrossingDoubtsTest {
  private static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(RunningCluster.PATIENCE);
  private static final String SET = "{'kind':'%s','key':'%s','op':'set','value':'%s'}";
  private static final String ADD = "{'kind':'%s','key':'%s','op':'add','value':%d%s}";

  @TempDir static Path temp;
  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void start() throws IOException {
    cluster = new RunningCluster(temp, 4);
    hub = cluster.folder.hub(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aListsProofHasALookAlikeThatTheListLacks() throws IOException {
    cluster.save(0, SET.formatted("road", "R8", "open"), SET.formatted("road", "r8", "closed"));

    assertEveryProofHas("look_alike", "road", "prefix", "R");
  }

  @Test
  void aListsProofNamesTheSumThatIsInDoubt() throws IOException {
    cluster.save(0, ADD.formatted("named", "water", 5, ",'name':'WB-1'"));
    cluster.save(1, ADD.formatted("named", "water", 6, ",'name':'WB-1'"));

    assertEveryProofHas("name_conflict", "named", "prefix", "w");
  }

  @Test
  void aProofHasAClosureThatAGrantDenies() throws IOException {
    cluster.save(0, SET.formatted("bridge", "B1", "open"));
    saveDenied(2, "bridge", Stream.of("B1"));

    assertEveryProofHas("denied_records", "bridge", "key", "B1");
    assertEveryProofHas("denied_records", "bridge", "prefix", "B");
  }

  @Test
  void checksSayIfMoreKeysHaveOnlyDeniedRecordsThanTheyName() throws IOException {
    saveDenied(3, "ford", IntStream.range(0, KeyDoubt.ROWS + 5).mapToObj(key -> "F" + key));
    Evidence page =
        Objects.requireNonNull(
            cluster.client(0).query(Question.ofPrefix("ford", ""), FRESH).evidence());

    JsonNode findings =
        ApiJson.MAPPER.readTree(
            get(
                "/v1/checks",
                Map.of(
                    "kind", List.of("ford"),
                    "query", List.of(Base64.getEncoder().encodeToString(page.query())),
                    "proof", List.of(page.proofHash()))));

    assertThat(findings.findValuesAsText("cause")).containsExactly("more");
  }

  @Test
  void everyFollowerOfACancelledTrucksDepotHearsOfItsReceipt() throws IOException {
    cluster.save(0, ADD.formatted("supply", "a/water", 100, ""));
    decide("--ref=WB-80", "--take=supply:a/water=50");
    decide("--cancel=WB-80");
    FeedCursor before = cluster.client(0).changes(ChangeFilter.ALL, null, FRESH).cursor();

    cluster.save(1, ADD.formatted("supply", "b/water", 50, ",'name':'WB-80'"));

    for (ChangeFilter filter :
        List.of(
            new ChangeFilter("supply", "a/water", null, null, 0, false),
            new ChangeFilter("supply", null, "a/", null, 0, false),
            ChangeFilter.ofKind("supply"))) {
      assertThat(causesOn(filter, before)).containsExactly("a/water DISPUTED_CANCEL");
    }
    assertEveryProofHas("disputed_cancel", "supply", "key", "a/water");
  }

  @Test
  void aFollowerOfOneKeyHearsOfItsLookAlike() throws IOException {
    cluster.save(0, SET.formatted("track", "T12", "open"));
    ChangeFilter filter = new ChangeFilter("track", "T12", null, null, 0, false);
    FeedCursor before = cluster.client(0).changes(filter, null, FRESH).cursor();
    assertThat(causesOn(filter, before)).isEmpty();

    cluster.save(1, SET.formatted("track", "T12.", "closed"));

    assertThat(causesOn(filter, before)).containsExactly("T12. LOOK_ALIKE");
  }

  private static List<String> causesOn(ChangeFilter filter, FeedCursor since) throws IOException {
    Changes page = cluster.client(0).changes(filter, since, FRESH);
    return Objects.requireNonNullElse(page.reading().doubts(), List.<KeyDoubt>of()).stream()
        .map(doubt -> doubt.key() + " " + doubt.cause())
        .toList();
  }

  private static void assertEveryProofHas(String cause, String kind, String by, String text)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (String sort : List.of("--full", "--short")) {
      files.add(temp.resolve(kind + by + sort));
      muster(
              "query",
              hub,
              "--kind",
              kind,
              "--" + by,
              text,
              "--fresh=60s",
              sort,
              "-o",
              files.getLast())
          .exitedWith(0);
    }
    for (String format : List.of("file", "short")) {
      Map<String, List<String>> asked =
          Map.of(
              "kind",
              List.of(kind),
              by,
              List.of(text),
              "format",
              List.of(format),
              "fresh_ms",
              List.of("60000"));
      files.add(Files.write(temp.resolve(kind + by + format), get("/v1/query", asked)));
    }
    for (Path file : files) {
      JsonNode verdict =
          muster("verify", file, "--trust", cluster.folder.trust(), "--json").exitedWith(0).json();
      assertThat(verdict.path("doubts").findValuesAsText("cause")).as("%s", file).contains(cause);
      assertThat(verdict.path("results")).hasSize(1);
      assertThat(verdict.path("answer_whole").asBoolean()).isTrue();
    }
  }

  private static byte[] get(String path, Map<String, List<String>> parameters) throws IOException {
    try (InputStream reply = cluster.client(0).relay(path, parameters)) {
      return reply.readAllBytes();
    }
  }

  private static void decide(String... options) {
    List<Object> words = new ArrayList<>(List.of("decide", cluster.folder.unit(0), "--hub", hub));
    words.addAll(List.of("--fresh=60s", "--wait=60s"));
    words.addAll(List.of(options));
    muster(words.toArray()).exitedWith(0);
  }

  /** The unit queues closures while it is away, and its grant for them ends meanwhile. */
  private static void saveDenied(int unit, String kind, Stream<String> keys) throws IOException {
    Path folder = cluster.folder.unit(unit);
    grant("u" + unit, kind);
    muster("flush", folder, "--wait=60s").exitedWith(0);
    try (Unit away = Unit.open(folder, UnitOptions.defaults().withHubs(List.of()))) {
      for (String key : keys.toList()) {
        away.append(RecordJson.parse(SET.formatted(kind, key, "closed").replace('\'', '"')));
      }
    }
    grant("u" + unit, "other");
    muster("flush", folder, "--wait=60s");
  }

  private static void grant(String unit, String writes) {
    Path change = temp.resolve(unit + writes + ".change");
    muster(
            "roster",
            "set",
            cluster.folder.authority(),
            unit,
            "--writes",
            writes,
            "--hub",
            hub,
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", hub, change).exitedWith(0);
  }
}
