package muster.lab.timed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import muster.lab.history.Observation;
import muster.proof.log.Run;
import muster.protocol.view.HubView;
import muster.transport.circuit.Tally;
import muster.transport.circuit.TrafficClass;
import muster.transport.flow.LinkState;
import org.jspecify.annotations.Nullable;

/** What one hub did in each second, and what it logged. */
final class HubTrace {

  final List<String> log = new ArrayList<>();
  private final Computer computer;
  private final Map<String, long[]> counters = new TreeMap<>();
  private final Map<String, Long> lastTotals = new HashMap<>();
  private long receivedRecordBytes;
  private long storedRecordBytes;
  private @Nullable HubView view;
  private Tally tally = new Tally();
  private Supplier<LinkState> links = () -> LinkState.UNMEASURED;

  HubTrace(Computer computer) {
    this.computer = computer;
    computer.at(0, this::closeSecond);
  }

  /** Follows the transport of a hub that has just started. */
  void watch(Tally next, Supplier<LinkState> nextLinks) {
    lastTotals.keySet().removeIf(name -> name.endsWith("_sent"));
    tally = next;
    links = nextLinks;
  }

  /** Adds to a figure of this second. */
  void count(String name, long amount) {
    counters.computeIfAbsent(name, _ -> new long[1])[0] += amount;
  }

  /** These records have come over a link, whether or not the hub had them. */
  void received(List<Run> runs) {
    runs.forEach(run -> receivedRecordBytes += VirtualReplica.bytesOf(run.records()));
  }

  void stored(long bytes) {
    storedRecordBytes += bytes;
  }

  void see(HubView next) {
    view = next;
  }

  void log(String text) {
    log.add(String.format(Locale.ROOT, "%.3f %s", computer.nanos() / 1e9, text));
  }

  private void closeSecond() {
    NetworkCard card = computer.card;
    long cpuMicros = computer.processor.usedNanos() / 1_000;
    computer.add(
        new Observation.Usage(
            computer.nowMillis(), computer.id.index(), cpuMicros, 0, card.down.bytes));
    Map<String, Long> second = new LinkedHashMap<>();
    second.put("cpu_us", rise("cpu", cpuMicros));
    second.put("held_records", view == null ? 0 : view.holdings().records());
    second.put("behind_records", view == null ? 0 : view.sync().behindRecords());
    describe("up", card.up, second);
    describe("down", card.down, second);
    second.put("received_record_bytes", rise("received", receivedRecordBytes));
    second.put("stored_record_bytes", rise("stored", storedRecordBytes));
    for (TrafficClass each : TrafficClass.values()) {
      String name = each.name().toLowerCase(Locale.ROOT) + "_bytes";
      second.put(name, rise(name + "_sent", tally.bytesSent(each)));
    }
    second.put("resent_bytes", rise("resent_sent", tally.bytesResent()));
    second.put("dropped_messages", rise("dropped_sent", tally.messagesDropped()));
    LinkState state = links.get();
    second.put("uplink_estimate_bytes", (long) state.uplinkBytesPerSecond());
    second.put("send_wait_ms", (long) state.own().sendWaitMillis());
    second.put("downlink_wait_ms", (long) state.own().downlinkMillis());
    second.put("lag_ms", (long) state.own().lagMillis());
    second.put(
        "feeding",
        switch (state.own().feeding()) {
          case PUSHED -> 0L;
          case CATCHING_UP -> 1L;
          case OUTRUN -> 2L;
        });
    counters.forEach((name, amount) -> second.put(name, amount[0]));
    counters.clear();
    if (computer.nanos() > 0) {
      computer.add(new Observation.Metered(computer.nowMillis(), computer.id.index(), second));
    }
    computer.at(computer.nanos() + Computer.SECOND, this::closeSecond);
  }

  private void describe(String name, NetworkCard.Direction way, Map<String, Long> second) {
    second.put(name + "_bytes", rise(name, way.bytes));
    second.put(name + "_queue_ms", way.takeWorstQueueNanos() / Computer.MILLI);
    second.put(name + "_drops", rise(name + " drops", way.droppedPackets));
  }

  private long rise(String name, long total) {
    return total - Objects.requireNonNullElse(lastTotals.put(name, total), 0L);
  }
}
