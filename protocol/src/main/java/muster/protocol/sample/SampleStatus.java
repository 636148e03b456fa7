package muster.protocol.sample;

import java.util.List;

/**
 * How coding and sampling are going, for people. Totals are since the hub started.
 *
 * @param stripes how many the hub's logs have; those not yet coded are estimated
 * @param columns of how many the hub keeps a column
 * @param findings the latest verdicts on what the hub lacks
 * @param unresponsive linked peers whose last audit timed out
 * @param urgentCpuMillis the part of {@code cpuMillis} that went on answering requests
 * @param bytes sent and received
 */
public record SampleStatus(
    long stripes,
    long columns,
    List<StripeFinding> findings,
    List<Integer> unresponsive,
    long rebuiltStripes,
    long cpuMillis,
    long urgentCpuMillis,
    long bytes) {
  public static final SampleStatus NONE = new SampleStatus(0, 0, List.of(), List.of(), 0, 0, 0, 0);
}
