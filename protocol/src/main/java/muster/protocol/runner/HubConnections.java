package muster.protocol.runner;

import java.util.List;
import muster.protocol.node.Effect;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.transport.mesh.Mesh;

/** A hub's links, and the threads that work for them. Each call does an {@link Effect}. */
public interface HubConnections {
  void toPeer(int hub, Message message);

  void broadcast(List<Integer> hubs, int signers, PeerMessage.Bundle bundle);

  void forward(List<Integer> hubs, PeerMessage.Bundle bundle);

  void toUnit(long session, Message message);

  void serve(int hub, PeerMessage.Pull pull);

  void fetch(PeerMessage.Pull pull);

  void check(Effect.Check heads);

  void advise(Mesh.Advice advice);

  /** Has what is queued leave without the wait for a slow round. */
  void flush();
}
