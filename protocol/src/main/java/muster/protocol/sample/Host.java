package muster.protocol.sample;

import java.util.List;
import muster.proof.log.Run;
import muster.protocol.replica.Damage;
import muster.protocol.wire.Message;

/** The hub around a {@link SampleNode}. No call may wait, or call the node back. */
public interface Host {
  /** Sends to a hub. With no connection, or a full queue, the message is dropped. */
  void send(int hub, Message message);

  /** Hands rebuilt records to the hub's own node, which checks them like any others. */
  void ingest(Run run);

  /** Tells the hub's own node what a peer has been caught at. */
  void suspect(int hub, String reason);

  /** Something that an operator should be able to read. */
  void log(String text);

  /** The ranges of the replica that are known to be unreadable. */
  List<Damage> damage();

  /** The processor time that the node's thread has used, which its budgets are charged with. */
  long cpuNanos();
}
