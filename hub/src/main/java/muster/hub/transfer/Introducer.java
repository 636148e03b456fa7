package muster.hub.transfer;

import java.util.ArrayList;
import java.util.List;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.inventory.Witnesses;
import muster.protocol.replica.Replica;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.Statement;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Greeting;
import org.jspecify.annotations.Nullable;

/** Tells a joining node the roster and, if it is a hub, the last inventory that it signed. */
public final class Introducer {
  private Introducer() {}

  /** Call it on the event loop, which owns the replica's notes. */
  public static List<Message> introduce(VerifyingKey key, @Nullable HubView view, Replica replica) {
    if (view == null) {
      return List.of(new Refused(Refused.Cause.BUSY, "the hub is starting"));
    }
    Refused refusal = refusal(key, view);
    if (refusal != null) {
      return List.of(refusal);
    }
    Roster roster = view.roster();
    HubInfo hub = roster.hubWithKey(key);
    List<Message> messages = new ArrayList<>();
    for (Run run : Exporter.signed(view.holdings(), roster).runs()) {
      messages.add(new HubMessage.RosterUpdate(run));
    }
    messages.add(new Greeting(hub == null ? null : lastSeen(hub.id(), view, replica), false));
    return messages;
  }

  /** Why that key is not to be told the roster; null if it is. */
  public static @Nullable Refused refusal(VerifyingKey key, HubView view) {
    Roster roster = view.roster();
    HubInfo hub = roster.hubWithKey(key);
    UnitInfo unit = roster.unitWithKey(key);
    if (hub == null && unit == null) {
      return new Refused(Refused.Cause.NOT_ENROLLED, "this key is not on its roster");
    }
    if (unit != null && unit.revoked()) {
      return new Refused(Refused.Cause.REVOKED, "this key has been revoked");
    }
    if (hub != null && view.keepsRosterFrom(hub)) {
      return new Refused(Refused.Cause.BUSY, "it has yet to take over, so ask another");
    }
    return null;
  }

  private static @Nullable Statement lastSeen(int hub, HubView view, Replica replica) {
    ReceivedInventory newest =
        hub < view.witnesses().size() ? view.witnesses().get(hub).newest() : null;
    return newest != null ? newest.statement() : Witnesses.savedIn(replica).get(hub);
  }
}
