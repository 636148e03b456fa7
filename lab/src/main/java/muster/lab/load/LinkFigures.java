package muster.lab.load;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.client.read.HubStatus;
import muster.hub.read.HubGauges;
import muster.protocol.view.HubView;
import muster.protocol.view.Unsaved;
import muster.transport.circuit.Tally;
import muster.transport.flow.Feeding;
import muster.transport.flow.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * The figures that a hub keeps of itself, under the names that real and simulated runs give them.
 */
public final class LinkFigures {
  private LinkFigures() {}

  /** Totals since the hub started, and levels. */
  public static Map<String, Long> of(Tally packets, LinkState links, @Nullable HubView view) {
    HubStatus.LinkUse use =
        HubGauges.linkUse(packets, links, view == null ? 0 : view.sync().repeatedBytes());
    Map<String, Long> figures = new LinkedHashMap<>();
    figures.put("held_records", view == null ? 0 : view.holdings().records());
    figures.put("behind_records", view == null ? 0 : view.sync().behindRecords());
    figures.put("sent_bytes", packets.bytesSent());
    figures.put("received_bytes", packets.bytesReceived());
    use.sentBytes().forEach((name, bytes) -> figures.put(name + "_bytes", bytes));
    figures.put("resent_bytes", use.resentBytes());
    figures.put("repeated_bytes", use.repeatedBytes());
    figures.put("repeated_record_bytes", use.repeatedRecordBytes());
    figures.put("sent_packets", packets.packetsSent());
    figures.put("lost_packets", packets.packetsLost());
    figures.put("dropped_messages", packets.messagesDropped());
    figures.put("uplink_bytes_per_s", use.uplinkBytesPerSecond());
    figures.put("send_wait_ms", use.sendWaitMillis());
    figures.put("uplink_queue_ms", (long) links.uplinkQueueMillis());
    figures.put("downlink_wait_ms", use.downlinkWaitMillis());
    figures.put("lag_ms", use.lagMillis());
    figures.put("feeding", (long) List.of(Feeding.values()).indexOf(links.own().feeding()));
    Unsaved unsaved = view == null ? Unsaved.NONE : view.sync().unsaved();
    figures.put("window_bytes", unsaved.windowBytes());
    unsaved
        .recordsByReason()
        .forEach((reason, records) -> figures.put("waits_" + reason.label() + "_records", records));
    return figures;
  }
}
