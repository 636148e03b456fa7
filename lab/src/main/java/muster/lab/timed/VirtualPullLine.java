package muster.lab.timed;

import java.util.function.Consumer;
import muster.protocol.runner.PullQueue;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Wire;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Answers a hub's pulls from the store, in one class of its circuit. */
record VirtualPullLine(
    Computer computer, HubSite.Program program, VirtualConnection conduit, TrafficClass kind)
    implements PullQueue.Line {
  @Override
  public void read(Pull pull, Consumer<byte @Nullable []> answered) {
    program.read(
        pull,
        meant -> {
          Message answer = program.outgoing(meant);
          answered.accept(answer == null ? null : Wire.encode(answer));
        });
  }

  @Override
  public void send(byte[] frame) {
    conduit.send(kind, frame, false);
  }

  @Override
  public void whenUnder(int bytes, Runnable task) {
    if (conduit.queuedBytes(kind) < bytes) {
      program.loop.run(task);
    } else if (conduit.isOpen()) {
      computer.later(computer.nanos() + 2 * Computer.MILLI, () -> whenUnder(bytes, task));
    }
  }
}
