package muster.hub.read;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import muster.client.read.HubStatus;
import muster.hub.net.PeerVersion;
import muster.hub.store.DiskTrouble;
import muster.proof.crypto.VerifyingKey;
import muster.protocol.grant.Denials;
import muster.protocol.invite.InvitationUses;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.LinkState;

/** What the hub's sockets and disk have counted since the process started. */
public record HubGauges(
    long messagesSent,
    long messagesReceived,
    Tally packets,
    LinkState links,
    Function<VerifyingKey, PeerVersion> versions,
    long diskUsedBytes,
    long diskFreeBytes,
    DiskTrouble diskTrouble,
    boolean handsOverShares,
    IntPredicate mayLackShares,
    List<Denials> denials,
    InvitationUses invitations) {
  HubStatus.Datagrams datagrams() {
    return new HubStatus.Datagrams(
        packets.packetsSent(),
        packets.packetsLost(),
        packets.packetsMended(),
        packets.messagesDropped(),
        packets.packetsHeldUp());
  }

  /** As a hub's status and its metrics give it. */
  public static HubStatus.LinkUse linkUse(
      Tally packets, LinkState links, long repeatedRecordBytes) {
    Map<String, Long> sentBytes = new LinkedHashMap<>();
    for (TrafficClass each : TrafficClass.values()) {
      sentBytes.put(each.name().toLowerCase(Locale.ROOT), packets.bytesSent(each));
    }
    return new HubStatus.LinkUse(
        sentBytes,
        packets.bytesResent(),
        packets.bytesReceivedTwice(),
        repeatedRecordBytes,
        (long) links.uplinkBytesPerSecond(),
        links.own().sendWaitMillis(),
        links.own().downlinkMillis(),
        links.own().lagMillis(),
        links.own().takesPushes());
  }
}
