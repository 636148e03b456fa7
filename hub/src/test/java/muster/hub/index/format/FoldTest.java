package muster.hub.index.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import muster.proof.codec.Encoder;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;

class FoldTest {
  @Test
  void sumsAreExactWhereTheyOutgrowALong() {
    Random random = new Random(1);
    for (int bits = 1; bits <= 72; bits++) {
      for (int negativeTenths : new int[] {0, 5, 10}) {
        Encoder out = new Encoder();
        BigInteger total = BigInteger.ZERO;
        for (int position = 0; position < 2_000; position++) {
          BigInteger size = new BigInteger(bits, random);
          BigInteger amount = random.nextInt(10) < negativeTenths ? size.negate() : size;
          total = total.add(amount);
          Postings.write(
              out,
              new Group(3, 0, Group.NO_BATCH),
              position,
              new Postings.Added(position, amount, 1).write(new Encoder()).take());
        }

        Fold again = fold(fold(out.toByteArray()).encode());
        assertThat(requireNonNull(again.of(3)).added())
            .isEqualTo(new Postings.Added(1_999, total, 2_000));
      }
    }
  }

  private static Fold fold(byte[] bytes) {
    Fold fold = new Fold(Op.ADD);
    for (Postings postings = new Postings(bytes, 0); postings.next(); ) {
      fold.add(postings);
    }
    return fold;
  }
}
