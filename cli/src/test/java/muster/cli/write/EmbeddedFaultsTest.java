package muster.cli.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import muster.cli.cluster.ClusterFolder;
import muster.cli.read.RunningCluster;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.io.folder.ClusterPlan;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The parts that an app gives its unit may throw on the unit's own threads. */
@Timeout(value = 900, threadMode = SEPARATE_THREAD)
class EmbeddedFaultsTest {
  private static final FieldRecord NOTE =
      FieldRecord.of("note", "n", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[0]);

  @TempDir private Path temp;

  @Test
  void aListenerThatThrowsStopsNothing() throws IOException {
    UnitOptions options = UnitOptions.defaults().withListener(_ -> failWhileSyncing());
    try (RunningCluster cluster = new RunningCluster(temp);
        Unit unit = Unit.open(cluster.folder.unit(0), options)) {
      appendThree(unit);
      assertThat(unit.flush(RunningCluster.PATIENCE).saved()).isEqualTo(3);
    }
  }

  @Test
  void noAppendWaitsForAThreadThatHasDied() throws IOException {
    var plan = ClusterPlan.of(ClusterPlan.loopback(1, 1), 1, 0, 0);
    Path folder = ClusterFolder.create(temp.resolve("c"), plan).unit(0);
    UnitOptions offline = UnitOptions.defaults().withHubs(List.of());
    UnitOptions options =
        offline.withClock(() -> {
          failWhileSyncing();
          return offline.clock().get();
        });
    try (Unit unit = Unit.open(folder, options)) {
      appendThree(unit);
    }
    try (Unit unit = Unit.open(folder, offline)) {
      assertThat(unit.progress().queued()).isEqualTo(3);
    }
  }

  @Test
  void theFolderIsNotFreeWhileOneOfTheUnitsThreadsCouldStillWrite() throws Exception {
    var plan = ClusterPlan.of(ClusterPlan.loopback(1, 1), 1, 0, 0);
    Path folder = ClusterFolder.create(temp.resolve("c"), plan).unit(0);
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    UnitOptions offline = UnitOptions.defaults().withHubs(List.of());
    UnitOptions options =
        offline.withClock(() -> {
          if (Thread.currentThread().getName().equals("unit-sync") && paused.complete(true)) {
            resumed.join();
          }
          return offline.clock().get();
        });
    Unit unit = Unit.open(folder, options);
    unit.submit(NOTE);
    paused.join();

    Thread closing = Thread.ofPlatform().start(() -> Uncheck.run(unit::close));
    while (closing.isAlive() && closing.getState() != Thread.State.WAITING) {
      Thread.sleep(10);
    }
    boolean waited = closing.isAlive();
    resumed.complete(true);
    closing.join();

    assertThat(waited).isTrue();
    try (Unit again = Unit.open(folder, offline)) {
      assertThat(again.progress().queued()).isEqualTo(1);
    }
  }

  @Test
  void aListenerMayCloseItsUnit() throws IOException {
    CompletableFuture<Unit> opened = new CompletableFuture<>();
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    UnitOptions options =
        UnitOptions.defaults()
            .withListener(news -> {
              if (news.saved() == 1) {
                Uncheck.run(opened.join()::close);
                closed.complete(true);
              }
            });
    try (RunningCluster cluster = new RunningCluster(temp)) {
      opened.complete(Unit.open(cluster.folder.unit(0), options));
      opened.join().submit(NOTE);
      closed.join();
      try (Unit again = Unit.open(cluster.folder.unit(0), UnitOptions.defaults())) {
        assertThat(again.flush(RunningCluster.PATIENCE).saved()).isEqualTo(1);
      }
    }
  }

  private static void appendThree(Unit unit) throws IOException {
    for (int i = 0; i < 3; i++) {
      unit.append(NOTE);
    }
  }

  /** The exception is a checked one, as Kotlin may throw anywhere. */
  @SuppressWarnings("unchecked")
  private static <E extends Exception> void failWhileSyncing() throws E {
    if (Thread.currentThread().getName().equals("unit-sync")) {
      throw (E) new IOException("a fault in the app");
    }
  }
}
