package muster.protocol.runner;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import muster.protocol.unit.UnitEffect;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;

/** Gives a unit's node its events, carries out its effects, and keeps its connections. */
public final class UnitRunner {
  private final UnitNode node;
  private final UnitHost host;
  private final Map<Long, UnitHost.Connection> connections = new ConcurrentHashMap<>();

  /** How far into the log each connection has been given records. */
  private final Map<Long, Long> sentUpTo = new ConcurrentHashMap<>();

  public UnitRunner(UnitNode node, UnitHost host) {
    this.node = node;
    this.host = host;
  }

  /** One thread at a time may call it. Any may call the other methods. */
  public void accept(UnitEvent event) {
    node.handle(event, host.now()).forEach(this::carryOut);
  }

  /** With no such link, the message is dropped. */
  public void send(long link, Message message) {
    UnitHost.Connection connection = connections.get(link);
    if (connection != null) {
      connection.send(message);
    }
  }

  public List<Long> links() {
    return List.copyOf(connections.keySet());
  }

  /** Closes every connection, with no word to the node. */
  public void closeAll() {
    connections.values().forEach(UnitHost.Connection::close);
  }

  /** The same for those that have been given the record at this position, or a later one. */
  public void closeThoseGiven(long position) {
    connections.forEach((link, connection) -> {
      if (sentUpTo.getOrDefault(link, 0L) > position) {
        connection.close();
      }
    });
  }

  private void carryOut(UnitEffect effect) {
    switch (effect) {
      case UnitEffect.Dial dial -> connections.put(dial.link(), host.dial(dial));
      case UnitEffect.Send(long link, UnitMessage.Append append) ->
          sendRecords(link, append, List.of(append));
      case UnitEffect.SendParts send -> sendRecords(send.link(), send.append(), send.parts());
      case UnitEffect.Send send -> send(send.link(), send.message());
      case UnitEffect.HangUp hangUp -> {
        sentUpTo.remove(hangUp.link());
        UnitHost.Connection connection = connections.remove(hangUp.link());
        if (connection != null) {
          connection.close();
        }
      }
      case UnitEffect.StoreRoster store -> host.storeRoster(store.run());
      case UnitEffect.Report report -> host.report(report.progress());
      case UnitEffect.WakeAt wake -> host.wakeAt(wake.monotonicMillis());
    }
  }

  private void sendRecords(long link, UnitMessage.Append append, List<UnitMessage> messages) {
    if (host.lets(link, append)) {
      sentUpTo.merge(link, append.run().end(), Math::max);
      messages.forEach(message -> send(link, message));
    }
  }
}
