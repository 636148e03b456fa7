package muster.lab.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import muster.lab.history.Observation;
import muster.lab.wait.Waits;
import org.jspecify.annotations.Nullable;

/** A report in words, for the terminal and for the page. */
public final class Summary {
  private static final int MAX_WARNINGS_SHOWN = 6;
  private static final int MAX_THREADS_SHOWN = 10;

  /** One line of the summary. */
  record Row(String name, String text) {}

  private Summary() {}

  static String verdict(RunReport report) {
    long count = report.violations().stream().mapToLong(RunReport.Broken::count).sum();
    return "%s: %s%s (%d hubs, %d units, %d machine%s, %s links, seed %d)"
        .formatted(
            report.scenario(),
            count == 0
                ? "PASS, no violation"
                : "FAIL, " + count + " violation" + (count == 1 ? "" : "s"),
            report.waits().tooLong().isEmpty() ? "" : "; waits TOO LONG",
            report.hubs(),
            report.units(),
            report.machines(),
            report.machines() == 1 ? "" : "s",
            report.links(),
            report.seed());
  }

  static String text(RunReport report) {
    StringBuilder text = new StringBuilder(verdict(report)).append('\n');
    for (RunReport.Broken broken : report.violations()) {
      text.append(
          "  VIOLATION %s (%d), first %s\n"
              .formatted(broken.kind(), broken.count(), broken.examples().getFirst()));
    }
    rows(report).forEach(row -> text.append("  %-19s%s\n".formatted(row.name(), row.text())));
    return text.toString();
  }

  /** The figures that tell one run of a sweep from another. */
  public static String line(RunReport report) {
    RunReport.Quantiles proofs = report.reportToProofMs();
    return "%s: %s, proof %s/%s ms, worst 10 s %s, ack %s/%s, complete %s, wire %s, catch-up %s s; waits %s"
        .formatted(
            report.scenario(),
            report.violations().isEmpty()
                ? "PASS"
                : "FAIL " + report.violations().stream().map(RunReport.Broken::kind).toList(),
            number(proofs.p50()),
            number(proofs.p99()),
            number(report.worstTenSecondsP99Ms()),
            number(report.ackMs().p50()),
            number(report.ackMs().p99()),
            percent(report.completeShare()),
            number(report.wireBytesPerPayloadByte()),
            number(
                report.catchUp().stream()
                    .map(RunReport.CatchUp::seconds)
                    .max(Double::compare)
                    .orElse(null)),
            report.waits().verdict());
  }

