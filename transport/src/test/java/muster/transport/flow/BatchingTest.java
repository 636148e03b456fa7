package muster.transport.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest {
  private static long bundleMillis(long lagMillis, double recordsPerSecond) {
    return new Batching(59, 80, lagMillis, recordsPerSecond, 30e6, 0).bundleMillis(24_000);
  }

  @Test
  void atPeakEveryBundleLeavesWithinHalfARoundTripAndTheLargestSoonest() {
    Batching busy = new Batching(59, 80, 0, 20_000, 30e6, 0);

    assertThat(busy.bundleMillis(700)).isBetween(30L, 40L);
    assertThat(LongStream.range(5_400, 6_820).map(busy::bundleMillis).average().orElseThrow())
        .isBetween(19.0, 21.0);
    assertThat(LongStream.range(900_000, 1_000_000).map(busy::bundleMillis).average().orElseThrow())
        .isBetween(10.0, 15.0);
  }

  @Test
  void beyondThePeakUnitsAndHubsGatherLongerBeforeAnyLags() {
    assertThat(new Batching(14, 1, 0, 30_000, 1e9, 0).unitMillis(0)).isEqualTo(20);
    assertThat(new Batching(14, 1, 0, 50_000, 1e9, 0).unitMillis(0)).isBetween(60L, 100L);
    assertThat(new Batching(14, 1, 0, 90_000, 1e9, 0).unitMillis(0)).isBetween(200L, 300L);
    assertThat(bundleMillis(0, 28_000)).isEqualTo(bundleMillis(0, 20_000));
    assertThat(bundleMillis(0, 50_000)).isGreaterThan(bundleMillis(0, 20_000));
    assertThat(bundleMillis(30, 50_000)).isEqualTo(bundleMillis(30, 20_000));
  }

  @Test
  void inABusyClusterABundleWaitsToFillItsLastPacket() {
    Batching busy = new Batching(59, 80, 0, 20_000, 30e6, 0);
    Batching calm = new Batching(59, 80, 0, 100, 30e6, 0);

    assertThat(busy.bundleMillis(4_300)).isGreaterThan(3 * busy.bundleMillis(4_100) / 2);
    assertThat(calm.bundleMillis(4_300)).isEqualTo(calm.bundleMillis(4_100));
  }

  @Test
  void bundlesAreSmallOnlyOnLinksThatLosePackets() {
    Batching busy = new Batching(59, 80, 0, 20_000, 30e6, 0);

    assertThat(busy.bundleBytes(0)).isGreaterThan(10 * busy.bundleBytes(0.01));
    assertThat(busy.bundleBytes(0.5)).isEqualTo(busy.bundleBytes(0.01));
  }

  @Test
  void aLightHubWaitsLongerOnlyInABusyCluster() {
    Batching busy = new Batching(59, 80, 0, 20_000, 30e6, 0);
    Batching calm = new Batching(59, 80, 0, 0, 30e6, 0);

    assertThat(busy.bundleMillis(2_000)).isGreaterThan(busy.bundleMillis(100_000));
    assertThat(calm.bundleMillis(2_000)).isEqualTo(calm.bundleMillis(100_000));
  }

  @ParameterizedTest
  @CsvSource({"0, 20", "8, 20", "19, 130", "40, 340", "1000, 600"})
  void unitsGatherInProportionToTheLag(long lagMillis, long unitMillis) {
    assertThat(new Batching(59, 80, lagMillis, 20_000, 30e6, 0).unitMillis(0))
        .isEqualTo(unitMillis);
  }

  @Test
  void hubsThatAreShortOfCpuGatherLargerBundles() {
    assertThat(bundleMillis(30, 100)).isGreaterThan(bundleMillis(0, 100));
  }
}
