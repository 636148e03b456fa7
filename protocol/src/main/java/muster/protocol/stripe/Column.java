package muster.protocol.stripe;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * One column of a stripe. It keeps the hashes of all its cells but only the data half of their
 * bytes, since any other cell takes microseconds to compute.
 */
public final class Column {
  private final byte[][] data;
  private final HashTree tree;

  private Column(byte[][] data, List<Hash> leaves) {
    this.data = data;
    this.tree = HashTree.of(leaves);
  }

  /**
   * Computes a column from a branch, a cell at a time. One of the first {@code needed} reads only
   * its own share of the records.
   *
   * @return null if the branch's records do not add up to the stripe
   * @throws muster.protocol.replica.DamagedException if a record cannot be read
   */
  public static @Nullable Column of(Branch branch, Stripe stripe, int index) {
    boolean parity = index >= stripe.needed();
    int first = parity ? 0 : index;
    int past = parity ? stripe.needed() : index + 1;
    CellReader reader = CellReader.ofColumns(branch, stripe, first, past);
    if (reader == null) {
      return null;
    }
    int[][] rows = new int[stripe.rows()][stripe.cellWords()];
    int[] cell = new int[stripe.cellWords()];
    for (int column = first; column < past; column++) {
      for (int[] row : rows) {
        reader.next(cell);
        Shards.addMultiple(row, cell, ReedSolomon.factor(index, column, stripe.needed()));
      }
    }
    return of(stripe, rows);
  }

  /** The column whose data cells are these, end to end. */
  public static Column of(Stripe stripe, byte[] bytes) {
    return of(stripe, Shards.cells(stripe, bytes, 0));
  }

  private static Column of(Stripe stripe, int[][] rows) {
    byte[][] data = Arrays.stream(rows).map(Shards::toBytes).toArray(byte[][]::new);
    List<Hash> leaves = new ArrayList<>(Arrays.stream(data).map(Merkle::leaf).toList());
    byte[] bytes = new byte[stripe.cellBytes()];
    for (int[] extra :
        new ReedSolomon(rows.length, stripe.cells(), stripe.cellWords()).encode(rows)) {
      leaves.add(Merkle.leaf(Shards.store(extra, bytes)));
    }
    return new Column(data, leaves);
  }

  static Column read(Decoder in, Stripe stripe) {
    byte[][] data = new byte[stripe.rows()][];
    Arrays.setAll(data, _ -> in.raw(stripe.cellBytes()));
    return new Column(data, in.repeat(stripe.cells(), Hash::read));
  }

  void write(Encoder out) {
    for (byte[] cell : data) {
      out.raw(cell);
    }
    for (int index = 0; index < tree.size(); index++) {
      out.hash(tree.node(0, index));
    }
  }

  public Hash root() {
    return tree.root();
  }

  public Cell cell(int index) {
    return new Cell(
        index, Bytes.of(index < data.length ? data[index] : parityCell(index)), tree.path(index));
  }

  public int byteSize() {
    return data.length * (data[0].length + 2 * Hash.BYTES);
  }

  private byte[] parityCell(int index) {
    int[] sum = new int[data[0].length / Integer.BYTES];
    int[] term = new int[sum.length];
    for (int row = 0; row < data.length; row++) {
      Shards.load(term, data[row], 0);
      Shards.addMultiple(sum, term, ReedSolomon.factor(index, row, data.length));
    }
    return Shards.toBytes(sum);
  }
}
