package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random stories of a unit that goes on working while its grant is narrowed. */
class PendingRecordsModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 200);
  private static final Keys R12 = Keys.one("road", "R12");
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String OPEN = "{'kind':'road','key':'R12','op':'set','value':'open'}";

  @TempDir private Path temp;

  @Test
  void aTermIsMetOnlyIfItWouldBeWhicheverWayTheAuthorityRules() throws IOException {
    int stopped = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Story story = new Story(seed);
      Set<String> either = new HashSet<>(story.unmet());
      story.narrow();
      Set<String> awaiting = story.unmet();
      story.cluster.revoke(story.team, story.team.log().size());
      Set<String> ruledOut = story.unmet();
      either.addAll(ruledOut);

      assertThat(awaiting).as("seed %d: %s", seed, story.lines).isEqualTo(either);
      stopped += awaiting.equals(ruledOut) ? 0 : 1;
    }
    assertThat(stopped).isGreaterThan(SEEDS / 10);
  }

  @Test
  void aDispatcherCanSettleEachKeyWithoutTheAuthority() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Story story = new Story(seed);
      story.narrow();
      story.desk.save(OPEN);
      story.desk.resolve(R12, "\"open\"");
      story.desk.resolve(WATER, 500);

      assertThat(story.decide().unmet()).as("seed %d: %s", seed, story.lines).isEmpty();
    }
  }

  @Test
  void alsoOneWhoseAmountWasSet() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Story story = new Story(seed);
      story.narrow();
      story.desk.save(
          "{'kind':'supply','key':'rice','op':'set','value':%d}".formatted(seed % 2 * 500));
      story.desk.resolve(Keys.one("supply", "rice"), 500);

      assertThat(story.desk.decide("T", List.of("supply:rice:>=400"), List.of()).unmet())
          .as("seed %d: %s", seed, story.lines)
          .isEmpty();
    }
  }

  @Test
  void aUnitThatNeverHadTheKeysStopsNothing() throws IOException {
    List<KeyArea> others = List.of(new KeyArea("road", "R7"), new KeyArea("supply", "rice"));
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Story story = new Story(seed);
      story.cluster.grant(story.team, new WriteGrant(others, others, others, WriteGrant.NO_QUOTA));
      story.cluster.grant(story.team, new WriteGrant(List.of(), List.of(), List.of(), 1));

      assertThat(story.unmet()).as("seed %d: %s", seed, story.lines).isEmpty();
    }
  }

  @Test
  void oneUnitsPendingRecordDoesNotEndAnothersPendingClosure() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    MemoryUnit desk = cluster.enrol("desk");
    MemoryUnit team = cluster.enrol("team");
    MemoryUnit thief = cluster.enrol("thief");
    desk.save(OPEN);
    RecordId closure = team.save(OPEN.replace("open", "closed"));
    thief.save(OPEN.replace("}", ",'supersedes':['%s']}".formatted(closure)));
    for (MemoryUnit unit : List.of(team, thief)) {
      cluster.grant(unit, WriteGrant.UNLIMITED);
      cluster.grant(unit, new WriteGrant(List.of(), List.of(), List.of(), WriteGrant.NO_QUOTA));
    }
    List<String> terms = List.of("road:R12:!=closed");
    assertThat(desk.decide("T", terms, List.of()).unmet()).isNotEmpty();

    desk.resolve(R12, "\"open\"");
    assertThat(desk.decide("T", terms, List.of()).unmet()).isEmpty();
  }

  private final class Story {
    private final Random random;
    private final MemoryCluster cluster = new MemoryCluster(temp);
    private final MemoryUnit desk = cluster.enrol("desk");
    private final MemoryUnit team = cluster.enrol("team");
    private final List<RecordId> reports = new ArrayList<>();
    private final List<RecordId> amounts = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();

    Story(int seed) throws IOException {
      random = new Random(new Random(seed).nextLong());
      reports.add(desk.save(OPEN));
      amounts.add(desk.save("{'kind':'supply','key':'water','op':'add','value':500}"));
      for (int left = 1 + random.nextInt(6); left > 0; left--) {
        cluster.pass(60_000);
        switch (random.nextInt(8)) {
          case 0, 1, 2 ->
              save(
                  reports,
                  "road",
                  any("R12", "R12", "r12", "R7"),
                  "set",
                  any("'open'", "'closed'"));
          case 3, 4, 5 ->
              save(
                  amounts,
                  "supply",
                  any("water", "water", "Water", "rice"),
                  "add",
                  any("300", "-300", "0") + any("", ",'name':'WB-1'", ",'name':'WB-2'"));
          case 6 -> importSheet("road", Op.SET, any("R12,", "R7,") + any("open", "closed"));
          default -> importSheet("supply", Op.ADD, any("water,", "rice,") + any("300", "-300"));
        }
      }
    }

    private void save(List<RecordId> earlier, String kind, String key, String op, String value)
        throws IOException {
      String more =
          any(
              "",
              "",
              ",'time':" + (cluster.nowMillis() - 3 * 3_600_000L),
              ",'supersedes':['%s']".formatted(earlier.get(random.nextInt(earlier.size()))));
      lines.add(
          "{'kind':'%s','key':'%s','op':'%s','value':%s%s}".formatted(kind, key, op, value, more));
      earlier.add(team.save(lines.getLast()));
    }

    private void importSheet(String kind, Op op, String row) throws IOException {
      lines.add("import " + row);
      String table = "item,says\n%s\nfiller,%d\n".formatted(row, lines.size());
      Path file = Files.writeString(temp.resolve("list.csv"), table);
      MemoryImports.runAccepting(
          MemoryImports.at(team, null, random),
          new ImportRequest(kind).op(op).key("item").value("says").sheet("list"),
          new TableFile(file, "list.csv", cluster.nowMillis()));
      team.flush();
    }

    void narrow() {
      long quotaBytes = random.nextInt(4) == 0 ? random.nextInt(300) : WriteGrant.NO_QUOTA;
      var next = new WriteGrant(areas(), areas(), areas(), quotaBytes);
      int kept = random.nextInt(team.log().size());
      lines.add("from %d, %s".formatted(kept, next.text()));
      cluster.grant(team, WriteGrant.UNLIMITED);
      cluster.change(
          new RosterChange.SetGrants(
              List.of(team.log().unit()),
              Grants.UNLIMITED.replacedBy(next, List.of(team.log().prefix(kept).entry()))));
    }

    private List<KeyArea> areas() {
      return switch (random.nextInt(3)) {
        case 0 -> List.of();
        case 1 -> List.of(KeyArea.EVERYTHING);
        default -> List.of(new KeyArea("road", "R12"), new KeyArea("supply", "water"));
      };
    }

    Decision decide() throws IOException {
      return desk.decide(
          "T", List.of("road:R12:!=closed", "road:R12:@age<=1h", "supply:water:>=400"), List.of());
    }

    Set<String> unmet() throws IOException {
      return decide().unmet().stream().map(Decision.Unmet::what).collect(Collectors.toSet());
    }

    private String any(String... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
