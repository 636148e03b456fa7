package muster.lab.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import muster.lab.wait.Waits;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}; docs/history-checker.md defines the main fields. A figure is
 * null if there was nothing to measure.
 *
 * @param warnings the reasons why the latencies may tell of the machines, and not of the hubs
 * @param ackMsByTenthOfUnits from {@code u0} on, which shows whom a backlog or an overload delays
 * @param pastQueryMs the queries of {@code compare} reads
 * @param worstHubP99Ms of report-to-proof, as is the worst ten seconds'
 * @param hubCpuUsPerRecord the mean hub's, during the load, for each record made
 * @param hubRssMbMax the largest of any hub, sampled each second
 * @param catchUp for each return from a fault, until the first fresh complete proof
 * @param stagesMs from due to handed over, queued, accepted and saved, on a sample of the records
 * @param hubLinks the sum of each amount in {@code trace.csv}, and the highest of each level
 */
public record RunReport(
    int version,
    String scenario,
    long seed,
    int hubs,
    int units,
    int machines,
    String links,
    List<Broken> violations,
    Waits waits,
    List<String> warnings,
    List<MachineLoad> machineLoad,
    Records records,
    Quantiles ackMs,
    List<Quantiles> ackMsByTenthOfUnits,
    Quantiles reportToProofMs,
    Steady steady,
    List<During> during,
    Quantiles backlogSavedMs,
    Quantiles queryMs,
    Quantiles pastQueryMs,
    Quantiles authorMs,
    @Nullable Double worstHubP99Ms,
    @JsonProperty("worst_10s_p99_ms") @Nullable Double worstTenSecondsP99Ms,
    @Nullable Double completeShare,
    double excludedShare,
    @Nullable Double hubCpuUsPerRecord,
    double hubRssMbMax,
    @Nullable Double wireBytesPerPayloadByte,
    List<CatchUp> catchUp,
    @Nullable Rejoins rejoins,
    Map<String, Quantiles> stagesMs,
    Slowest slowestAcks,
    Slowest slowestProofs,
    Map<String, Map<String, Long>> hubLinks,
    Quantiles generatorLagMs,
    Quantiles proofKb,
    Quantiles proofCheckMs,
    Reads reads,
    Sampled samples,
    List<DispatchFigures> dispatch,
    List<MirrorFigures> mirrors,
    Checked checked,
    List<Window> faultWindows,
    List<Second> series) {
  static final int VERSION = 1;

  public record Broken(String kind, long count, List<String> examples) {}

  public record Records(long made, long saved, long lost, long setAside, long preloaded) {}

  public record Quantiles(
      @Nullable Double p50, @Nullable Double p99, @Nullable Double max, int count) {
    /** The median and the 99th percentile, to one decimal. */
    public String pair() {
      return count == 0 ? "-" : String.format(Locale.ROOT, "%.1f/%.1f", p50, p99);
    }
  }

  /** The work that was due once the rate had reached its last point, which leaves out a warm-up. */
  public record Steady(
      int fromS,
      Quantiles ackMs,
      Quantiles reportToProofMs,
      Quantiles queryMs,
      @Nullable Double hubCpuUsPerRecord,
      @Nullable HubCosts hubCosts) {}

  /**
   * Where the mean hub's time went.
   *
   * @param threadUsPerRecord by the name of the thread, the busiest first; the lab's start with
   *     "lab"
   * @param pausedShare of the scenario's time, by the collector
   * @param stretch how long a millisecond of CPU took, with its wait for a core, in the scenario's
   *     milliseconds
   */
  public record HubCosts(
      Map<String, Double> threadUsPerRecord,
      double allocatedKbPerRecord,
      double pausedShare,
      double stretch) {}

  /**
   * One machine, during the {@link Steady} part of the load. Its cores and shares are real.
   *
   * @param slow how many real seconds each second of the scenario took
   * @param loadCores those that the units and readers could run on
   * @param stolenShare of all cores, by the host of a virtual machine
   * @param othersShare of all cores, by other programs and the kernel's threads
   */
  public record MachineLoad(
      int machine,
      double slow,
      boolean leanUnits,
      int hubCores,
      double hubCoresBusy,
      int loadCores,
      double loadCoresBusy,
      double loadCoresUsed,
      double stolenShare,
      double othersShare,
      long droppedDatagrams,
      long delayedDials) {}

  /**
   * The slowest 1% of some work.
   *
   * @param meanStagesMs of those that finished
   * @param byNode the units or hubs that had most of them
   * @param byFiveSeconds the five seconds in which most were due, by their start
   */
  public record Slowest(
      int count,
      int unfinished,
      Map<String, Double> meanStagesMs,
      Map<String, Long> byNode,
      Map<String, Long> byFiveSeconds) {}

  public record CatchUp(String hub, double atS, long records, double seconds, boolean finished) {}

  public record Reads(long due, long setAside, long failed, Map<String, Long> failures) {}

  /** What came of the {@code sample} reads, how long they took, and what full stripes cost. */
  public record Sampled(Map<String, Long> outcomes, Quantiles ms, Quantiles fullStripePercent) {}

  public record Checked(
      long proofs,
      long answers,
      long equalFrontierAnswers,
      long liesCaught,
      long fullAudits,
      long spotAudits,
      long attachments,
      Quantiles attachmentSavedMs,
      long attachmentsReadBack,
      long historyBytes,
      List<Integer> unfinishedMachines) {}

  /** The latencies of the records that were due in one of the {@link Circumstances}. */
  public record During(String circumstance, Quantiles ackMs, Quantiles reportToProofMs) {}

  /** From one event to the next. Its shares set nothing aside. */
  public record Window(
      double fromS,
      double toS,
      String after,
      long made,
      @Nullable Double savedShare,
      long reads,
      @Nullable Double completeShare) {}

  /** Records and reads by the second in which they were due; {@code saved} by when it happened. */
  public record Second(
      int s,
      long made,
      long saved,
      @Nullable Double ackP50Ms,
      @Nullable Double ackP99Ms,
      @Nullable Double reportToProofP50Ms,
      @Nullable Double reportToProofP99Ms,
      Map<String, Quantiles> stagesMs,
      @Nullable Double queryP99Ms,
      @Nullable Double completeShare,
      @Nullable Double hubCores,
      double hubKbitIn,
      double hubRssMbMax) {}
}
