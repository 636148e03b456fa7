package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import muster.hub.pace.LastingLag;
import muster.hub.read.Need;
import muster.hub.read.ProofBuilder;
import muster.hub.read.SharedProof;
import org.junit.jupiter.api.Test;

/** How often a fresh read that waits has the prover woken. It is shown a view each millisecond. */
class WaitingReadTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private final ProofBuilder builder =
      new ProofBuilder(stage.hub(0)::now, new LastingLag(), () -> rung = true, _ -> {});
  private boolean rung;

  @Test
  void itSleepsWhileTooFewHubsAreHeard() {
    stage.isolate(stage.unit(0), 0);
    stage.run(100);
    CompletableFuture<SharedProof> read = ask(0);

    assertThat(turnsIn(2_000)).isEqualTo(1);
    stage.world.network.heal();
    turnsIn(15_000);

    assertThat(read).isCompleted();
  }

  @Test
  void itLooksSeldomForALateRecordAndStillFindsItSoon() {
    CompletableFuture<SharedProof> read = ask(1);
    turnsIn(4_000);

    assertThat(turnsIn(1_000)).isBetween(10, 25);
    stage.add(stage.unit(0), 1);
    stage.until(() -> stage.held(0, stage.unit(0)) == 1);
    turnsIn(60);

    assertThat(read).isCompleted();
  }

  @Test
  void aHubWhoseClockIsFarBehindIsAWitnessOnlyIfItIsNeeded() {
    stage.hub(1).setClockOff(-3_600_000);
    stage.run(5_000);
    for (int read = 0; read < 10; read++) {
      assertThat(freshWitnesses()).doesNotContain(1);
    }

    stage.isolate(stage.unit(0), 0, 1, 2);

    assertThat(freshWitnesses()).contains(1);
  }

  private List<Integer> freshWitnesses() {
    CompletableFuture<SharedProof> read = ask(0);
    turnsIn(5_300);
    assertThat(read).isCompleted();
    return read.join().claim().proof().parse().testimonies().stream()
        .map(testimony -> testimony.witness().inventory().hub())
        .toList();
  }

  private CompletableFuture<SharedProof> ask(long records) {
    builder.publish(stage.view(0));
    return builder.meeting(new Need(stage.hub(0).now(), stage.unit(0).id, records, null));
  }

  private int turnsIn(int millis) {
    int turns = 0;
    for (int i = 0; i < millis; i++) {
      stage.run(1);
      builder.publish(stage.view(0));
      if (rung) {
        rung = false;
        builder.turn();
        turns++;
      }
    }
    return turns;
  }
}
