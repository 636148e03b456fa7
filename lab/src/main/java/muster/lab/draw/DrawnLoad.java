package muster.lab.draw;

import java.util.List;
import java.util.stream.IntStream;
import muster.lab.scenario.Scenario;
import muster.lab.scenario.Scenario.Op;
import muster.lab.scenario.Skew;

/**
 * What the units of a draw write.
 *
 * @param streamMbit all of it at the plan's rate, as one hub receives it
 * @param unitMbit each unit's part of that
 */
record DrawnLoad(
    List<Scenario.Kind> kinds,
    double unitSkew,
    double hubSkew,
    double streamMbit,
    List<Double> unitMbit) {
  /** Heads, inventories, receipts and packets' headers. */
  private static final double WIRE_BYTES_FOR_EACH_PAYLOAD_BYTE = 1.3;

  static DrawnLoad draw(Dice dice, DrawPlan plan) {
    // One photo would take a thin unit's link for a minute, whatever hubs did.
    double photos = plan.has(Hardship.THIN_UNITS) ? 0 : dice.whole(5, 20) / 1e4;
    double casualties = dice.between(0.1, 0.3);
    double roads = dice.between(0.1, 0.4);
    double supplies = Math.round(1e4 * (1 - photos - casualties - roads)) / 1e4;
    List<Scenario.Kind> kinds =
        List.of(
            new Scenario.Kind("supply", Op.ADD, supplies, dice.whole(80, 250), 900, 40_000, 1),
            new Scenario.Kind(
                "casualty", Op.LOG, casualties, 450, dice.whole(1_500, 3_000), 600_000, 0.4),
            new Scenario.Kind("road", Op.SET, roads, 100, dice.whole(400, 1_200), 6_000, 1.1),
            new Scenario.Kind(
                "photo", Op.LOG, photos, 15_000, dice.whole(60_000, 300_000), 600_000, 0));
    double meanBytes = kinds.stream().mapToDouble(kind -> kind.share() * meanBytes(kind)).sum();
    double streamMbit = plan.rate() * meanBytes * WIRE_BYTES_FOR_EACH_PAYLOAD_BYTE * 8 / 1e6;
    double unitSkew = dice.between(0.6, 0.9);
    Skew shares = new Skew(plan.units(), unitSkew);
    List<Double> unitMbit =
        IntStream.range(0, plan.units()).mapToObj(unit -> streamMbit * shares.share(unit)).toList();
    return new DrawnLoad(kinds, unitSkew, dice.between(0.3, 0.8), streamMbit, unitMbit);
  }

  /** The lightest units, as many as together send no more than this. */
  List<Integer> lightest(double mbit) {
    int first = unitMbit.size() - 1;
    for (double sum = unitMbit.get(first); first > 0 && sum + unitMbit.get(first - 1) <= mbit; ) {
      sum += unitMbit.get(--first);
    }
    return IntStream.range(first, unitMbit.size()).boxed().toList();
  }

  private static double meanBytes(Scenario.Kind kind) {
    return (kind.maxBytes() - kind.minBytes())
        / StrictMath.log((double) kind.maxBytes() / kind.minBytes());
  }
}
