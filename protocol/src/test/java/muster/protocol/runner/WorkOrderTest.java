package muster.protocol.runner;

import static muster.protocol.runner.WorkOrder.Kind.ACCEPTING;
import static muster.protocol.runner.WorkOrder.Kind.RECORDS;
import static muster.protocol.runner.WorkOrder.Kind.STEERING;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.protocol.runner.WorkOrder.Kind;
import org.junit.jupiter.api.Test;

class WorkOrderTest {
  private static final long MILLI = 1_000_000;

  private final List<Long> toldMicros = new ArrayList<>();
  private final WorkOrder order = new WorkOrder(toldMicros::add);
  private final List<String> done = new ArrayList<>();

  @Test
  void aHubThatKeepsUpDoesAllAsItCame() {
    add(RECORDS, 0, "bundle");
    add(STEERING, 0, "inventory");
    add(RECORDS, 10, "next bundle");
    add(ACCEPTING, 200, "batch");

    assertThat(doAllAt(200)).containsExactly("bundle", "inventory", "next bundle", "batch");
    assertThat(toldMicros).isEmpty();
  }

  @Test
  void unitsPassRecordsThatTheHubIsFarBehindWith() {
    add(RECORDS, 0, "bundle");
    add(ACCEPTING, 280, "batch");

    assertThat(doAllAt(300)).containsExactly("batch", "bundle");
  }

  @Test
  void receiptsPassRecordsThatTheHubIsFarBehindWith() {
    add(RECORDS, 0, "bundle");
    add(STEERING, 2_700, "receipt");
    add(STEERING, 2_990, "new inventory");

    assertThat(doAllAt(3_000)).containsExactly("receipt", "bundle", "new inventory");
    assertThat(toldMicros).containsExactly(3_000_000L, 3_000_000L);
  }

  @Test
  void noKindWaitsForEverBehindTheUnits() {
    add(RECORDS, 0, "bundle");
    add(STEERING, 19_000, "receipt");
    add(ACCEPTING, 19_900, "batch");

    assertThat(doAllAt(20_000)).containsExactly("bundle", "receipt", "batch");
  }

  private void add(Kind kind, long atMillis, String name) {
    order.add(new WorkOrder.Task(kind, atMillis * MILLI, () -> done.add(name)));
  }

  private List<String> doAllAt(long millis) {
    for (Runnable next; (next = order.next(millis * MILLI)) != null; ) {
      next.run();
    }
    return done;
  }
}
