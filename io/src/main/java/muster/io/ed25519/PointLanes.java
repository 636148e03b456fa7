package muster.io.ed25519;

import static java.math.BigInteger.ONE;
import static muster.io.ed25519.FieldLanes.P;
import static muster.io.ed25519.FieldLanes.addAndSubtract;
import static muster.io.ed25519.FieldLanes.multiply;
import static muster.io.ed25519.FieldLanes.zero;

import java.math.BigInteger;
import java.util.List;

/**
 * One point of the curve in each lane, in extended coordinates. The formulas are those of RFC 8032,
 * 5.1.4, which hold for all points.
 */
final class PointLanes {
  private static final BigInteger D =
      BigInteger.valueOf(-121_665).multiply(BigInteger.valueOf(121_666).modInverse(P)).mod(P);
  private static final BigInteger ROOT_OF_MINUS_ONE = BigInteger.TWO.modPow(P.shiftRight(2), P);
  private static final double[] D_LANES = FieldLanes.of(D);
  private static final double[] HALF_LANES = FieldLanes.of(BigInteger.TWO.modInverse(P));
  private static final double[] ONE_LANES = FieldLanes.of(ONE);

  /** Points in the form that is quickest to add: (y + x) / 2, (y - x) / 2 and dxy. */
  static final class Addend {
    final double[] halfSum = zero();
    final double[] halfDifference = zero();
    final double[] product = zero();
  }

  private final double[] x;
  private final double[] y;
  private final double[] z;
  private final double[] t;
  private final double[] e = zero();
  private final double[] f = zero();
  private final double[] g = zero();
  private final double[] h = zero();

  /** The identity. */
  PointLanes() {
    this(zero(), ONE_LANES.clone(), ONE_LANES.clone(), zero());
  }

  private PointLanes(double[] x, double[] y, double[] z, double[] t) {
    this.x = x;
    this.y = y;
    this.z = z;
    this.t = t;
  }

  /** Reads valid encodings (RFC 8032, 5.1.3). The lanes beyond them have the identity. */
  static PointLanes decode(List<BigInteger> encodings) {
    PointLanes points = new PointLanes();
    for (int lane = 0; lane < encodings.size(); lane++) {
      BigInteger y = encodings.get(lane).clearBit(255);
      BigInteger u = y.pow(2).subtract(ONE).mod(P);
      BigInteger v = y.pow(2).multiply(D).add(ONE).mod(P);
      BigInteger x = u.multiply(u.multiply(v).modPow(P.shiftRight(3), P)).mod(P);
      if (!x.pow(2).multiply(v).mod(P).equals(u)) {
        x = x.multiply(ROOT_OF_MINUS_ONE).mod(P);
      }
      boolean odd = encodings.get(lane).testBit(255);
      FieldLanes.set(points.x, lane, x.testBit(0) == odd ? x : P.subtract(x));
      FieldLanes.set(points.y, lane, y);
    }
    multiply(points.t, points.x, points.y);
    return points;
  }

  /**
   * Divides each x and y by its z, with one inversion for all. Afterwards the points can only be
   * encoded or made addends.
   */
  static void makeAffine(List<PointLanes> all) {
    double[] product = ONE_LANES.clone();
    for (PointLanes each : all) {
      System.arraycopy(product, 0, each.e, 0, product.length);
      multiply(product, product, each.z);
    }
    double[] inverse = FieldLanes.inverse(product);
    for (PointLanes each : all.reversed()) {
      multiply(each.e, each.e, inverse);
      multiply(inverse, inverse, each.z);
      multiply(each.x, each.x, each.e);
      multiply(each.y, each.y, each.e);
    }
  }

  /** Only after {@link #makeAffine}. The lowest word is first. */
  long[] encode(int lane) {
    long[] words = FieldLanes.words(y, lane);
    words[3] |= FieldLanes.words(x, lane)[0] << (Long.SIZE - 1);
    return words;
  }

  /** Only after {@link #makeAffine}. */
  Addend toAddend() {
    Addend addend = new Addend();
    addAndSubtract(e, f, y, x);
    multiply(addend.halfSum, e, HALF_LANES);
    multiply(addend.halfDifference, f, HALF_LANES);
    multiply(e, x, y);
    multiply(addend.product, e, D_LANES);
    return addend;
  }

  PointLanes copy() {
    return new PointLanes(x.clone(), y.clone(), z.clone(), t.clone());
  }

  void add(Addend other) {
    addAndSubtract(h, e, y, x);
    multiply(h, h, other.halfSum);
    multiply(e, e, other.halfDifference);
    multiply(f, t, other.product);
    addAndSubtract(h, e, h, e);
    addAndSubtract(g, f, z, f);
    combine();
  }

  void twice() {
    addAndSubtract(e, f, y, y);
    multiply(e, e, x);
    multiply(x, x, x);
    multiply(y, y, y);
    addAndSubtract(h, g, y, x);
    addAndSubtract(t, f, z, z);
    multiply(z, z, t);
    addAndSubtract(t, f, z, g);
    combine();
  }

  private void combine() {
    multiply(x, e, f);
    multiply(y, g, h);
    multiply(z, f, g);
    multiply(t, e, h);
  }
}
