package muster.protocol.link;

import java.util.Arrays;
import java.util.List;

/**
 * Measures the uplink before any record has filled it. An inventory leaves for all peers at once,
 * as a train of reports, in which the last waits for the link to carry all the others. Every other
 * train runs in reverse, so a peer near either end sees its delay swing by that wait.
 */
public final class Train {
  /** Jitter is as large as the wait, so it takes the median of many swings. */
  private static final int MAX_SAMPLES = 256;

  private static final int SAMPLES_FOR_EACH_VERDICT = 64;

  /** A busy CPU can take nearly this long to send a train. */
  private static final long MIN_MILLIS = 15;

  /** Those of a datagram and its piece, with UDP and IP. */
  private static final int HEADER_BYTES = 70;

  private final double[] samples = new double[MAX_SAMPLES];
  private long taken;
  private int reportBytes;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;

  /** Whether the inventory with this counter goes to the peers from last to first. */
  public static boolean isReversed(long counter) {
    return counter % 2 == 0;
  }

  /** Takes the size of a report. The few large ones say nothing of the median train. */
  public void carried(int bytes) {
    reportBytes = reportBytes == 0 ? bytes : Math.min(bytes, reportBytes + reportBytes / 16);
  }

  /** Infinite if the link is too wide to be measured this way. */
  public double bytesPerSecond() {
    return bytesPerSecond;
  }

  /** Takes the peers that get reports, in order. */
  void measure(List<Peer> peers) {
    int count = peers.size();
    for (int place = 0; place < count; place++) {
      double swingMillis = peers.get(place).swing.takeMillis();
      // The share of the train that it waits for longer when that runs forward.
      double share = (2.0 * place + 1 - count) / count;
      if (!Double.isNaN(swingMillis) && Math.abs(share) > 1.0 / 3) {
        samples[(int) (taken++ % MAX_SAMPLES)] = swingMillis / share;
        if (taken % SAMPLES_FOR_EACH_VERDICT == 0) {
          judge(count);
        }
      }
    }
  }

  private void judge(int reports) {
    double[] millis = Arrays.copyOf(samples, (int) Math.min(taken, MAX_SAMPLES));
    Arrays.sort(millis);
    double medianMillis = millis[millis.length / 2];
    if (medianMillis < MIN_MILLIS) {
      bytesPerSecond = Double.POSITIVE_INFINITY;
    } else if (millis[millis.length / 4] > 0) {
      // Otherwise too many disagree, and the last verdict stands.
      bytesPerSecond = 1000.0 * reports * (reportBytes + HEADER_BYTES) / medianMillis;
    }
  }
}
