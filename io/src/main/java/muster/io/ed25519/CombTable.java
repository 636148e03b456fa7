package muster.io.ed25519;

import static muster.io.ed25519.FieldLanes.LANES;
import static muster.io.ed25519.FieldLanes.LIMBS;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.io.ed25519.PointLanes.Addend;

/**
 * Multiples of one point, for the signed comb method. An odd scalar is written as 260 digits, each
 * 1 or -1, in ten rows of 26 columns. A table has what the digits of one column can add up to, for
 * each block of rows. So a multiplication takes 25 doublings, and not 252.
 */
final class CombTable {
  static final BigInteger ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  static final int ROWS = 10;
  static final int COLUMNS = 26;

  private static final int ENTRY_LIMBS = 3 * LIMBS;
  private static final int LIMBS_IN_A_CACHE_LINE = 8;

  /** Half of the sums of each block. The others are their negatives. */
  private final double[] entries;

  private CombTable(List<Addend> addends, int lane) {
    entries = new double[addends.size() * ENTRY_LIMBS];
    for (int index = 0; index < addends.size(); index++) {
      Addend addend = addends.get(index);
      for (int limb = 0; limb < LIMBS; limb++) {
        int at = index * ENTRY_LIMBS + limb;
        entries[at] = addend.halfSum[limb * LANES + lane];
        entries[at + LIMBS] = addend.halfDifference[limb * LANES + lane];
        entries[at + 2 * LIMBS] = addend.product[limb * LANES + lane];
      }
    }
  }

  /** The tables of as many encoded points as there are lanes, or fewer. Each is of prime order. */
  static List<CombTable> of(List<BigInteger> points, int blockRows) {
    List<PointLanes> powers = new ArrayList<>(List.of(PointLanes.decode(points)));
    while (powers.size() < ROWS) {
      powers.add(powers.getLast().copy());
      for (int column = 0; column < COLUMNS; column++) {
        powers.getLast().twice();
      }
    }
    List<CombTable> rows = split(powers, points.size());
    List<PointLanes> sums = new ArrayList<>();
    for (int low = 0; low < ROWS; low += blockRows) {
      List<PointLanes> block = List.of(plusRow(new PointLanes(), rows, low + blockRows - 1, 0));
      for (int row = low + blockRows - 2; row >= low; row--) {
        List<PointLanes> longer = new ArrayList<>();
        for (PointLanes sum : block) {
          longer.add(plusRow(sum.copy(), rows, row, 1));
          longer.add(plusRow(sum, rows, row, 0));
        }
        block = longer;
      }
      sums.addAll(block);
    }
    return split(sums, points.size());
  }

  /**
   * For a scalar from 0 to the order, the digits of each column, with a set bit for each row that
   * has 1.
   */
  static int[] columns(BigInteger scalar) {
    byte[] odd = (scalar.testBit(0) ? scalar : scalar.add(ORDER)).toByteArray();
    int[] columns = new int[COLUMNS];
    // Each digit is the next bit up, and the last digit is 1.
    int unread = odd.length - 1;
    long bits = (odd[unread] & 0xff) >> 1;
    for (int row = 0, held = Byte.SIZE - 1; row < ROWS; row++, held -= COLUMNS) {
      for (; held < COLUMNS && unread > 0; held += Byte.SIZE) {
        bits |= (odd[--unread] & 0xffL) << held;
      }
      for (int column = 0; column < COLUMNS; column++, bits >>= 1) {
        columns[column] |= (int) (bits & 1) << row;
      }
    }
    columns[COLUMNS - 1] |= 1 << (ROWS - 1);
    return columns;
  }

  /**
   * Brings the table into the cache. Reading it in order is several times as quick as waiting for
   * each entry when it is needed.
   */
  void fetch() {
    for (int at = 0; at < entries.length; at += LIMBS_IN_A_CACHE_LINE) {
      if (Double.isNaN(entries[at])) {
        throw new IllegalStateException("a table of multiples is damaged");
      }
    }
  }

  /** Puts the sum for one block of a column's digits in that lane. */
  void select(int digits, int block, int blockRows, Addend into, int lane) {
    int own = digits >> (block * blockRows);
    int negated = (~own >> (blockRows - 1)) & 1;
    int sums = 1 << (blockRows - 1);
    copy(block * sums + ((own ^ -negated) & (sums - 1)), negated, into, lane);
  }

  /** {@code negated} is 0 or 1, since a branch on it would be mispredicted half of the time. */
  private void copy(int index, int negated, Addend into, int lane) {
    int sumAt = index * ENTRY_LIMBS + negated * LIMBS;
    int differenceAt = index * ENTRY_LIMBS + (1 - negated) * LIMBS;
    int productAt = index * ENTRY_LIMBS + 2 * LIMBS;
    double sign = 1 - 2 * negated;
    for (int limb = 0; limb < LIMBS; limb++) {
      into.halfSum[limb * LANES + lane] = entries[sumAt + limb];
      into.halfDifference[limb * LANES + lane] = entries[differenceAt + limb];
      into.product[limb * LANES + lane] = sign * entries[productAt + limb];
    }
  }

  private static PointLanes plusRow(PointLanes sum, List<CombTable> rows, int row, int negated) {
    Addend addend = new Addend();
    for (int lane = 0; lane < LANES; lane++) {
      rows.get(lane % rows.size()).copy(row, negated, addend, lane);
    }
    sum.add(addend);
    return sum;
  }

  private static List<CombTable> split(List<PointLanes> entries, int lanes) {
    PointLanes.makeAffine(entries);
    List<Addend> addends = entries.stream().map(PointLanes::toAddend).toList();
    return IntStream.range(0, lanes).mapToObj(lane -> new CombTable(addends, lane)).toList();
  }
}
