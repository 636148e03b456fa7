package muster.io.ed25519;

import java.math.BigInteger;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Exact arithmetic modulo 2^255 - 19, on one number in each lane. A number is the sum of six
 * doubles, and limb {@code i} is a multiple of {@code 2^BIT[i]}, of either sign. An array holds the
 * first limb of every lane, then the second, and so on.
 *
 * <p>A number has size {@code n} if no limb is much over {@code n} halves of the next limb's step.
 * Products have size 1, and sizes add up in sums and differences.
 *
 * <p>No vector is passed between methods here. It would be allocated if the call were not inlined.
 */
final class FieldLanes {
  static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
  static final int LANES = SPECIES.length();
  static final int LIMBS = 6;
  static final int[] BIT = {0, 43, 85, 128, 170, 213, 255};

  /** Multiplying a multiple of 2^255 by this leaves it the same modulo P. */
  private static final double WRAP = 19 * 0x1p-255;

  /** Adding one of these rounds a column's products, to 45 bits above its limb's step. */
  private static final double[] SPLITTER =
      IntStream.range(0, LIMBS).mapToDouble(limb -> Math.scalb(0x1.8p52, BIT[limb] + 45)).toArray();

  /** Adding one of these rounds a limb to the next limb's step. */
  private static final double[] CARRIER =
      IntStream.range(0, LIMBS).mapToDouble(limb -> Math.scalb(0x1.8p52, BIT[limb + 1])).toArray();

  private FieldLanes() {}

  /** It has a spare limb, which {@link #multiply} works in. */
  static double[] zero() {
    return new double[(LIMBS + 1) * LANES];
  }

  /** The same number in every lane, as {@link #set} gives it. */
  static double[] of(BigInteger value) {
    double[] number = zero();
    for (int lane = 0; lane < LANES; lane++) {
      set(number, lane, value);
    }
    return number;
  }

  /** The value is from 0 to 2^255 - 1, and gets size 2. */
  static void set(double[] number, int lane, BigInteger value) {
    for (int limb = 0; limb < LIMBS; limb++) {
      long digit = value.shiftRight(BIT[limb]).longValue() & ((1L << widthOf(limb)) - 1);
      number[limb * LANES + lane] = Math.scalb((double) digit, BIT[limb]);
    }
  }

  /** One lane of a number of size 1, from 0 to P - 1, in four words with the lowest first. */
  static long[] words(double[] number, int lane) {
    long[] digits = new long[LIMBS];
    long carry = 0;
    for (int limb = 0; limb < LIMBS; limb++) {
      digits[limb] = (long) Math.scalb(number[limb * LANES + lane], -BIT[limb]);
      carry = (carry + digits[limb]) >> widthOf(limb);
    }
    // The carry is now -1 for a negative number, to which P is added, and otherwise 0.
    carry *= 19;
    long[] words = new long[4];
    for (int limb = 0; limb < LIMBS; limb++) {
      long digit = (carry + digits[limb]) & ((1L << widthOf(limb)) - 1);
      carry = (carry + digits[limb]) >> widthOf(limb);
      int shift = BIT[limb] % Long.SIZE;
      words[BIT[limb] / Long.SIZE] |= digit << shift;
      if (shift + widthOf(limb) > Long.SIZE) {
        words[BIT[limb] / Long.SIZE + 1] |= digit >> (Long.SIZE - shift);
      }
    }
    return words;
  }

  /** Either result may be the array of an operand. */
  static void addAndSubtract(double[] sum, double[] difference, double[] f, double[] g) {
    for (int at = 0; at < LIMBS * LANES; at += LANES) {
      DoubleVector left = DoubleVector.fromArray(SPECIES, f, at);
      DoubleVector right = DoubleVector.fromArray(SPECIES, g, at);
      left.add(right).intoArray(sum, at);
      left.sub(right).intoArray(difference, at);
    }
  }

