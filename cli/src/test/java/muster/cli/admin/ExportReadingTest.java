package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster;
import muster.cli.read.RunningCluster.Ran;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive is read and audited once its hubs are gone. */
class ExportReadingTest {
  private static final String ROAD =
      "{'kind':'road','key':'%s','op':'set','value':{'state':'%s'}%s}";
  private static final List<String> QUESTIONS =
      List.of(
          "--kind=road",
          "--kind=road --key=R1 --history",
          "--kind=radio",
          "--kind=radio --where=value>=100 --after=1d",
          "--kind=road --count --by=state",
          "--kind=supply",
          "--unit=u1 --from=1",
          "--contested");

  @TempDir static Path temp;
  private static final Map<String, JsonNode> AT_THE_HUB = new HashMap<>();
  private static Path archive;
  private static Path trust;
  private static Path decision;
  private static String photo;

  @BeforeAll
  static void runAnOperationAndCloseItDown() throws IOException {
    archive = Files.createDirectory(temp.resolve("archive"));
    decision = archive.resolve("truck.proof");
    try (RunningCluster cluster = new RunningCluster(temp)) {
      Path hub = cluster.folder.hub(0);
      trust = cluster.folder.trust();
      cluster.save(
          0,
          ROAD.formatted("R1", "open", ""),
          "{'kind':'supply','key':'water','op':'add','value':9}");
      muster("export", hub, "-o", day(9)).exitedWith(0);
      cluster.save(
          1,
          IntStream.range(0, 10_500)
              .mapToObj("{'kind':'radio','key':'net','op':'log','value':%d}"::formatted)
              .toArray(String[]::new));
      muster(
              "decide",
              cluster.folder.unit(2),
              "--hub",
              hub,
              "--ref=T",
              "--require=road:R1:state=open",
              "--take=supply:water=4",
              "--fresh=60s")
          .exitedWith(0);
      muster("query", hub, "--kind=decision", "--fresh=60s", "-o", decision).exitedWith(0);
      muster("export", hub, "-o", day(10), "--since", day(9)).exitedWith(0);
      Path file = Files.writeString(temp.resolve("photo.txt"), "a bridge");
      photo = Hash.of(Files.readAllBytes(file)).hex();
      cluster.save(
          1,
          ROAD.formatted("R1", "closed", ",'attach':['" + file + "']"),
          ROAD.formatted("r1", "slow", ""));
      muster("export", hub, "-o", day(11), "--since", day(10)).exitedWith(0);
      for (String question : QUESTIONS) {
        AT_THE_HUB.put(question, query(question + " --fresh=60s", hub).exitedWith(0).json());
      }
    }
  }

  @Test
  void aChainInAnyOrderAnswersAsTheHubDid() {
    assertThat(AT_THE_HUB.get("--kind=road").path("doubts")).isNotEmpty();
    AT_THE_HUB.forEach((question, expected) -> {
      JsonNode answer = query(question, day(11), day(9), day(10)).exitedWith(0).json();
      assertThat(answer.path("status").asText()).isEqualTo("historical");
      assertThat(answer.path("results")).as(question).isNotEmpty();
      assertThat(answer.at("/summary/count")).isEqualTo(expected.at("/summary/count"));
      for (String field : List.of("root", "results", "doubts")) {
        assertThat(answer.get(field))
            .as("%s of %s", field, question)
            .isEqualTo(expected.get(field));
      }
    });
    assertThat(muster("kinds", archive).exitedWith(0).out())
        .contains("decision\nradio\nroad\nsupply");
    assertThat(verify(archive).exitedWith(0).out()).startsWith("Valid chain of 3 exports");
  }

  @Test
  void aProofIsAuditedAndReadAt() {
    JsonNode audit = verify(decision, "--audit", archive, "--full", "--json").exitedWith(0).json();

    assertThat(audit.path("answer_recomputed").asBoolean()).isTrue();
    assertThat(audit.at("/decisions/0/values_recomputed").asBoolean()).isTrue();
    assertThat(verify(decision, "--audit", day(9), "--audit", day(10)).exitedWith(0).out())
        .contains("459 served");
    assertThat(query("--kind=road --at=" + decision, archive).exitedWith(0).json().path("results"))
        .extracting(road -> road.at("/value/state").asText())
        .containsExactly("open");
  }

  @Test
  void aChainThatLacksAFileIsNamedAndPassesNothing() {
    JsonNode answer = query("--kind=road", day(9), day(11)).exitedWith(3).json();

    assertThat(answer.path("status").asText()).isEqualTo("provisional");
    assertThat(answer.at("/reasons/0").asText()).contains("records of u1, u2");
    assertThat(verify(day(9), day(11)).exitedWith(3).out())
        .contains("COULD NOT CHECK records of u1, u2");
    assertThat(verify(decision, "--audit", day(9), "--full").exitedWith(3).out())
        .contains("that the export lacks", "not recomputed");
    assertThat(query("--kind=road --at=" + decision, day(9)).exitedWith(3).out()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50_000})
  void aDamagedFileIsNamed(int offset, @TempDir Path copy) throws IOException {
    Files.copy(day(9), copy.resolve("a.export"));
    byte[] bytes = Files.readAllBytes(day(10));
    bytes[offset]++;
    String damaged = Files.write(copy.resolve("b.export"), bytes).toString();

    assertThat(query("--kind=road", copy).exitedWith(1).err()).contains(damaged);
    assertThat(verify(copy).exitedWith(1).out()).startsWith("INVALID: " + damaged);
    assertThat(verify(decision, "--audit", copy, "--full").exitedWith(3).out()).contains(damaged);
  }

  @Test
  void anAttachmentComesOutOnlyWithItsHash(@TempDir Path copy) throws IOException {
    Path out = copy.resolve("out");
    Files.copy(day(11), copy.resolve("a.export"));
    Files.writeString(
        Files.createDirectory(copy.resolve("a.export.attachments")).resolve(photo), "a fridge");

    assertThat(muster("fetch", copy, photo, "-o", out).exitedWith(1).err()).contains("is damaged");
    assertThat(out).doesNotExist();
    muster("fetch", day(9), photo).exitedWith(1);
    muster("fetch", copy, archive, photo, "-o", out).exitedWith(0);
    assertThat(out).hasContent("a bridge");
  }

  @Test
  void whatNeedsAHubOrAnotherClusterIsRefused() {
    for (String option :
        List.of("--fresh=1s", "--max-age=1h", "--follow", "-o=" + temp.resolve("p"))) {
      query("--kind=road " + option, archive).exitedWith(2);
    }
    assertThat(muster("status", day(9)).exitedWith(2).err()).contains("needs a running hub");
    query("--kind=road --trust=" + trust, archive).exitedWith(0);
    assertThat(query("--kind=road --trust=" + "ab".repeat(32), archive).exitedWith(1).err())
        .contains("another cluster");
  }

  private static Path day(int number) {
    return archive.resolve("day" + number + ".export");
  }

  private static Ran query(String options, Path... sources) {
    List<Object> words = new ArrayList<>(List.of("query", "--json"));
    words.addAll(List.of(sources));
    words.addAll(List.of(options.split(" ", -1)));
    return muster(words.toArray());
  }

  private static Ran verify(Object... words) {
    return muster(Stream.concat(Stream.of("verify", "--trust", trust), Stream.of(words)).toArray());
  }
}