  static List<Row> rows(RunReport report) {
    RunReport.Records records = report.records();
    RunReport.Checked checked = report.checked();
    List<Row> rows = new ArrayList<>();
    addWaits(report.waits(), rows);
    rows.add(
        row(
            "records",
            "%,d made, %,d saved, %,d lost, %,d set aside",
            records.made(),
            records.saved(),
            records.lost(),
            records.setAside()));
    rows.add(
        row(
            "reads",
            "%,d due, %s complete, %,d failed, %,d set aside",
            report.reads().due(),
            percent(report.completeShare()),
            report.reads().failed(),
            report.reads().setAside()));
    rows.add(
        row(
            "report to proof",
            "%s; p99 %s at the worst hub, %s in the worst 10 s",
            millis(report.reportToProofMs()),
            number(report.worstHubP99Ms()),
            number(report.worstTenSecondsP99Ms())));
    rows.add(new Row("acknowledgment", millis(report.ackMs())));
    addCircumstances(report, rows);
    addSlowest("slowest proofs", report.slowestProofs(), rows);
    addSlowest("slowest acks", report.slowestAcks(), rows);
    if (report.queryMs().count() > 0) {
      rows.add(new Row("query", millis(report.queryMs())));
    }
    if (!report.samples().outcomes().isEmpty()) {
      rows.add(
          row("samples", "%s; %s", report.samples().outcomes(), millis(report.samples().ms())));
    }
    report.dispatch().forEach(site -> rows.add(new Row("dispatch", site.summary())));
    report.mirrors().forEach(site -> rows.add(new Row("mirrors", site.summary())));
    rows.add(new Row("generator lag", millis(report.generatorLagMs())));
    rows.add(
        row(
            "proof",
            "p50 %s kB, checked in %s",
            number(report.proofKb().p50()),
            millis(report.proofCheckMs())));
    rows.add(
        row(
            "each hub",
            "%s us of CPU a record, at most %s MB, %s wire bytes a payload byte",
            number(report.hubCpuUsPerRecord()),
            number(report.hubRssMbMax()),
            number(report.wireBytesPerPayloadByte())));
    addLinks(report.hubLinks(), rows);
    Rejoins rejoins = report.rejoins();
    if (rejoins != null) {
      rows.add(row("rejoin", "%s", rejoins.summary()));
    }
    report.catchUp().stream()
        .max(Comparator.comparingDouble(RunReport.CatchUp::seconds))
        .ifPresent(worst ->
            rows.add(
                row(
                    "slowest catch-up",
                    "%s, %,d records in %s s",
                    worst.hub(),
                    worst.records(),
                    number(worst.seconds()))));
    rows.add(
        row(
            "checked",
            "%,d proofs, %,d answers, %d full and %d spot audits, %,d lies caught",
            checked.proofs(),
            checked.answers(),
            checked.fullAudits(),
            checked.spotAudits(),
            checked.liesCaught()));
    if (checked.attachments() > 0) {
      rows.add(
          row(
              "attachments",
              "%,d made, %,d saved, %,d read back; saved in %s",
              checked.attachments(),
              checked.attachmentSavedMs().count(),
              checked.attachmentsReadBack(),
              millis(checked.attachmentSavedMs())));
    }
    if (!checked.unfinishedMachines().isEmpty()) {
      rows.add(
          row(
              "stopped early",
              "machines %s, whose nodes count as down from then on",
              checked.unfinishedMachines()));
    }
    addSteady(report.steady(), rows);
    report.machineLoad().stream()
        .max(Comparator.comparingDouble(RunReport.MachineLoad::hubCoresBusy))
        .ifPresent(load -> rows.add(machine(report.machines(), load)));
    report.warnings().stream()
        .limit(MAX_WARNINGS_SHOWN)
        .forEach(warning -> rows.add(new Row("TOO LOADED", warning)));
    return rows;
  }

  private static void addWaits(Waits waits, List<Row> rows) {
    rows.add(new Row("waits", waits.verdict()));
    waits.worst().stream()
        .filter(wait -> !wait.tooLong())
        .forEach(wait -> rows.add(new Row("", wait.toString())));
    waits.hangovers().stream()
        .max(Comparator.comparingDouble(Waits.Hangover::seconds))
        .ifPresent(longest ->
            rows.add(
                row(
                    "  normal again",
                    "%s s after second %s; the ideal is %s s",
                    number(longest.seconds()),
                    number(longest.fromS()),
                    number(longest.idealSeconds()))));
    Waits.Overload overload = waits.overload();
    if (overload != null) {
      rows.add(
          row(
              "  goodput",
              "%s records a second from second %s to %s, and %s in the worst 5 s; the ideal is %s",
              number(overload.savedPerS()),
              number(overload.fromS()),
              number(overload.toS()),
              number(overload.worstFiveSecondsPerS()),
              number(overload.idealPerS())));
    }
  }

  private static void addCircumstances(RunReport report, List<Row> rows) {
    for (RunReport.During during : report.during()) {
      rows.add(
          row(
              "  " + during.circumstance().replace('_', ' '),
              "report to proof %s, acknowledgment %s (p50/p99, ms)",
              pair(during.reportToProofMs()),
              pair(during.ackMs())));
    }
    if (report.backlogSavedMs().count() > 0) {
      rows.add(new Row("backlogs saved", millis(report.backlogSavedMs())));
    }
  }

  private static void addSteady(RunReport.Steady steady, List<Row> rows) {
    RunReport.HubCosts costs = steady.hubCosts();
    if (costs == null) {
      return;
    }
    rows.add(
        row(
            "from second " + steady.fromS(),
            "report to proof %s, acknowledgment %s, query %s (p50/p99, ms)",
            pair(steady.reportToProofMs()),
            pair(steady.ackMs()),
            pair(steady.queryMs())));
    rows.add(
        row(
            "  each hub",
            "%s us of CPU and %s kB allocated a record, paused %s, stretch %s",
            number(steady.hubCpuUsPerRecord()),
            number(costs.allocatedKbPerRecord()),
            percent(costs.pausedShare()),
            number(costs.stretch())));
    rows.add(
        new Row(
            "  its threads",
            costs.threadUsPerRecord().entrySet().stream()
                .limit(MAX_THREADS_SHOWN)
                .map(thread -> thread.getKey() + " " + number(thread.getValue()))
                .collect(Collectors.joining(", "))));
  }

