package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import muster.hub.read.LastComplete;
import muster.hub.read.PauseWatch;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Isolation;
import muster.protocol.prove.Prover;
import muster.protocol.view.HubView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a hub says of a cut: whether it can prove, and when its copy was last complete. */
class KnowingOfACutTest {
  /** The first {@code size} records of a unit were saved by this time. */
  private record Saved(long unit, long size, long timeMillis) {}

  private ScriptedCluster stage = new ScriptedCluster(5, 1, 0);

  @Test
  void aStutterIsWaitedOutHoweverOftenItComes() {
    for (int stutter = 0; stutter < 3; stutter++) {
      stage.isolate(stage.unit(0), 0);
      neverGivesUpFor(7_000);
      stage.world.network.heal();
      neverGivesUpFor(4_000);
    }
  }

  @Test
  void aThinLinkAndAHubsOwnPauseAreNoCut() {
    stage.world.network.throttle(stage.hub(0), 1_000);
    stage.add(stage.unit(0), new int[200]);
    neverGivesUpFor(40_000);
    stage.world.network.unthrottle();

    stage.hub(0).pause();
    stage.run(60_000);
    stage.hub(0).resume();

    neverGivesUpFor(15_000);
  }

  @Test
  void aLastingCutIsKnownUntilTheFirstProofAfterIt() {
    stage.isolate(stage.unit(0), 0, 1);
    stage.until(() -> isolation().stopsProving());
    assertThat(isolation().stopsSaving()).as("two hubs can save").isFalse();
    assertThat(Isolation.of(stage.view(2), stage.hub(2).now()).stopsProving()).isTrue();
    stage.isolate(stage.unit(0), 0);
    stage.until(() -> isolation().stopsSaving());

    stage.world.network.heal();
    Moment healed = stage.hub(0).now();

    while (isolation().stopsProving()) {
      assertThat(Prover.currentSince(stage.view(0), healed)).isFalse();
      stage.run(1);
    }
  }

  /** The hub's note outlives its restarts, and also the loss or the rollback of its store. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anAnswerHasAllThatWasSavedBeforeTheTimeThatItGives(long seed) {
    stage = new ScriptedCluster(5, 1, 0, seed);
    SplittableRandom random = new SplittableRandom(seed);
    SimHub hub = stage.hub(0);
    SimHub.Copy old = hub.copy();
    LastComplete source = startedWith(null);
    LastComplete.Note note = null;
    List<Saved> saved = new ArrayList<>();
    Map<Boolean, Integer> provisional = new HashMap<>();
    for (int step = 0; step < 30; step++) {
      int drawn = random.nextInt(8);
      switch (drawn) {
        case 0, 1 -> stage.isolate(stage.unit(0), 0);
        case 2, 3 -> stage.world.network.heal();
        case 4 -> hub.setClockOff(random.nextBoolean() ? 0 : random.nextLong(-99_000, 99_000));
        case 5 -> old = hub.copy();
        case 6 -> hub.restart();
        default -> {
          stage.world.harm(hub);
          hub.replaceDisk(old, true);
          hub.start();
        }
      }
      source = drawn >= 6 ? startedWith(note) : source;
      for (int second = random.nextInt(1, 12); second > 0; second--) {
        SimUnit unit = stage.unit(random.nextInt(3));
        stage.add(unit, 1);
        stage.run(1_000);
        saved.add(new Saved(unit.id, unit.progress().saved(), trueMillis()));
        HubView view = stage.view(0);
        LastComplete.Note found = view == null ? null : source.look(view);
        note = found == null ? note : found;
        if (view != null) {
          Claim claim = Prover.prove(view, hub.now(), ScriptedCluster.MAX_AGE_MILLIS);
          Long timeMillis = source.timeFor(claim, view, hub.now());
          provisional.merge(claim.asOf() == null && timeMillis != null, 1, Integer::sum);
          assertThat(saved)
              .filteredOn(one -> timeMillis != null && one.timeMillis < timeMillis - 2_000)
              .allMatch(one -> claim.proof().frontier().sizeOf(one.unit) >= one.size);
        }
      }
    }
    assertThat(provisional).as("provisional answers that gave a time").containsKey(true);
  }

  private LastComplete startedWith(LastComplete.Note note) {
    SimHub hub = stage.hub(0);
    return new LastComplete(hub::now, new PauseWatch(hub::now, () -> 0, List.of()), note);
  }

  private long trueMillis() {
    return SimWorld.EPOCH_MILLIS + stage.world.scheduler.millis();
  }

  private Isolation isolation() {
    return Isolation.of(stage.view(0), stage.hub(0).now());
  }

  private void neverGivesUpFor(long millis) {
    for (long passed = 0; passed < millis; passed += 100) {
      assertThat(isolation().stopsProving()).as("after %d ms", passed).isFalse();
      stage.run(100);
    }
  }
}
