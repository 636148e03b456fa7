package muster.lab.wait;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import muster.lab.draw.FaultFamily;
import muster.lab.draw.SmallDraw;
import muster.lab.scenario.Link;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Timeline;
import org.junit.jupiter.api.Test;

/**
 * On the basic draws, two bounds can be worked out by hand from the thinnest links. Whatever breaks
 * one of those must fail the judge too.
 */
class PlainBoundsTest {
  @Test
  void theJudgeIsAtLeastAsStrict() {
    int stalled = 0;
    int late = 0;
    for (int seed = 1; seed <= 400; seed++) {
      SmallDraw draw = SmallDraw.of(FaultFamily.BASIC, seed);
      MadeUpRun run =
          new MadeUpRun(draw.text(), draw.quorum().receipts(), draw.quorum().witnesses());
      PlainBounds bounds = new PlainBounds(run);
      Random random = new Random(seed);
      double perSecond = bounds.rate + random.nextDouble(0.1, 1) * (bounds.capacity - bounds.rate);
      run.saveInOrder(_ -> true, perSecond, 10_000, bounds.healMillis + random.nextInt(7_000));

      Waits waits = run.judge();

      if (bounds.stalled()) {
        assertThat(waits.failed(Waits.Kind.STALL)).as(draw.name()).isTrue();
        stalled++;
      }
      if (bounds.late()) {
        assertThat(waits.failed(Waits.Kind.HANGOVER)).as(draw.name()).isTrue();
        late++;
      }
    }
    assertThat(List.of(stalled, late)).allMatch(count -> count > 30);
  }

  /** Both count from the end of the fault. */
  private static final class PlainBounds {
    private static final double RECORDS_FOR_EACH_MBIT = 1e6 / 8 / 1_400;

    final MadeUpRun run;
    final List<Link> links;
    final Scenario.Event fault;
    final int healMillis;
    final double rate;
    final double capacity;
    final double tenRoundTripsMillis;

    PlainBounds(MadeUpRun run) {
      this.run = run;
      links = Timeline.of(run.scenario).initial().hubs().stream().map(NodeState::link).toList();
      fault = run.scenario.events().getFirst();
      healMillis = (int) (fault.atMillis() + fault.forMillis());
      rate = run.scenario.rateAt(0);
      double thinnestMbit = of(link -> Math.min(link.upMbit(), link.downMbit())).getMin();
      double copiesMbit = of(Link::upMbit).getSum() / (links.size() - 1) / 1.5;
      capacity = RECORDS_FOR_EACH_MBIT * Math.min(thinnestMbit, copiesMbit);
      tenRoundTripsMillis = 20 * of(Link::delayMillis).getMax();
    }

    private DoubleSummaryStatistics of(ToDoubleFunction<Link> figure) {
      return links.stream().mapToDouble(figure).summaryStatistics();
    }

    /** Some unit had a record waiting, and none saved, for 5 s and ten round trips. */
    boolean stalled() {
      for (RecordTimes unit : run.units) {
        int lastMillis = healMillis;
        for (int i = 0; i < unit.count(); i++) {
          int gapMillis = unit.savedMillis()[i] - Math.max(lastMillis, unit.dueMillis()[i]);
          if (gapMillis > 5_000 + tenRoundTripsMillis) {
            return true;
          }
          lastMillis = Math.max(lastMillis, unit.savedMillis()[i]);
        }
      }
      return false;
    }

    /** A slow save came after 5 s and twice what all the records of the fault's time need. */
    boolean late() {
      double deadlineMillis = healMillis + 5_000 + 2 * rate * fault.forMillis() / (capacity - rate);
      for (RecordTimes unit : run.units) {
        for (int i = 0; i < unit.count(); i++) {
          int savedMillis = unit.savedMillis()[i];
          if (savedMillis > deadlineMillis
              && savedMillis - unit.dueMillis()[i] > 2_000 + tenRoundTripsMillis) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
