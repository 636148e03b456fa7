package muster.protocol.runner;

import java.util.List;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Gathered;
import muster.protocol.view.HubView;

/** The program in which a hub's node runs: its clock, its timer and its readers. */
public interface HubHost {
  Moment now();

  /** Sets the one timer. When it rings, the node is to get a tick with the state of the links. */
  void wakeAt(long monotonicNanos);

  /** Whether a reader waits for a fresh proof. It is asked before each event. */
  boolean hasWaitingRead();

  /** Says whom to admit and dial from now on. */
  void enrol(Roster roster, List<Integer> peers);

  void publish(HubView view);

  void log(boolean warning, String text);

  void recheck(Effect.Confirm job);

  /** Answers a caller that has asked for confirmations. */
  void gathered(long ticket, Gathered gathered);

  /** Answers a caller that has brought a run. */
  void ingested(Effect.Ingested outcome);
}
