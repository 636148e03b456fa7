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
import muster.proof.merge.Filter;
import muster.proof.scratch.Scratch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work of reviewing overrides, counted in the bytes that it allocates. */
class AuditCostTest {
  private static final String DELIVERY = "{'kind':'supply','key':'water','op':'add','value':5}";

  @TempDir private Path temp;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/audit-reads-key-again-for-each-override.md",
      withExceptions = AssertionError.class)
  void manyOverridesOfOneSumCostLittleMoreThanOne() throws IOException {
    long forOne = bytesToReview(withOverrides(1));

    assertThat(bytesToReview(withOverrides(40))).isLessThan(4 * forOne);
  }

  /** They take from a sum of 500 deliveries. */
  private MemoryCluster withOverrides(int count) throws IOException {
    Path folder = Files.createDirectory(temp.resolve("with-" + count));
    MemoryCluster cluster = new MemoryCluster(folder);
    MemoryUnit desk = cluster.enrol("desk");
    cluster.enrol("depot").save(Collections.nCopies(500, DELIVERY).toArray(String[]::new));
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
