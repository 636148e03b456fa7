package muster.protocol.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedArrayTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 65, 1_000})
  void everyVersionStaysLikeAPlainCopyAndKnowsWhereItDiffersFromAnyOther(int size) {
    SplittableRandom random = new SplittableRandom(size);
    List<List<String>> plain = new ArrayList<>(List.of(Collections.nCopies(size, "first")));
    List<SharedArray<String>> shared = new ArrayList<>(List.of(SharedArray.copyOf(plain.get(0))));
    for (int version = 1; version < 100; version++) {
      String item = "version " + version;
      BitSet indexes = new BitSet();
      random.ints(random.nextInt(6), 0, size).forEach(indexes::set);
      int base = random.nextInt(version);
      List<String> copy = new ArrayList<>(plain.get(base));
      indexes.stream().forEach(index -> copy.set(index, item));
      plain.add(copy);
      shared.add(shared.get(base).with(indexes, _ -> item));

      int other = random.nextInt(version);
      assertThat(shared.getLast().differences(shared.get(other)).stream().toArray())
          .isEqualTo(
              IntStream.range(0, size)
                  .filter(index -> !copy.get(index).equals(plain.get(other).get(index)))
                  .toArray());
    }
    assertThat(shared).isEqualTo(plain);
  }
}
