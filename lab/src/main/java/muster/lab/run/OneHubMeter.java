package muster.lab.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import muster.lab.history.Observation.Metered;
import muster.lab.load.RunClock;
import muster.lab.rig.Meters;
import muster.lab.standin.ReceiptWaits;
import muster.lab.standin.StandIns;
import org.jspecify.annotations.Nullable;

/** Notes each second what the real hub among stand-ins has used. */
final class OneHubMeter {
  private static final String RECORDS = "held_records";
  private static final String PACKETS_IN = "packets_in";
  private static final String PACKETS_OUT = "packets_out";

  static final String HEADING =
      "seconds records/s  µs/rec  kB/rec paused ms/s wake-ups/s packets/s in, out receipts/s"
          + "  to a receipt, ms: p50, p99; with losses";

  /**
   * The figures of some seconds. Times of CPU and bytes are for each record, and counts for each
   * second.
   *
   * @param receiptP99Ms of bundles that no lost packet can have held up, as is the median
   */
  record Period(
      int from,
      int to,
      double records,
      double cpuUs,
      Map<String, Double> threadUs,
      double allocatedBytes,
      double pausedMs,
      double wakeUps,
      double packetsIn,
      double packetsOut,
      double receipts,
      @Nullable Double receiptP50Ms,
      @Nullable Double receiptP99Ms,
      @Nullable Double receiptP99WithLossesMs) {
    String row() {
      return "%3d-%-3d %9.0f %7.1f %7.1f %11.1f %10.0f %11.0f %5.0f %10.0f %22s %5s %11s"
          .formatted(
              from,
              to,
              records,
              cpuUs,
              allocatedBytes / 1e3,
              pausedMs,
              wakeUps,
              packetsIn,
              packetsOut,
              receipts,
              text(receiptP50Ms),
              text(receiptP99Ms),
              text(receiptP99WithLossesMs));
    }

    private static String text(@Nullable Double millis) {
      return millis == null ? "-" : "%.1f".formatted(millis);
    }

    String threads() {
      return threadUs.entrySet().stream()
          .filter(thread -> thread.getValue() >= 0.05)
          .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
          .map(thread -> "%s %.1f".formatted(thread.getKey(), thread.getValue()))
          .collect(Collectors.joining(", "));
    }
  }

  private record Totals(Map<String, Long> figures, ReceiptWaits waits) {}

  private final List<Totals> bySecond = new ArrayList<>();

  /** Returns after that many seconds, having given each to {@code show}. */
  void follow(Meters meters, StandIns standIns, RunClock clock, int seconds, Consumer<Period> show)
      throws InterruptedException {
    for (int second = 0; second <= seconds; second++) {
      clock.sleepUntil(second * 1_000L);
      Map<String, Long> figures = meters.figures();
      figures.put(PACKETS_IN, standIns.packetsToHub());
      figures.put(PACKETS_OUT, standIns.packetsFromHub());
      bySecond.add(new Totals(figures, standIns.takeWaits()));
      if (second > 0) {
        show.accept(between(second - 1, second));
      }
    }
  }

  Period between(int from, int to) {
    Map<String, Long> first = bySecond.get(from).figures();
    Map<String, Long> last = bySecond.get(to).figures();
    ToDoubleFunction<String> rate =
        name -> (double) (last.getOrDefault(name, 0L) - first.getOrDefault(name, 0L)) / (to - from);
    double records = Math.max(1, rate.applyAsDouble(RECORDS));
    Map<String, Double> threads = new TreeMap<>();
    for (String name : last.keySet()) {
      if (name.startsWith(Metered.THREAD) && !Metered.threadOf(name).startsWith("lab_")) {
        threads.put(Metered.threadOf(name), rate.applyAsDouble(name) / records);
      }
    }
    ReceiptWaits waits = new ReceiptWaits();
    bySecond.subList(from + 1, to + 1).forEach(second -> waits.addAll(second.waits()));
    return new Period(
        from,
        to,
        rate.applyAsDouble(RECORDS),
        threads.values().stream().mapToDouble(Double::doubleValue).sum(),
        threads,
        rate.applyAsDouble(Metered.ALLOCATED) / records,
        rate.applyAsDouble(Metered.PAUSED) / 1e3,
        rate.applyAsDouble(Metered.WAKE_UPS),
        rate.applyAsDouble(PACKETS_IN),
        rate.applyAsDouble(PACKETS_OUT),
        (double) waits.all().count() / (to - from),
        waits.clean().percentile(50),
        waits.clean().percentile(99),
        waits.all().percentile(99));
  }
}