  private static Row machine(int machines, RunReport.MachineLoad load) {
    return row(
        machines == 1 ? "  the machine" : "  busiest machine",
        "%shubs' %d cores %s busy; readers and %s units used %s of %d; host took %s, others %s",
        load.slow() == 1 ? "" : number(load.slow()) + " times slower; ",
        load.hubCores(),
        wholePercent(load.hubCoresBusy()),
        load.leanUnits() ? "lean" : "whole",
        number(load.loadCoresUsed()),
        load.loadCores(),
        wholePercent(load.stolenShare()),
        wholePercent(load.othersShare()));
  }

  private static String pair(RunReport.Quantiles times) {
    return number(times.p50()) + "/" + number(times.p99());
  }

  static String wholePercent(double share) {
    return Math.round(100 * share) + "%";
  }

  private static void addSlowest(String name, RunReport.Slowest slowest, List<Row> rows) {
    if (slowest.count() > 0) {
      String stages =
          slowest.meanStagesMs().entrySet().stream()
              .map(stage ->
                  stage.getKey().replace('_', ' ') + " " + number(stage.getValue()) + " ms, ")
              .collect(Collectors.joining());
      rows.add(
          row(
              name,
              "%s%d of %d unfinished; most at %s, from second %s",
              stages,
              slowest.unfinished(),
              slowest.count(),
              slowest.byNode(),
              slowest.byFiveSeconds()));
    }
  }

  /** The amounts of all hubs together, and the hub with the highest of each level. */
  private static void addLinks(Map<String, Map<String, Long>> hubs, List<Row> rows) {
    Map<String, Long> amounts = new LinkedHashMap<>();
    Map<String, Map.Entry<String, Long>> levels = new LinkedHashMap<>();
    hubs.forEach((hub, figures) ->
        figures.forEach((name, value) -> {
          if (Observation.Metered.isLevel(name)) {
            levels.merge(
                name, Map.entry(hub, value), BinaryOperator.maxBy(Map.Entry.comparingByValue()));
          } else if (Observation.Metered.isOfLinks(name)) {
            amounts.merge(name, value, Long::sum);
          }
        }));
    if (!hubs.isEmpty()) {
      rows.add(
          new Row(
              "all links",
              amounts.entrySet().stream()
                  .map(it ->
                      it.getKey().endsWith("_bytes")
                          ? it.getKey().replace("_bytes", " ") + number(it.getValue() / 1e6) + " MB"
                          : it.getKey() + " " + it.getValue())
                  .collect(Collectors.joining(", "))));
      rows.add(
          new Row(
              "highest",
              levels.entrySet().stream()
                  .map(it ->
                      "%s %d at %s"
                          .formatted(it.getKey(), it.getValue().getValue(), it.getValue().getKey()))
                  .collect(Collectors.joining(", "))));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not among the dependencies.
  private static Row row(String name, String format, Object... values) {
    return new Row(name, String.format(Locale.ROOT, format, values));
  }

  static String millis(RunReport.Quantiles times) {
    return times.count() == 0
        ? "none measured"
        : "p50 %s, p99 %s, max %s (ms)"
            .formatted(number(times.p50()), number(times.p99()), number(times.max()));
  }

  static String percent(@Nullable Double share) {
    // Rounded down, so that only all of them is 100%.
    return share == null
        ? "-"
        : BigDecimal.valueOf((long) (share * 1e4), 2).stripTrailingZeros().toPlainString() + "%";
  }

  /** Three digits, or the whole part if that is longer. */
  static String number(@Nullable Double value) {
    if (value == null) {
      return "-";
    }
    if (value >= Samples.NEVER) {
      return "never";
    }
    return value >= 100
        ? Long.toString(Math.round(value))
        : BigDecimal.valueOf(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }
}
