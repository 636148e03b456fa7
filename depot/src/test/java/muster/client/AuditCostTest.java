package muster.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.decision.Dispatcher;
import muster.client.decision.FileDecisions;
import muster.client.decision.Terms;
import muster.client.read.Evidence;
import muster.client.read.ReadOptions;
import muster.depot.audit.AuditedCopy;
import muster.depot.audit.Caution;
import muster.depot.audit.DecisionAudit;
import muster.depot.audit.OverrideReview;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Filter;
import muster.proof.scratch.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work of reviewing overrides, counted in the bytes that it allocates. */
class AuditCostTest {
  private static final int DELIVERIES = 1_000;
  private static final Hash PART = new Hash(0, 0, 0, 1);

  @TempDir private Path temp;

  @Test
  void manyOverridesOfOneSumCostLittleMoreThanOne() throws IOException {
    assertLittleMore(Collections.nCopies(DELIVERIES, record("water", Op.ADD, Details.NONE)));
  }

  @Test
  void soTheyDoIfEachDeliveryHasAWaybill() throws IOException {
    assertLittleMore(waybills(Details.NONE).toList());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/audit-reads-key-again-for-each-override.md",
      withExceptions = AssertionError.class)
  void soTheyDoIfTheDeliveriesAreRowsOfASheet() throws IOException {
    var version = new SheetVersion(PART, List.of(PART), List.of(), List.of(), false, List.of());
    assertLittleMore(
        Stream.concat(
                waybills(Details.NONE.withRow(new SheetRow("ledger", PART))),
                Stream.of(record("ledger", Op.SHEET, Details.NONE.withSheet(version))))
            .toList());
  }

  private static Stream<FieldRecord> waybills(Details details) {
    return IntStream.range(0, DELIVERIES)
        .mapToObj(number -> record("water", Op.ADD, details.withName("WB-" + number)));
  }

  private static FieldRecord record(String key, Op op, Details details) {
    return FieldRecord.of(
        "supply", key, op, 0, "", List.of(), new byte[] {'5'}, new byte[0], details);
  }

  private void assertLittleMore(List<FieldRecord> history) throws IOException {
    long forOne = bytesToReview(withOverrides(1, history));

    assertThat(bytesToReview(withOverrides(40, history))).isLessThan(4 * forOne);
  }

  private MemoryCluster withOverrides(int count, List<FieldRecord> history) throws IOException {
    Path folder = Files.createDirectory(temp.resolve("with-" + count));
    MemoryCluster cluster = new MemoryCluster(folder);
    MemoryUnit desk = cluster.enrol("desk");
    MemoryUnit depot = cluster.enrol("depot");
    depot.append(null, history);
    depot.flush();
    Dispatcher.HubOpener none =
        () -> {
          throw new IOException("No link.");
        };
    for (int truck = 0; truck < count; truck++) {
      cluster.pass(1_000);
      Terms terms =
          Terms.parse("T" + truck, List.of(), List.of(), List.of("supply:water=1"), "no link");
      new Dispatcher(folder, desk).decide(terms, none, Duration.ZERO);
      desk.flush();
    }
    return cluster;
  }

  private static long bytesToReview(MemoryCluster cluster) throws IOException {
    AuditedMemoryHub hub = new AuditedMemoryHub(cluster.hub);
    Checker checker = new Checker(cluster.roster().cluster());
    Verdict.Valid proof =
        checker.check(Evidence.toFile(List.of(hub.prove(ReadOptions.RECENT).evidence()))).orThrow();
    DecisionAudit audit =
        new DecisionAudit(
            AuditedCopy.at(proof, hub),
            Filter.NONE.between(0L, null),
            checker,
            hub.opener(null),
            Scratch.HEAP,
            new Unheard());
    audit.checkFromLogs();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    audit.reviewOverrides();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static final class Unheard implements DecisionAudit.Listener {
    @Override
    public void problem(FileDecisions.Finding finding) {
      throw new IllegalStateException(finding.toString());
    }

    @Override
    public void reviewed(OverrideReview.Finding finding) {}

    @Override
    public void caution(FileDecisions.Holds valid, List<Caution> cautions) {}

    @Override
    public void readsAll(String why) {}

    @Override
    public void progress(long count, String noun) {}
  }
}
