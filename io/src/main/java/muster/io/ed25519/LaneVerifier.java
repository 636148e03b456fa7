package muster.io.ed25519;

import static muster.io.ed25519.CombTable.COLUMNS;
import static muster.io.ed25519.CombTable.ORDER;
import static muster.io.ed25519.CombTable.ROWS;
import static muster.io.ed25519.FieldLanes.LANES;
import static muster.io.ed25519.FieldLanes.P;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import muster.proof.crypto.SignatureBatch;
import muster.proof.crypto.SignatureBatch.Signed;
import muster.proof.crypto.VerifyingKey;

/**
 * Works out [S]B - [k]A for each signature by itself, and compares its encoding with R. So R is
 * canonical and in the subgroup of prime order, as the rule in docs/formats.md asks.
 */
final class LaneVerifier implements SignatureBatch.Verifier {
  /** A key's table then takes 4.6 kB. */
  private static final int KEY_BLOCK_ROWS = 5;

  /** So many share an inversion, and still fit the processor's cache. */
  private static final int SIGNATURES_AT_ONCE = 256;

  private static final int POINT_BYTES = 32;
  private static final BigInteger BASE_POINT =
      BigInteger.valueOf(5).modInverse(P).shiftLeft(2).mod(P);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Equation(int place, CombTable key, int[] minusK, int[] s, long[] r) {}

  private final CombTable base = CombTable.of(List.of(BASE_POINT), ROWS).getFirst();
  private final Map<VerifyingKey, CombTable> tables = new ConcurrentHashMap<>();
  private final int maxKeys;

  /** It passes nothing of keys that it meets once it has tables for about so many. */
  LaneVerifier(int maxKeys) {
    this.maxKeys = maxKeys;
  }

  @Override
  public BitSet passing(List<Signed> batch) {
    BitSet passing = new BitSet(batch.size());
    for (int from = 0; from < batch.size(); from += SIGNATURES_AT_ONCE) {
      List<Signed> part = batch.subList(from, Math.min(batch.size(), from + SIGNATURES_AT_ONCE));
      addTables(part);
      List<Equation> equations = equationsOf(part);
      List<PointLanes> sums =
          equations.stream().gather(Gatherers.windowFixed(LANES)).map(this::sum).toList();
      PointLanes.makeAffine(sums);
      for (int index = 0; index < equations.size(); index++) {
        Equation equation = equations.get(index);
        long[] encoded = sums.get(index / LANES).encode(index % LANES);
        passing.set(from + equation.place, Arrays.equals(equation.r, encoded));
      }
    }
    return passing;
  }

  private void addTables(List<Signed> batch) {
    batch.stream()
        .map(Signed::key)
        .filter(key -> !tables.containsKey(key))
        .distinct()
        .limit(Math.max(0, maxKeys - tables.size()))
        .gather(Gatherers.windowFixed(LANES))
        .forEach(keys -> {
          List<BigInteger> points = keys.stream().map(key -> number(key.toArray(), 0)).toList();
          List<CombTable> made = CombTable.of(points, KEY_BLOCK_ROWS);
          for (int lane = 0; lane < keys.size(); lane++) {
            tables.put(keys.get(lane), made.get(lane));
          }
        });
  }

  private List<Equation> equationsOf(List<Signed> batch) {
    MessageDigest sha512 = sha512();
    List<Equation> equations = new ArrayList<>(batch.size());
    for (int place = 0; place < batch.size(); place++) {
      Signed signed = batch.get(place);
      CombTable table = tables.get(signed.key());
      byte[] signature = signed.signature().toArray();
      BigInteger s = number(signature, POINT_BYTES);
      long[] r = new long[POINT_BYTES / Long.BYTES];
      ByteBuffer.wrap(signature).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(r);
      // The identity is 1. A sum can come to 0 only by a fault, such as a division by zero.
      boolean zeroOrIdentity = (r[0] >>> 1 | r[1] | r[2] | r[3]) == 0;
      if (table != null && s.compareTo(ORDER) < 0 && !zeroOrIdentity) {
        sha512.update(signature, 0, POINT_BYTES);
        sha512.update(signed.key().toArray());
        BigInteger minusK = ORDER.subtract(number(sha512.digest(signed.message()), 0).mod(ORDER));
        equations.add(
            new Equation(place, table, CombTable.columns(minusK), CombTable.columns(s), r));
      }
    }
    return equations;
  }

  /** Spare lanes repeat the last equation, since they too must hold points. */
  private PointLanes sum(List<Equation> equations) {
    Equation[] lanes = new Equation[LANES];
    Arrays.setAll(lanes, lane -> equations.get(Math.min(lane, equations.size() - 1)));
    equations.forEach(equation -> equation.key.fetch());
    PointLanes sum = new PointLanes();
    PointLanes.Addend addend = new PointLanes.Addend();
    for (int column = COLUMNS - 1; column >= 0; column--) {
      for (int block = 0; block < ROWS / KEY_BLOCK_ROWS; block++) {
        for (int lane = 0; lane < LANES; lane++) {
          lanes[lane].key.select(lanes[lane].minusK[column], block, KEY_BLOCK_ROWS, addend, lane);
        }
        sum.add(addend);
      }
      for (int lane = 0; lane < LANES; lane++) {
        base.select(lanes[lane].s[column], 0, ROWS, addend, lane);
      }
      sum.add(addend);
      if (column > 0) {
        sum.twice();
      }
    }
    return sum;
  }

  /** Reads the bytes from there to the end, lowest first. */
  private static BigInteger number(byte[] bytes, int from) {
    byte[] highestFirst = new byte[bytes.length - from];
    for (int at = 0; at < highestFirst.length; at++) {
      highestFirst[at] = bytes[bytes.length - 1 - at];
    }
    return new BigInteger(1, highestFirst);
  }

  private static MessageDigest sha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
