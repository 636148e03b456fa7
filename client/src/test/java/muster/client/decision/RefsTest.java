package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.count.CountRequest;
import muster.proof.file.ProofFile;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ref names its take at every unit and in a count, however it is spelt. */
class RefsTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%s}";

  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;
  private ProofFile before;

  @BeforeEach
  void sendATruck(@TempDir Path temp) throws IOException {
    cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
    desk.save(ADD.formatted(500));
    before = desk.beginCount(WATER);
    take(depot, "TRUCK-17");
  }

  @Test
  void twoUnitsThatSpellItDifferentlyAreInDoubtAndBothAreCancelled() throws IOException {
    take(desk, "Truck-17");
    assertThat(cluster.hub.view().doubts(WATER)).containsExactly(Cause.ENTERED_TWICE);
    assertThatThrownBy(() -> depot.cancel("TRUCK-17")).hasMessageContaining("several units");

    depot.cancel("TRUCK-17", "desk", "depot");
    depot.flush();
    requireSum(500);
  }

  @Test
  void aCountThatIncludesItDoesNotSubtractItsTakeAgain() throws IOException {
    countIncluding("truck-17");
    requireSum(400);

    cluster.hub.duringNextRead(() -> take(depot, "TRUCK-18"));
    desk.count(WATER, 300, "TRUCK-18");
    desk.flush();
    requireSum(300);
  }

  @Test
  void aTextThatAlsoNamesADeliveryIsRefused() throws IOException {
    depot.save(ADD.formatted("40,'name':'TRUCK-17'"));

    assertThatThrownBy(() -> countIncluding("TRUCK-17")).hasMessageContaining("also names");
  }

  @Test
  void aLaterTakeUnderAnIncludedNameIsSubtracted() throws IOException {
    countIncluding("TRUCK-17", "WB-9");
    take(depot, "WB-9");

    requireSum(300);
  }

  private void countIncluding(String... texts) throws IOException {
    desk.count(
        new CountRequest(MemoryUnit.found(WATER, 400, texts), before, true, null, List.of()));
    desk.flush();
  }

  private static void take(MemoryUnit unit, String ref) throws IOException {
    assertThat(unit.takes(ref, WATER, 100)).isTrue();
    unit.flush();
  }

  private void requireSum(long amount) {
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(amount);
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();
  }
}
