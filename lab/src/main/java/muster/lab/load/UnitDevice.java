package muster.lab.load;

import java.io.IOException;
import muster.lab.scenario.NodeState;

/** What one unit runs on. It outlives the unit's power cuts. */
public interface UnitDevice {
  /** Whether an earlier process on this machine has run the unit. */
  boolean wasStarted();

  /** Keeps a copy of the unit's disk, for a later start from that time. */
  void backUp(long atMillis) throws IOException;

  RunningUnit start(NodeState state) throws IOException;
}
