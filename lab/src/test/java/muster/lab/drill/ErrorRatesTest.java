package muster.lab.drill;

import static muster.protocol.sample.StripeFinding.Verdict.AVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import muster.lab.drill.SamplingRig.RigHub;
import muster.lab.lie.CellLie;
import muster.protocol.sample.StoppingRule;
import muster.protocol.wire.Message;
import muster.protocol.wire.SampleMessage.Cells;
import muster.protocol.wire.SampleMessage.Declined;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Counts the mistakes of the real sampler at 60 hubs, 18 of them down, under a bound that is loose
 * enough for there to be some, and holds the counts to what the rule in spec/sampling.md predicts.
 */
class ErrorRatesTest {
  private static final int TRIALS = Integer.getInteger("muster.trials", 600);
  private static final int ASKED = 42;
  private static final int NEEDED = 20;
  private static final StoppingRule LOOSE = new StoppingRule(0.25);

  private static SamplingRig rig;
  private static MadeLog log;
  private static List<RigHub> up;

  @BeforeAll
  static void codeOneStripe() {
    rig = new SamplingRig(60, 18, LOOSE);
    up = rig.hubs.subList(0, ASKED);
    log = rig.preload(0, 160_000, up);
    up.forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(3_000);
    rig.sample(up.getFirst(), log);
    rig.samplersOnly = true;
    assertThat(up).allMatch(hub -> hub.shelf.last(log) != null);
  }

  /** The best that a lost stripe can do: 19 whole columns, and the rest one cell short of half. */
  @Test
  void aLostStripeIsCalledAvailableAsOftenAsTheFormulaSays() {
    for (RigHub hub : up) {
      hub.outgoing = hub.id < NEEDED - 1 ? told -> told : CellLie.UNDER_HALF.teller();
    }
    int cells = up.getFirst().shelf.last(log).stripe().cells();
    double each = 0.5 - 1.0 / cells;
    double expected =
        chanceOfAvailable(
            NEEDED - 1, stage -> Math.pow(each, samplesBy(stage) - samplesBy(stage - 1)));
    assertThat(expected).isBetween(0.02, LOOSE.target());
    assertAgrees("false available", shareAvailable(), expected);
  }

  @Test
  void aHealthyStripeRaisesAnAlarmAsOftenAsTheFormulaSays() {
    double loss = 0.25;
    SplittableRandom random = new SplittableRandom(2);
    UnaryOperator<Message> flaky =
        told ->
            told instanceof Cells cells && !cells.cells().isEmpty() && random.nextDouble() < loss
                ? new Declined(cells.id())
                : told;
    up.forEach(hub -> hub.outgoing = hub.id == 0 ? told -> told : flaky);
    double expected = 1 - chanceOfAvailable(1, _ -> 1 - loss);
    assertThat(expected).isGreaterThan(0.02);
    assertAgrees("false alarm", 1 - shareAvailable(), expected);
  }

  private static int samplesBy(int stage) {
    return LOOSE.samplesBy(ASKED, NEEDED, stage);
  }

  private static double shareAvailable() {
    int available = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      available += rig.sample(up.getFirst(), log).verdict() == AVAILABLE ? 1 : 0;
    }
    return (double) available / TRIALS;
  }

  private static void assertAgrees(String what, double measured, double expected) {
    double deviation = Math.sqrt(expected * (1 - expected) / TRIALS);
    System.out.printf(
        "%s: measured %.4f, formula %.4f, deviation %.4f, %d trials%n",
        what, measured, expected, deviation, TRIALS);
    assertThat(measured).as(what).isCloseTo(expected, within(3.5 * deviation));
  }

  /** {@code sure} hubs always pass, and each other that is left passes a stage by that chance. */
  private static double chanceOfAvailable(int sure, IntToDoubleFunction passes) {
    double[] left = new double[ASKED - sure + 1];
    left[ASKED - sure] = 1;
    double available = 0;
    for (int stage = 1; stage <= StoppingRule.STAGES; stage++) {
      double chance = passes.applyAsDouble(stage);
      double[] next = new double[left.length];
      for (int before = 0; before < left.length; before++) {
        double ways = 1;
        for (int after = 0; after <= before; after++) {
          next[after] +=
              left[before] * ways * Math.pow(chance, after) * Math.pow(1 - chance, before - after);
          ways *= (before - after) / (after + 1.0);
        }
      }
      for (int after = 0; after < next.length; after++) {
        if (LOOSE.isMet(ASKED, sure + after, NEEDED, stage)) {
          available += next[after];
          next[after] = 0;
        }
      }
      left = next;
    }
    return available;
  }
}
