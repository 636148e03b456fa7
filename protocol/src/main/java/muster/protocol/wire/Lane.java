package muster.protocol.wire;

import muster.transport.circuit.TrafficClass;

/** Whether a pull is a small repair, which goes ahead of live records, or takes what they leave. */
public enum Lane {
  LIVE,
  BULK;

  public TrafficClass trafficClass() {
    return this == LIVE ? TrafficClass.REPAIR : TrafficClass.BULK;
  }
}
