package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import muster.client.MemoryCluster;
import muster.client.MemoryImports;
import muster.client.MemoryUnit;
import muster.client.sheet.ImportRequest;
import muster.client.sheet.Importer;
import muster.client.sheet.TableFile;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The desk reads at its hub, but cannot send what it has queued. */
class OwnKnowledgeTest {
  private static final String ADD = "{'kind':'supply','key':'%s','op':'add','value':%s}";

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;

  @BeforeEach
  void start() throws IOException {
    cluster = new MemoryCluster(temp.resolve("unit"));
    desk = cluster.enrol("desk");
    desk.save(ADD.formatted("water", 100));
  }

  @Test
  void aQueuedMoveOfASheetToAnotherKindStopsAGo() throws IOException {
    Path path = Files.writeString(temp.resolve("needs.csv"), "item,n\nwater,5000\n");
    TableFile file = new TableFile(path, "needs.csv", cluster.nowMillis());
    Importer importer = MemoryImports.at(desk, null, new Random(1));
    String mistake = importer.run(importAs("supply"), file).id();
    desk.flush();
    importer.run(importAs("need").replaces(mistake), file);

    requireWaitForQueue(5000);
  }

  @Test
  void soDoesADeliveryThatIsMovedToAnotherKey() throws IOException {
    RecordId mistake = cluster.enrol("depot").save(ADD.formatted("water", 500));
    desk.queue(ADD.formatted("rice", "500,'supersedes':['" + mistake + "']"));

    requireWaitForQueue(600);
  }

  @Test
  void aCorrectionOfOtherStockDoesNot() throws IOException {
    RecordId typo = desk.save(ADD.formatted("rice", "5,'name':'WB-1'"));
    desk.queue(ADD.formatted("rice", "50,'name':'WB-1','supersedes':['" + typo + "']"));

    assertThat(take(100).verdict()).isEqualTo(Decision.GO);
  }

  private static ImportRequest importAs(String kind) {
    return new ImportRequest(kind).op(Op.ADD).key("item").value("n");
  }

  private void requireWaitForQueue(long amount) throws IOException {
    assertThat(take(amount).unmet()).anyMatch(unmet -> unmet.why().contains("muster flush"));
  }

  private Decision take(long amount) throws IOException {
    Terms terms = Terms.parse("T1", List.of(), List.of(), List.of("supply:water=" + amount), null);
    return new Dispatcher(desk.folder().path(), desk)
        .dryRun(terms, () -> cluster.hub, Duration.ZERO)
        .decision();
  }
}
