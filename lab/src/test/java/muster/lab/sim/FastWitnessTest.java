package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import muster.proof.check.Checker;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose clocks are in the proof of a decision at hub 0. Any two of three hubs are a quorum. */
class FastWitnessTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final ScriptedCluster stage = new ScriptedCluster(3, 1, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOneFastClockIsLeftOut(boolean lean) {
    for (int fast = 0; fast < 3; fast++) {
      setOnlyClockOff(fast, DAY_MILLIS);

      assertThat(witnesses(lean)).doesNotContain(fast);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butItServesWhenAnotherHubHasJustHung(boolean lean) {
    setOnlyClockOff(1, DAY_MILLIS);
    stage.hub(2).pause();
    long startMillis = stage.world.scheduler.millis();

    assertThat(witnesses(lean)).containsExactly(0, 1);
    assertThat(stage.world.scheduler.millis() - startMillis).isLessThan(3_000);
  }

  private void setOnlyClockOff(int hub, long millis) {
    stage.world.hubs.forEach(each -> each.setClockOff(0));
    stage.hub(hub).setClockOff(millis);
    stage.run(3 * ScriptedCluster.MAX_AGE_MILLIS);
  }

  private List<Integer> witnesses(boolean lean) {
    Hash challenge = Hash.random(stage.world.random);
    Moment asked = stage.hub(0).now();
    stage.hub(0).handle(new Event.Challenge(challenge));
    stage.until(() -> answer(challenge, asked, lean) != null);
    Claim claim = Objects.requireNonNull(answer(challenge, asked, lean));
    Hash cluster = stage.world.cluster;
    Attestation signed =
        Attestation.sign(cluster, stage.hub(0).key(), 0, claim.proof(), Label.COMPLETE, 0, 0);
    return new Checker(cluster)
        .check(ProofFile.of(claim.proof(), signed), challenge)
        .orThrow()
        .currency()
        .witnesses();
  }

  private @Nullable Claim answer(Hash challenge, Moment asked, boolean lean) {
    Moment now = stage.hub(0).now();
    if (lean) {
      return new Prover().proveLean(stage.view(0), now, asked, asked, challenge);
    }
    return Prover.seemsToAnswer(stage.view(0), now, challenge)
        ? new Prover().proveAfter(stage.view(0), now, Long.MAX_VALUE, challenge)
        : null;
  }
}
