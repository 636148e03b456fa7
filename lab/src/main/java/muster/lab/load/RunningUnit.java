package muster.lab.load;

import java.io.IOException;
import java.util.List;
import muster.lab.scenario.NodeState;
import muster.proof.log.FieldRecord;

/** A unit from one start to the next. One thread gives it its orders. */
public interface RunningUnit {
  /** Takes on a state that needs no new start. */
  void follow(NodeState next);

  /** Waits briefly until a hub has said where the unit's log ends. */
  void awaitHubs() throws IOException;

  /** Hands over consecutive serials. A full disk refuses them, and they are never made again. */
  void submit(int firstSerial, List<FieldRecord> records) throws IOException;

  /** Safe on any thread. */
  boolean allSaved();

  /** Loses whatever the outbox has not synced. */
  void cutPower() throws IOException;
}
