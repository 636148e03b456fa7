package muster.protocol.unit;

import java.util.List;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;

/** Something for a unit's sockets, disk and timer to do. */
public sealed interface UnitEffect {
  /** Connects to a hub. Messages sent on the link meanwhile wait for the connection. */
  record Dial(long link, HubInfo hub) implements UnitEffect {}

  record Send(long link, Message message) implements UnitEffect {}

  /** Sends these messages in place of an append of one large record. */
  record SendParts(long link, UnitMessage.Append append, List<UnitMessage> parts)
      implements UnitEffect {}

  /** Closes a link at once. Later events of that link are ignored. */
  record HangUp(long link) implements UnitEffect {}

  /** Keeps a newer roster, from its first record, for the next start. */
  record StoreRoster(Run run) implements UnitEffect {}

  /** The unit's progress has changed. */
  record Report(Progress progress) implements UnitEffect {}

  /** Asks for a {@link UnitEvent.Tick}, in place of any that was asked for earlier. */
  record WakeAt(long monotonicMillis) implements UnitEffect {}
}
