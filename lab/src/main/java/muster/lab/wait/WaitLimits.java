package muster.lab.wait;

/** How long each kind of wait may be, in milliseconds. docs/waits.md lists them. */
final class WaitLimits {
  /** A save waits for two syncs at the unit's hub, and for two at its peers. */
  private static final int SYNCS_TO_ACCEPT = 2;

  private static final int SYNCS_TO_SAVE = 4;

  /** Units that share a thin link may take turns of this many records. */
  private static final int RECORDS_IN_A_TURN = 8;

  private WaitLimits() {}

  /** With a record waiting, and none saved. */
  static double stall(SteadyPeriod period, int unit, double wireBytes) {
    return Math.max(4_500 + saving(period.outlook(unit)), turn(period, unit, wireBytes));
  }

  /** A record that takes longer is not saved at the normal latency. */
  static double normal(UnitOutlook unit) {
    return 1_500 + saving(unit);
  }

  static double hangover(double idealMillis) {
    return 5_000 + 2 * idealMillis;
  }

  /** What a hangover should take, though a run fails only by {@link #hangover}. */
  static double hangoverGoal(double idealMillis) {
    return 2_000 + 1.3 * idealMillis;
  }

  static double accepting(UnitOutlook unit) {
    return 1_000 + 3 * unit.roundTripMillis() + SYNCS_TO_ACCEPT * unit.syncMillis();
  }

  /** For a unit to find a hub, after those in its reach have changed. */
  static double moving(UnitOutlook unit) {
    return Math.max(1, unit.lostHubs()) * (2_000 + 4 * unit.roundTripMillis());
  }

  static double firstSave(UnitOutlook unit) {
    return 1_000 + saving(unit);
  }

  static double withinFairShare(SteadyPeriod period, int unit, double wireBytes) {
    return Math.max(Math.max(1_000, saving(period.outlook(unit))), turn(period, unit, wireBytes));
  }

  private static double saving(UnitOutlook unit) {
    return 10 * unit.roundTripMillis() + SYNCS_TO_SAVE * unit.syncMillis();
  }

  private static double turn(SteadyPeriod period, int unit, double wireBytes) {
    return 1e3 * RECORDS_IN_A_TURN * wireBytes / period.fairShare(unit);
  }
}
