package muster.hub.net;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import muster.protocol.runner.PullQueue;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pull;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Answers a hub's pulls from the store, in one class of its circuit. */
record PullLine(
    Links links, Remote remote, CircuitHandle line, TrafficClass trafficClass, Executor donors)
    implements PullQueue.Line {
  @Override
  public void read(Pull pull, Consumer<byte @Nullable []> answered) {
    donors.execute(() -> {
      Message answer = links.hooks().outgoing(remote, links.donor().apply(pull));
      answered.accept(answer == null ? null : Frames.encode(answer));
    });
  }

  @Override
  public void send(byte[] frame) {
    links.hubTraffic().messagesOut.increment();
    line.send(trafficClass, frame, false);
  }

  @Override
  public void whenUnder(int bytes, Runnable task) {
    line.whenUnder(bytes, trafficClass, () -> links.threads().onLoop(task));
  }
}
