package muster.protocol.link;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** The peers that are linked, up to date and lately heard. Their quantiles need at least one. */
record Measured(List<Peer> peers) {
  boolean isEmpty() {
    return peers.isEmpty();
  }

  long median(ToLongFunction<Peer> measure) {
    return quantile(measure, 2);
  }

  long lowerQuartile(ToLongFunction<Peer> measure) {
    return quantile(measure, 4);
  }

  private long quantile(ToLongFunction<Peer> measure, int divisor) {
    long[] values = new long[peers.size()];
    Arrays.setAll(values, i -> measure.applyAsLong(peers.get(i)));
    Arrays.sort(values);
    return values[(values.length - 1) / divisor];
  }
}
