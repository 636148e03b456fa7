package muster.lab.wait;

import muster.lab.history.Observation;
import muster.lab.scenario.Link;
import muster.lab.scenario.NodeState;

/**
 * What one hub can do in a second, in the bytes that records take on the wire.
 *
 * @param intake the least of what its downlink, its cores and its disk allow
 */
record HubCapacity(double uplink, double intake, double syncMillis) {
  /** A record's head, its share of receipts and inventories, and the headers of packets. */
  private static final double WIRE_BYTES_FOR_EACH_RECORD = 200;

  private static final double WIRE_BYTES_FOR_EACH_PAYLOAD_BYTE = 1.1;

  /** What a warm hub spends when its batches are large. */
  private static final double CPU_SECONDS_FOR_EACH_RECORD = 30e-6;

  private static final double CPU_SECONDS_FOR_EACH_WIRE_BYTE = 8e-9;

  /** A new JVM gets a quarter as much done, until it has run this much code and compiled it. */
  private static final double COLD_SPEED = 0.25;

  private static final double COLD_CODE_MILLIS = 8_000;
  private static final double COMPILING_MILLIS = 8_000;

  /** How long a hub that uses all its cores stays cold. */
  static long coldMillis(NodeState hub, Observation.Started hardware) {
    return (long) ((COMPILING_MILLIS + COLD_CODE_MILLIS / hardware.speed()) / cores(hub, hardware));
  }

  private static double cores(NodeState hub, Observation.Started hardware) {
    return Math.min(hardware.cores(), hub.slowdown().cores());
  }

  static HubCapacity of(
      NodeState hub, Observation.Started hardware, boolean cold, double meanWireBytes) {
    double cores = cores(hub, hardware) * hardware.speed() * (cold ? COLD_SPEED : 1);
    double cpuSecondsForEachByte =
        CPU_SECONDS_FOR_EACH_RECORD / meanWireBytes + CPU_SECONDS_FOR_EACH_WIRE_BYTE;
    double downlink = hub.link().downMbit() * 1e6 / 8;
    return new HubCapacity(
        uplink(hub.link()),
        Math.min(downlink, Math.min(cores / cpuSecondsForEachByte, hardware.diskBytesPerSecond())),
        hardware.syncMillis() + hub.slowdown().syncMillis());
  }

  static double uplink(Link link) {
    return link.upMbit() * 1e6 / 8 * (1 - link.lossPercent() / 100);
  }

  static double wireBytes(double payloadBytes) {
    return WIRE_BYTES_FOR_EACH_RECORD + WIRE_BYTES_FOR_EACH_PAYLOAD_BYTE * payloadBytes;
  }

  /** What it can take from its own units and pass on, once. */
  double asOrigin() {
    return Math.min(uplink, intake);
  }
}
