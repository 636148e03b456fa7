package muster.protocol.runner;

import java.util.ArrayDeque;
import java.util.Queue;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Node;

/** Feeds a hub's node one event at a time, and carries out its effects. One thread calls it. */
public final class HubRunner {
  private final Node node;
  private final HubHost host;
  private final HubConnections links;

  /** Carrying out an effect can raise an event, which waits here for the effects to finish. */
  private final Queue<Event> waiting = new ArrayDeque<>();

  private boolean readWaited;
  private boolean handling;

  public HubRunner(Node node, HubHost host, HubConnections links) {
    this.node = node;
    this.host = host;
    this.links = links;
  }

  /** A node that has thrown may be half-way through a change, and must be given nothing more. */
  public void accept(Event event) {
    if (host.hasWaitingRead() != readWaited) {
      readWaited = !readWaited;
      waiting.add(new Event.ReadWaits(readWaited));
    }
    waiting.add(event);
    if (!handling) {
      handling = true;
      while (!waiting.isEmpty()) {
        handle(waiting.remove());
      }
      handling = false;
    }
  }

  private void handle(Event event) {
    boolean urgent = false;
    for (Effect effect : node.handle(event, host.now())) {
      carryOut(effect);
      urgent |= effect.isUrgentAfter(event);
    }
    if (urgent) {
      links.flush();
    }
  }

  private void carryOut(Effect effect) {
    switch (effect) {
      case Effect.ToPeer send -> links.toPeer(send.hub(), send.message());
      case Effect.Broadcast send -> links.broadcast(send.hubs(), send.signers(), send.bundle());
      case Effect.Forward send -> links.forward(send.hubs(), send.bundle());
      case Effect.ToUnit send -> links.toUnit(send.session(), send.message());
      case Effect.Serve serve -> links.serve(serve.hub(), serve.pull());
      case Effect.Fetch fetch -> links.fetch(fetch.pull());
      case Effect.Check check -> links.check(check);
      case Effect.Advise advise -> links.advise(advise.advice());
      case Effect.Enrolled enrolled -> host.enrol(enrolled.roster(), enrolled.peers());
      case Effect.Publish publish -> host.publish(publish.view());
      case Effect.WakeAt wake -> host.wakeAt(wake.monotonicNanos());
      case Effect.Ingested done -> host.ingested(done);
      case Effect.Confirm job -> host.recheck(job);
      case Effect.ConfirmationsGathered done -> host.gathered(done.ticket(), done.gathered());
      case Effect.Log log -> host.log(log.warning(), log.text());
    }
  }
}
