package muster.proof.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays random operations on sizes and on plain arrays, which must agree on everything. */
class SizesTest {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Twins(Sizes packed, long[] plain) {}

  private final Random random = new Random(3);

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 64, 255, 256, 600})
  void everyOperationAgreesWithPlainArrays(int count) {
    List<Twins> all = new ArrayList<>();
    for (int logs : new int[] {count, count, count + 3}) {
      long[] first = random.longs(logs, 0, 3).toArray();
      all.add(new Twins(Sizes.of(first.clone()), first));
    }
    for (int step = 0; step < 3_000; step++) {
      Twins next = derived(random.nextBoolean() ? all.getLast() : any(all), any(all));
      assertThat(next.packed.toArray()).isEqualTo(next.plain);
      assertThat(next.packed.sum()).isEqualTo(Arrays.stream(next.plain).sum());
      assertThat(next.packed.get(next.plain.length)).isZero();
      compare(next, all.getLast());
      compare(all.getLast(), next);
      all.add(next);
      compare(any(all), next);
      compare(any(all), any(all));
    }
  }

  @Test
  void growthMustFitItsBase() {
    Sizes two = Sizes.of(1, Long.MAX_VALUE);
    assertThatThrownBy(() -> two.grown(new Decoder(packed(1, 0, 0)), two))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> two.grown(new Decoder(packed(0, 1)), two))
        .isInstanceOf(MalformedException.class);
  }

  private Twins derived(Twins from, Twins other) {
    long[] plain = from.plain.clone();
    BitSet changed = new BitSet();
    random.ints(random.nextInt(9), 0, plain.length).forEach(changed::set);
    int operation = random.nextInt(5);
    long most = random.nextInt(200) == 0 ? 1L << 40 : random.nextInt(8) == 0 ? 1 << 15 : 4;
    changed.stream()
        .forEach(
            at -> plain[at] = operation == 0 ? plain[at] / 2 : plain[at] + random.nextLong(most));
    if (operation < 4) {
      return new Twins(from.packed.with(changed, at -> plain[at]), plain);
    }
    byte[] growth =
        packed(
            IntStream.range(0, plain.length).mapToLong(at -> plain[at] - from.plain[at]).toArray());
    Sizes grown = Decoder.whole(growth, in -> from.packed.grown(in, other.packed));
    Encoder out = new Encoder();
    grown.writeGrowth(from.packed, out);
    assertThat(out.toByteArray()).isEqualTo(growth);
    return new Twins(grown, plain);
  }

  private static void compare(Twins a, Twins b) {
    int count = Math.max(a.plain.length, b.plain.length);
    long[] left = Arrays.copyOf(a.plain, count);
    long[] right = Arrays.copyOf(b.plain, count);
    int[] above = IntStream.range(0, count).filter(at -> left[at] > right[at]).toArray();
    assertThat(a.packed.above(b.packed).stream().toArray()).isEqualTo(above);
    assertThat(a.packed.isWithin(b.packed)).isEqualTo(above.length == 0);
    assertThat(a.packed.excessOver(b.packed))
        .isEqualTo(Arrays.stream(above).mapToLong(at -> left[at] - right[at]).sum());
    assertThat(a.packed.differences(b.packed).stream().toArray())
        .isEqualTo(IntStream.range(0, count).filter(at -> left[at] != right[at]).toArray());
  }

  private static byte[] packed(long... values) {
    Encoder out = new Encoder();
    Deltas.write(out, values);
    return out.toByteArray();
  }

  private Twins any(List<Twins> all) {
    int back = random.nextInt(random.nextBoolean() ? Math.min(6, all.size()) : all.size());
    return all.get(all.size() - 1 - back);
  }
}
