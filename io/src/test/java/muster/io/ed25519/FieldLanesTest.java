package muster.io.ed25519;

import static muster.io.ed25519.FieldLanes.BIT;
import static muster.io.ed25519.FieldLanes.LANES;
import static muster.io.ed25519.FieldLanes.LIMBS;
import static muster.proof.crypto.NaiveCurve.P;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.proof.crypto.NaiveCurve;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares the arithmetic with that of big integers, up to the limits of its limbs. */
class FieldLanesTest {
  /** How far a product's limb may pass half of the next limb's step, in its own steps. */
  private static final long SLACK = 1 << 11;

  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeAll
  static void loadVectors() {
    assertThat(FastSignatures.loadVectors()).isTrue();
  }

  @Test
  void theLargestLimbsMultiplyExactlyWithEveryChoiceOfSigns() {
    for (int signs = 0; signs < 1 << (2 * LIMBS); signs++) {
      checkProduct(nearTheLimit(signs, 4), nearTheLimit(signs >> LIMBS, 4));
    }
  }

  @Test
  void randomLimbsMultiplyExactly() {
    for (int round = 0; round < 20_000; round++) {
      long spread = 1L << random.nextInt(20, 44);
      checkProduct(nearTheLimit(random.nextInt(), spread), nearTheLimit(random.nextInt(), spread));
    }
  }

  @Test
  void numbersAroundZeroAndEachPowerOfTwoAreEncodedCanonically() {
    for (int bit = 0; bit <= 255; bit++) {
      for (int offset = -20; offset <= 20; offset++) {
        BigInteger value = BigInteger.TWO.pow(bit).add(BigInteger.valueOf(offset));
        double[] number = FieldLanes.of(value.mod(BigInteger.TWO.pow(255)));
        checkProduct(number, FieldLanes.of(BigInteger.ONE));
        checkProduct(number, FieldLanes.of(P.subtract(BigInteger.ONE)));
      }
    }
  }

  @Test
  void inversesAreRight() {
    double[] number = nearTheLimit(random.nextInt(), 1L << 42);
    double[] inverse = FieldLanes.inverse(number);
    for (int lane = 0; lane < LANES; lane++) {
      assertThat(valueOf(inverse, lane)).isEqualTo(valueOf(number, lane).modInverse(P));
    }
  }

  private double[] nearTheLimit(int signs, long spread) {
    double[] number = FieldLanes.zero();
    for (int at = 0; at < LIMBS * LANES; at++) {
      int limb = at / LANES;
      double steps = (double) (3 * mostSteps(limb) - random.nextLong(spread));
      number[at] = Math.scalb((signs >> limb & 1) == 0 ? steps : -steps, BIT[limb]);
    }
    return number;
  }

  private static long mostSteps(int limb) {
    return (1L << (BIT[limb + 1] - BIT[limb] - 1)) + SLACK;
  }

  private static void checkProduct(double[] f, double[] g) {
    double[] product = f.clone();
    FieldLanes.multiply(product, product, g);
    for (int lane = 0; lane < LANES; lane++) {
      assertThat(NaiveCurve.number(BitSet.valueOf(FieldLanes.words(product, lane)).toByteArray()))
          .isEqualTo(valueOf(f, lane).multiply(valueOf(g, lane)).mod(P));
    }
    assertThat(IntStream.range(0, LIMBS * LANES))
        .allMatch(at -> {
          double steps = Math.scalb(product[at], -BIT[at / LANES]);
          return steps == Math.rint(steps) && Math.abs(steps) <= mostSteps(at / LANES);
        });
  }

  private static BigInteger valueOf(double[] number, int lane) {
    return IntStream.range(0, LIMBS)
        .mapToObj(limb -> new BigDecimal(number[limb * LANES + lane]).toBigIntegerExact())
        .reduce(BigInteger.ZERO, BigInteger::add)
        .mod(P);
  }
}
