package muster.lab.wait;

import muster.lab.scenario.Scenario;
import muster.lab.scenario.Skew;

/** What a scenario's units are planned to write, in bytes on the wire, without its bursts. */
final class OfferedLoad {
  final double meanWireBytes;
  private final Scenario scenario;
  private final Skew shares;

  OfferedLoad(Scenario scenario) {
    this.scenario = scenario;
    this.shares = new Skew(scenario.units(), scenario.unitSkew());
    this.meanWireBytes = HubCapacity.wireBytes(scenario.meanPayloadBytes());
  }

  double bytesPerSecondAt(long atMillis) {
    return atMillis < scenario.durationMillis()
        ? scenario.rateAt((double) atMillis) * meanWireBytes
        : 0;
  }

  double shareOf(int unit) {
    return shares.share(unit);
  }
}
