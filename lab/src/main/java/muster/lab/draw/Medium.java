package muster.lab.draw;

import muster.lab.scenario.Link;

/** What connects a hub. Caps are drawn as multiples of the stream of records at its peak. */
enum Medium {
  FIBRE,
  RADIO,
  LOW_ORBIT,
  /** Its downlink is thinner than the stream, so such a hub must lag, and slow nobody. */
  GEOSTATIONARY;

  private static final double LEAST_MBIT = 3;

  /** How common it is in one network, beside the others. */
  double drawWeight(Dice dice) {
    return switch (this) {
      case FIBRE -> dice.between(2, 6);
      case RADIO, LOW_ORBIT -> dice.between(1, 4);
      case GEOSTATIONARY -> dice.between(0.2, 1);
    };
  }

  Link drawLink(Dice dice, double streamMbit) {
    Link relative =
        switch (this) {
          case FIBRE -> between(dice, new Link(8, 1, 0, 3.3, 3.3), new Link(40, 8, 0.7, 6.7, 6.7));
          case RADIO -> between(dice, new Link(20, 4, 0.3, 0.2, 1.4), new Link(60, 25, 2, 1, 2.7));
          case LOW_ORBIT ->
              between(dice, new Link(22, 8, 0.5, 0.1, 1.4), new Link(50, 30, 1.5, 0.3, 2.1));
          case GEOSTATIONARY ->
              between(dice, new Link(270, 10, 0.3, 0.02, 0.1), new Link(330, 60, 2, 0.07, 0.53));
        };
    return relative.with(
        new Link.Change(
            null,
            null,
            null,
            Dice.rounded(Math.max(LEAST_MBIT, relative.upMbit() * streamMbit)),
            Dice.rounded(Math.max(LEAST_MBIT, relative.downMbit() * streamMbit)),
            null));
  }

  private static Link between(Dice dice, Link least, Link most) {
    return new Link(
        dice.between(least.delayMillis(), most.delayMillis()),
        dice.between(least.jitterMillis(), most.jitterMillis()),
        dice.between(least.lossPercent(), most.lossPercent()),
        dice.between(least.upMbit(), most.upMbit()),
        dice.between(least.downMbit(), most.downMbit()));
  }
}
