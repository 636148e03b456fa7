package muster.protocol.runner;

import muster.proof.log.Run;
import muster.protocol.Moment;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEffect;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;

/** The program in which a unit's node runs: its clock, its timer, its sockets and its disk. */
public interface UnitHost {
  /** One link to a hub. What is sent before it has opened waits for that. */
  interface Connection {
    void send(Message message);

    /** Ends it at once. It may have ended already. */
    void close();
  }

  Moment now();

  /** Sets the one timer. When it rings, the node is to get a tick. */
  void wakeAt(long monotonicMillis);

  /** Begins to connect. Whatever comes of that is a later event. */
  Connection dial(UnitEffect.Dial dial);

  /** Whether that append may leave, whole or in parts. */
  default boolean lets(long link, UnitMessage.Append append) {
    return true;
  }

  void storeRoster(Run run);

  void report(Progress progress);
}
