package muster.protocol.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogTableTest {
  @Test
  void actsAsAMapEvenForUnitsThatShareAnOrdinalOrHaveAnImpossibleOne() {
    SplittableRandom random = new SplittableRandom(1);
    LogTable<Integer> table = new LogTable<>();
    Map<Long, Integer> plain = new HashMap<>();
    for (int step = 0; step < 5_000; step++) {
      long ordinal = random.nextInt(20) == 0 ? random.nextInt() : random.nextInt(1 + step / 10);
      long unit = ordinal << Integer.SIZE | random.nextInt(3);
      assertThat(table.get(unit)).isEqualTo(plain.get(unit));
      table.put(unit, step);
      plain.put(unit, step);
    }

    Map<Long, Integer> listed = new HashMap<>();
    table.forEach((unit, value) -> assertThat(listed.put(unit, value)).isNull());
    assertThat(listed).isEqualTo(plain);
  }
}
