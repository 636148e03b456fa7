package muster.lab.timed;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import muster.lab.history.Observation;
import muster.lab.load.LinkFigures;
import muster.lab.load.SecondFigures;
import muster.proof.log.Run;
import muster.protocol.view.HubView;
import muster.transport.circuit.Tally;
import muster.transport.flow.LinkState;
import org.jspecify.annotations.Nullable;

/** What one hub did in each second, and what it logged. */
final class HubTrace {

  final List<String> log = new ArrayList<>();
  private final Computer computer;
  private final Map<String, Long> counters = new TreeMap<>();
  private final SecondFigures seconds;
  private long receivedRecordBytes;
  private long storedRecordBytes;
  private @Nullable HubView view;
  private Tally tally = new Tally();
  private Supplier<LinkState> links = () -> LinkState.UNMEASURED;

  HubTrace(Computer computer) {
    this.computer = computer;
    this.seconds = new SecondFigures(computer.id.index());
    computer.at(0, this::closeSecond);
  }

  /** Follows the transport of a hub that has just started. */
  void watch(Tally next, Supplier<LinkState> nextLinks) {

    tally = next;
    links = nextLinks;
  }

  /** Adds to a figure of this second. */
  void count(String name, long amount) {
    counters.merge(name, amount, Long::sum);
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
    Map<String, Long> totals = new LinkedHashMap<>();
    totals.put("cpu_us", cpuMicros);
    totals.putAll(LinkFigures.of(tally, links.get(), view));
    describe("up", card.up, totals);
    describe("down", card.down, totals);
    totals.put("received_record_bytes", receivedRecordBytes);
    totals.put("stored_record_bytes", storedRecordBytes);
    totals.putAll(counters);
    counters.keySet().removeIf(Observation.Metered::isLevel);
    seconds.note(computer.nowMillis(), totals, computer);
    computer.at(computer.nanos() + Computer.SECOND, this::closeSecond);
  }

  private static void describe(String name, NetworkCard.Direction way, Map<String, Long> totals) {
    totals.put(name + "_bytes", way.bytes);
    totals.put(name + "_queue_ms", way.takeWorstQueueNanos() / Computer.MILLI);
    totals.put(name + "_drops", way.droppedPackets);
  }
}
