package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.count.SumChangedException;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.TableFile;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub that says it is cut off, and leaves a take out of its answers or calls it a duplicate. */
class HiddenRowsTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%s}";

  @TempDir private Path temp;
  @TempDir private Path trusted;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aTakeDuringACountCannotBeHidden(boolean asDuplicate, boolean resolving) throws IOException {
    start(MemoryCluster.cutOff(temp));
    cluster.hub.duringNextRead(() -> depot.save(ADD.formatted(-100), ADD.formatted(7)));
    hideTakesOf100(asDuplicate);
    Throwable refusal =
        catchThrowable(() -> {
          var _ = resolving ? desk.resolve(WATER, 450) : desk.count(WATER, 450);
        });
    desk.flush();

    assertThat(cluster.hub.view().sum(WATER))
        .isEqualTo((refusal instanceof SumChangedException ? 500 : 450) - 100 + 7);
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();
  }

  @Test
  void norOneOnTheShorterBranchOfAForkedLog() throws IOException {
    start(MemoryCluster.cutOff(temp));
    MemoryUnit restored = depot.backup();
    depot.save(ADD.formatted(1), ADD.formatted(2), ADD.formatted(3));
    restored.save(ADD.formatted(4));
    cluster.hub.duringNextRead(() -> restored.save(ADD.formatted(-100)));
    hideTakesOf100(false);
    desk.count(WATER, 450);
    desk.flush();

    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(350);
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneOfTheTakesThatACancellationPutsBack(boolean asDuplicate) throws IOException {
    start(MemoryCluster.cutOff(temp));
    List<String> takes = List.of("supply:water=100", "supply:rice=5");
    new Dispatcher(temp, depot)
        .decide(
            Terms.parse("T1", List.of(), List.of(), takes, "urgent"),
            () -> cluster.hub,
            Duration.ZERO);
    depot.flush();
    hideTakesOf100(asDuplicate);
    assertThatThrownBy(() -> desk.cancelUnseen("T1", cluster.hub))
        .isInstanceOf(CheckedRead.Unconfirmed.class);
    assertThat(desk.end().size()).isZero();

    cluster.hub.lie((_, truth) -> truth);
    assertThat(desk.cancelUnseen("T1", cluster.hub).returned()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"name, WB-7, wb-7", "id, 7, 7"})
  void norDoesATrustedHubHideThatADeliveryOfTheWaitIsASecondEntry(
      String field, String first, String second) throws IOException {
    start(new MemoryCluster(trusted));
    String delivery = ADD.formatted("40,'" + field + "':'%s'");
    desk.save(delivery.formatted(first));
    cluster.hub.duringNextRead(() -> depot.save(delivery.formatted(second)));

    assertThatThrownBy(() -> desk.count(WATER, 540)).isInstanceOf(SumChangedException.class);
    desk.count(WATER, 540);
    desk.flush();
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(540);
  }

  @Test
  void anHonestHubThatIsCutOffGivesTheSumsAndDoubtsOfATrustedOne() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("muster.seeds", 100); seed++) {
      assertThat(story(MemoryCluster.cutOff(temp), seed))
          .as("seed %d", seed)
          .isEqualTo(story(new MemoryCluster(trusted), seed));
    }
  }

  private List<String> story(MemoryCluster where, int seed) throws IOException {
    start(where);
    Random random = new Random(new Random(seed).nextLong());
    List<String> outcomes = new ArrayList<>();
    for (int step = 0; step < 4; step++) {
      MemoryUnit writer = random.nextBoolean() ? desk : depot;
      if (random.nextBoolean()) {
        String ledger = "item,amount\nwater,%d\n".formatted(30 + step);
        Path file = Files.writeString(temp.resolve("ledger.csv"), ledger);
        MemoryImports.at(depot, null, new Random(step))
            .run(
                new ImportRequest("supply")
                    .op(Op.ADD)
                    .key("item")
                    .value("amount")
                    .sheet("s" + step),
                new TableFile(file, "ledger.csv", cluster.nowMillis()));
        depot.flush();
      } else {
        writer.save(anyRecord(writer, random));
      }
      cluster.pass(10_000);
      cluster.hub.duringNextRead(
          () -> writer.save(anyRecord(writer, random), anyRecord(writer, random)));
      try {
        desk.count(WATER, 400 + step);
      } catch (SumChangedException _) {
        outcomes.add("refused");
      }
      desk.flush();
      outcomes.add(cluster.hub.view().sum(WATER) + " " + cluster.hub.view().doubts(WATER));
    }
    return outcomes;
  }

  private static String anyRecord(MemoryUnit writer, Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> "{'kind':'note','key':'n','op':'log','value':1}";
      case 1 -> ADD.formatted("40,'name':'WB-%d'".formatted(random.nextInt(3)));
      case 2 -> ADD.formatted("9,'id':'%d/%d'".formatted(writer.log().unit(), random.nextInt(2)));
      default -> ADD.formatted(-1 - random.nextInt(20));
    };
  }

  private void start(MemoryCluster where) throws IOException {
    cluster = where;
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
    depot.save(ADD.formatted(500));
  }

  private void hideTakesOf100(boolean asDuplicate) {
    cluster.hub.lie((_, truth) -> {
      List<Result> rows = new ArrayList<>();
      for (Result row : truth.results()) {
        if (!(row instanceof Report take && take.content().valueText().equals("-100"))) {
          rows.add(row);
        } else if (asDuplicate) {
          rows.add(take.marked(Report.Status.DUPLICATE, false));
        }
      }
      return new Answer(rows, truth.next());
    });
  }
}
