package muster.cli.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NearMissesTest {
  @Test
  void aKeyWithAStrayFullStopIsNamed() {
    NearMisses misses = new NearMisses();
    assertThat(misses.check("supply", "water")).isNull();
    assertThat(misses.check("supply", "water.")).contains("looks like", "not be told");
    assertThat(misses.check("supply", "Water")).contains("both in doubt");
    assertThat(misses.check("supply", "water.5")).isNull();
  }
}
