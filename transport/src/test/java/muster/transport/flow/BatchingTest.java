package muster.transport.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchingTest {
  private static long bundleMillis(long lagMillis, double recordsPerSecond) {
    return new Batching(59, 80, lagMillis, recordsPerSecond, 30e6).bundleMillis();
  }

  @Test
  void aBusyClusterGathersLargerBundles() {
    assertThat(bundleMillis(0, 20_000)).isGreaterThan(bundleMillis(0, 100));
  }

  @Test
  void hubsThatAreShortOfCpuGatherLargerBundles() {
    assertThat(bundleMillis(30, 100)).isGreaterThan(bundleMillis(0, 100));
  }
}
