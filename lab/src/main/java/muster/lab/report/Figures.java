package muster.lab.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.history.FileFates;
import muster.lab.history.History;
import muster.lab.history.Judgement;
import muster.lab.history.Observation;
import muster.lab.history.Observation.Audited;
import muster.lab.history.Observation.Metered;
import muster.lab.history.Observation.Proved;
import muster.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Puts a run's figures together. */
final class Figures {
  private static final int WORST_WINDOW_SECONDS = 10;

  private final FinishedRun run;
  private final Scenario scenario;
  private final SetAside setAside;
  private final Phases phases;
  private final Circumstances circumstances;
  private final WriteFigures writes;
  private final ReadFigures reads;
  private final HubFigures hubs;
  private final Map<String, Timed> stages;
  private final Traces traces;
  private final int steadyFrom;
  private final int steadyTo;
  private final List<RunReport.MachineLoad> machines;

  private Figures(FinishedRun run) {
    this.run = run;
    this.scenario = run.scenario();
    this.setAside = new SetAside(run);
    this.phases = new Phases(scenario, run.timeline());
    this.circumstances = new Circumstances(run);
    this.writes = new WriteFigures(run, setAside, phases, circumstances);
    this.reads = new ReadFigures(run, setAside, phases, circumstances);
    this.hubs = new HubFigures(run);
    this.traces = new Traces(run.histories());
    this.steadyTo = (int) Math.ceilDiv(scenario.durationMillis(), 1_000);
    this.steadyFrom =
        (int) Math.min(steadyTo, Math.ceilDiv(scenario.rate().getLast().atMillis(), 1_000));
    this.machines =
        MachineFigures.of(
            run.histories(), steadyFrom < steadyTo ? steadyFrom * 1_000L : 0, steadyTo * 1_000L);
    this.stages = writes.stages();
    stages.put("due_to_proved", reads.provedMillis);
  }

  static RunReport of(FinishedRun run, long historyBytes) {
    return new Figures(run).report(historyBytes);
  }

  private RunReport report(long historyBytes) {
    History.Origin origin = run.histories().getFirst().origin();
    RunReport.Records records = writes.records();
    return new RunReport(
        RunReport.VERSION,
        scenario.name(),
        scenario.seed(),
        scenario.hubs(),
        scenario.units(),
        origin.machines(),
        origin.links(),
        violations(),
        run.waits(),
        MachineFigures.warnings(machines, writes.lagMillis.quantiles()),
        machines,
        records,
        writes.ackMillis.all().quantiles(),
        writes.ackMillisByTenth.stream().map(Samples::quantiles).toList(),
        reads.reportToProofMillis.all().quantiles(),
        steady(),
        circumstances.figures(),
        circumstances.backlogSavedMillis(),
        reads.queryMillis.all().quantiles(),
        reads.pastQueryMillis.quantiles(),
        reads.authorMillis.quantiles(),
        worstP99(reads.reportToProofByHub.values().stream()),
        worstP99(windows()),
        reads.completeness.all().mean(),
        excludedShare(records, reads.reads()),
        Samples.ratio(hubs.cpuMicros, records.made() * scenario.hubs()),
        hubs.rssBytesMax() / 1e6,
        Samples.ratio(hubs.wireBytesIn, writes.payloadBytes * scenario.hubs()),
        setAside.catchUps(),
        RejoinFigures.of(run, setAside.catchUps(), reads.reportToProofMillis),
        byStage(Timed::all),
        writes.tail.slowest(),
        reads.tail.slowest(),
        traces.totals(),
        writes.lagMillis.quantiles(),
        ofProofs(proof -> proof.proofBytes() / 1e3),
        ofProofs(proof -> proof.checkMicros() / 1e3),
        reads.reads(),
        reads.samples(),
        DispatchFigures.of(run),
        MirrorFigures.of(run),
        checked(historyBytes),
        phases.windows(),
        series());
  }

  private RunReport.Steady steady() {
    long copies = sum(writes.madeBySecond, steadyFrom, steadyTo) * scenario.hubs();
    return new RunReport.Steady(
        steadyFrom,
        writes.ackMillis.between(steadyFrom, steadyTo).quantiles(),
        reads.reportToProofMillis.between(steadyFrom, steadyTo).quantiles(),
        reads.queryMillis.between(steadyFrom, steadyTo).quantiles(),
        Samples.ratio(sum(hubs.cpuMicrosBySecond, steadyFrom, steadyTo), copies),
        copies == 0 || machines.isEmpty() ? null : hubCosts(copies));
  }