  /**
   * The operands have size 3 at most, and the product may be the array of either. Each column is
   * summed with rounding, and a second fused multiply-add recovers exactly what each step lost.
   */
  static void multiply(double[] product, double[] f, double[] g) {
    DoubleVector f0 = DoubleVector.fromArray(SPECIES, f, 0);
    DoubleVector f1 = DoubleVector.fromArray(SPECIES, f, LANES);
    DoubleVector f2 = DoubleVector.fromArray(SPECIES, f, 2 * LANES);
    DoubleVector f3 = DoubleVector.fromArray(SPECIES, f, 3 * LANES);
    DoubleVector f4 = DoubleVector.fromArray(SPECIES, f, 4 * LANES);
    DoubleVector f5 = DoubleVector.fromArray(SPECIES, f, 5 * LANES);
    // What each limb of f is multiplied by in the present column.
    DoubleVector by0 = DoubleVector.fromArray(SPECIES, g, 5 * LANES);
    DoubleVector by1 = DoubleVector.fromArray(SPECIES, g, 4 * LANES);
    DoubleVector by2 = DoubleVector.fromArray(SPECIES, g, 3 * LANES);
    DoubleVector by3 = DoubleVector.fromArray(SPECIES, g, 2 * LANES);
    DoubleVector by4 = DoubleVector.fromArray(SPECIES, g, LANES);
    DoubleVector by5 = DoubleVector.fromArray(SPECIES, g, 0);
    DoubleVector lostAbove = DoubleVector.zero(SPECIES);
    for (int column = LIMBS - 1; column >= 0; column--) {
      DoubleVector start = DoubleVector.broadcast(SPECIES, SPLITTER[column]);
      DoubleVector sum0 = f0.fma(by0, start);
      DoubleVector sum1 = f1.fma(by1, sum0);
      DoubleVector sum2 = f2.fma(by2, sum1);
      DoubleVector sum3 = f3.fma(by3, sum2);
      DoubleVector sum4 = f4.fma(by4, sum3);
      DoubleVector sum5 = f5.fma(by5, sum4);
      lostAbove.add(sum5.sub(start)).intoArray(product, (column + 1) * LANES);
      lostAbove =
          f0.fma(by0, start.sub(sum0))
              .add(f1.fma(by1, sum0.sub(sum1)))
              .add(f2.fma(by2, sum1.sub(sum2)))
              .add(f3.fma(by3, sum2.sub(sum3)))
              .add(f4.fma(by4, sum3.sub(sum4)))
              .add(f5.fma(by5, sum4.sub(sum5)));
      DoubleVector wrapped = by0.mul(WRAP);
      by0 = by1;
      by1 = by2;
      by2 = by3;
      by3 = by4;
      by4 = by5;
      by5 = wrapped;
    }
    DoubleVector spare = DoubleVector.fromArray(SPECIES, product, LIMBS * LANES);
    spare.mul(WRAP).add(lostAbove).intoArray(product, 0);

    DoubleVector top = DoubleVector.fromArray(SPECIES, product, (LIMBS - 1) * LANES);
    DoubleVector carryIn = top.add(CARRIER[LIMBS - 1]).sub(CARRIER[LIMBS - 1]).mul(WRAP);
    for (int limb = 0; limb < LIMBS; limb++) {
      DoubleVector value = DoubleVector.fromArray(SPECIES, product, limb * LANES);
      DoubleVector carryOut = value.add(CARRIER[limb]).sub(CARRIER[limb]);
      value.sub(carryOut).add(carryIn).intoArray(product, limb * LANES);
      carryIn = carryOut;
    }
  }

  /** The power P - 2, whose bits are 250 ones and then 01011. */
  static double[] inverse(double[] f) {
    double[] fiveOnes = f.clone();
    for (int bit = 1; bit < 5; bit++) {
      squareThenMultiply(fiveOnes, 1, f);
    }
    double[] power = fiveOnes.clone();
    for (int bit = 5; bit < 250; bit += 5) {
      squareThenMultiply(power, 5, fiveOnes);
    }
    squareThenMultiply(power, 2, f);
    squareThenMultiply(power, 2, f);
    squareThenMultiply(power, 1, f);
    return power;
  }

  private static void squareThenMultiply(double[] power, int squarings, double[] factor) {
    for (int done = 0; done < squarings; done++) {
      multiply(power, power, power);
    }
    multiply(power, power, factor);
  }

  private static int widthOf(int limb) {
    return BIT[limb + 1] - BIT[limb];
  }
}
