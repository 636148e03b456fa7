package muster.proof.crypto;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import muster.proof.codec.Encoder;

/**
 * Edwards25519 in affine coordinates, slow and plain, to craft signatures that no library would.
 */
public final class NaiveCurve {
  public static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  public static final BigInteger ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D =
      over(BigInteger.valueOf(-121_665), BigInteger.valueOf(121_666));

  public static final Point IDENTITY = new Point(BigInteger.ZERO, BigInteger.ONE);
  public static final Point BASE = withY(over(BigInteger.valueOf(4), BigInteger.valueOf(5)));

  /** A point of order 8, whose multiples are all the points of small order. */
  public static final Point TORSION =
      withY(
          number(
              HexFormat.of()
                  .parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")));

  public record Point(BigInteger x, BigInteger y) {
    public Point plus(Point o) {
      BigInteger t = D.multiply(x).multiply(o.x).multiply(y).multiply(o.y);
      return new Point(
          over(x.multiply(o.y).add(y.multiply(o.x)), BigInteger.ONE.add(t)),
          over(y.multiply(o.y).add(x.multiply(o.x)), BigInteger.ONE.subtract(t)));
    }

    public Point times(BigInteger scalar) {
      Point sum = IDENTITY;
      for (int bit = scalar.bitLength() - 1; bit >= 0; bit--) {
        sum = scalar.testBit(bit) ? sum.plus(sum).plus(this) : sum.plus(sum);
      }
      return sum;
    }

    public byte[] encoded() {
      return bytes(x.testBit(0) ? y.setBit(255) : y);
    }
  }

  private NaiveCurve() {}

  /** The signature with this R, for a key and an R whose prime-order parts are [a]B and [r]B. */
  public static byte[] sign(byte[] key, BigInteger a, byte[] pointR, BigInteger r, byte[] message) {
    BigInteger s = r.add(challenge(pointR, key, message).multiply(a)).mod(ORDER);
    return new Encoder().raw(pointR).raw(bytes(s)).toByteArray();
  }

  public static byte[] bytes(BigInteger value) {
    byte[] littleEndian = new byte[32];
    for (int i = 0; i < littleEndian.length; i++) {
      littleEndian[i] = value.shiftRight(8 * i).byteValue();
    }
    return littleEndian;
  }

  public static BigInteger number(byte[] littleEndian) {
    BigInteger value = BigInteger.ZERO;
    for (int i = littleEndian.length - 1; i >= 0; i--) {
      value = value.shiftLeft(8).add(BigInteger.valueOf(littleEndian[i] & 0xff));
    }
    return value;
  }

  private static BigInteger challenge(byte[] pointR, byte[] key, byte[] message) {
    try {
      byte[] input = new Encoder().raw(pointR).raw(key).raw(message).toByteArray();
      return number(MessageDigest.getInstance("SHA-512").digest(input)).mod(ORDER);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Point withY(BigInteger y) {
    BigInteger square =
        over(y.pow(2).subtract(BigInteger.ONE), D.multiply(y.pow(2)).add(BigInteger.ONE));
    BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
    if (!x.pow(2).mod(P).equals(square)) {
      x = x.multiply(BigInteger.TWO.modPow(P.shiftRight(2), P)).mod(P);
    }
    return new Point(x.testBit(0) ? P.subtract(x) : x, y);
  }

  private static BigInteger over(BigInteger top, BigInteger bottom) {
    return top.multiply(bottom.modInverse(P)).mod(P);
  }
}