  private RunReport.HubCosts hubCosts(long copies) {
    Map<String, Long> sums = traces.sums(steadyFrom, steadyTo);
    Map<String, Double> threads = new LinkedHashMap<>();
    sums.entrySet().stream()
        .filter(figure -> figure.getKey().startsWith(Metered.THREAD))
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEach(figure ->
            threads.put(Metered.threadOf(figure.getKey()), (double) figure.getValue() / copies));
    double ranMicros = Math.max(1, sum(hubs.cpuMicrosBySecond, steadyFrom, steadyTo));
    return new RunReport.HubCosts(
        threads,
        sums.getOrDefault(Metered.ALLOCATED, 0L) / 1e3 / copies,
        sums.getOrDefault(Metered.PAUSED, 0L) / 1e6 / (steadyTo - steadyFrom) / scenario.hubs(),
        (1 + sums.getOrDefault(Metered.CORE_WAIT, 0L) / ranMicros) / machines.getFirst().slow());
  }

  private static long sum(Map<Integer, Long> bySecond, int from, int to) {
    return IntStream.range(from, to).mapToLong(second -> bySecond.getOrDefault(second, 0L)).sum();
  }

  private Map<String, RunReport.Quantiles> byStage(Function<Timed, Samples> part) {
    Map<String, RunReport.Quantiles> quantiles = new LinkedHashMap<>();
    stages.forEach((name, times) -> quantiles.put(name, part.apply(times).quantiles()));
    return quantiles;
  }

  private List<RunReport.Broken> violations() {
    return run.judgement().violations().stream()
        .map(each ->
            new RunReport.Broken(
                each.kind().name().toLowerCase(Locale.ROOT), each.count(), each.examples()))
        .toList();
  }

  private Stream<Samples> windows() {
    int seconds = (int) Math.ceilDiv(scenario.durationMillis(), 1_000);
    return IntStream.rangeClosed(0, Math.max(0, seconds - WORST_WINDOW_SECONDS))
        .mapToObj(from -> reads.reportToProofMillis.between(from, from + WORST_WINDOW_SECONDS));
  }

  private static @Nullable Double worstP99(Stream<Samples> groups) {
    return groups
        .map(group -> group.percentile(99))
        .filter(Objects::nonNull)
        .max(Double::compare)
        .orElse(null);
  }

  /** The larger of the two shares: records so outnumber reads that a joint one would hide them. */
  private static double excludedShare(RunReport.Records records, RunReport.Reads reads) {
    return Math.max(
        (double) records.setAside() / Math.max(1, records.made()),
        (double) reads.setAside() / Math.max(1, reads.due()));
  }

  private RunReport.Quantiles ofProofs(ToDoubleFunction<Proved> measure) {
    Samples samples = new Samples();
    run.all(Proved.class).forEach(proof -> samples.add(measure.applyAsDouble(proof)));
    return samples.quantiles();
  }

  private RunReport.Checked checked(long historyBytes) {
    Judgement.Tally tally = run.judgement().tally();
    List<Audited> audits = run.all(Audited.class);
    long full = audits.stream().filter(Audited::full).count();
    FileFates files = new FileFates(run.all(Observation.OfFile.class), List.of());
    Samples saving = new Samples();
    files.savingMillis().asDoubleStream().forEach(saving::add);
    return new RunReport.Checked(
        tally.proofs(),
        tally.answers(),
        tally.equalFrontierAnswers(),
        tally.liesCaught(),
        full,
        audits.size() - full,
        files.attached(),
        saving.quantiles(),
        files.readBack(),
        historyBytes,
        run.unfinishedMachines());
  }

  private List<RunReport.Second> series() {
    int last =
        Stream.concat(writes.madeBySecond.keySet().stream(), writes.savedBySecond.keySet().stream())
            .reduce((int) (scenario.durationMillis() - 1) / 1_000, Math::max);
    return IntStream.rangeClosed(0, last).mapToObj(this::second).toList();
  }

  private RunReport.Second second(int second) {
    Samples acks = writes.ackMillis.between(second, second + 1);
    Samples proofs = reads.reportToProofMillis.between(second, second + 1);
    Long cpuMicros = hubs.cpuMicrosBySecond.get(second);
    return new RunReport.Second(
        second,
        writes.madeBySecond.getOrDefault(second, 0L),
        writes.savedBySecond.getOrDefault(second, 0L),
        acks.percentile(50),
        acks.percentile(99),
        proofs.percentile(50),
        proofs.percentile(99),
        byStage(times -> times.between(second, second + 1)),
        reads.queryMillis.between(second, second + 1).percentile(99),
        reads.completeness.between(second, second + 1).mean(),
        cpuMicros == null ? null : cpuMicros / 1e6 / scenario.hubs(),
        hubs.wireBytesBySecond.getOrDefault(second, 0L) * 8 / 1e3 / scenario.hubs(),
        hubs.rssBytesBySecond.getOrDefault(second, 0L) / 1e6);
  }
}
