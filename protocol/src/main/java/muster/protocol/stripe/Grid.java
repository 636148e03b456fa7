package muster.protocol.stripe;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;

/** All the data cells of a stripe, as {@link CellReader} gives them. */
public final class Grid {
  private final Stripe stripe;

  /** By column, then row. */
  private final int[][][] cells;

  private Grid(Stripe stripe, int[][][] cells) {
    this.stripe = stripe;
    this.cells = cells;
  }

  /**
   * Reads the stripe that starts at {@code from}, and ends when it is full or at {@code limit}.
   *
   * @throws muster.protocol.replica.DamagedException if a record cannot be read
   */
  public static Grid cut(Branch branch, long from, long limit, int needed) {
    Stripe stripe = CellReader.measure(branch, from, limit, needed);
    CellReader reader = CellReader.ofAll(branch, stripe);
    int[][][] cells = new int[needed][stripe.rows()][];
    for (int[][] column : cells) {
      for (int row = 0; row < column.length; row++) {
        column[row] = new int[stripe.cellWords()];
        reader.next(column[row]);
      }
    }
    return new Grid(stripe, cells);
  }

  /**
   * Decodes a stripe from enough columns, each with enough cells.
   *
   * @param columns by column, cells that have been checked against its root
   */
  public static Grid rebuild(Stripe stripe, Map<Integer, List<Cell>> columns) {
    Map<Integer, int[]> whole = new TreeMap<>();
    columns.forEach((column, cells) -> whole.put(column, decode(stripe, cells)));
    return decoded(stripe, whole);
  }

  /** The same from whole columns, as {@link #column} gives them. */
  public static Grid ofColumns(Stripe stripe, Map<Integer, byte[]> columns) {
    Map<Integer, int[]> whole = new TreeMap<>();
    columns.forEach((column, bytes) -> whole.put(column, Shards.of(bytes)));
    return decoded(stripe, whole);
  }

  /** The stripe with this content. */
  public static Grid of(Stripe stripe, byte[] content) {
    byte[] padded = Arrays.copyOf(content, stripe.needed() * stripe.columnBytes());
    int[][][] cells = new int[stripe.needed()][][];
    Arrays.setAll(cells, column -> Shards.cells(stripe, padded, column * stripe.columnBytes()));
    return new Grid(stripe, cells);
  }

  private static Grid decoded(Stripe stripe, Map<Integer, int[]> whole) {
    int[][] data = ReedSolomon.decode(stripe.needed(), whole);
    int words = stripe.cellWords();
    int[][][] cells = new int[data.length][stripe.rows()][];
    for (int column = 0; column < data.length; column++) {
      int[] joined = data[column];
      Arrays.setAll(
          cells[column], row -> Arrays.copyOfRange(joined, row * words, (row + 1) * words));
    }
    return new Grid(stripe, cells);
  }

  public Stripe stripe() {
    return stripe;
  }

  /** Its bytes, without the padding. */
  public byte[] content() {
    ByteBuffer all = ByteBuffer.allocate(stripe.bytes());
    Arrays.stream(cells)
        .flatMap(Arrays::stream)
        .map(Shards::toBytes)
        .forEach(cell -> all.put(cell, 0, Math.min(cell.length, all.remaining())));
    return all.array();
  }

  /** The data cells of any column, end to end. */
  public byte[] column(int index) {
    ByteBuffer all = ByteBuffer.allocate(stripe.columnBytes());
    for (int row = 0; row < stripe.rows(); row++) {
      int[] sum = new int[stripe.cellWords()];
      for (int column = 0; column < cells.length; column++) {
        Shards.addMultiple(
            sum, cells[column][row], ReedSolomon.factor(index, column, cells.length));
      }
      all.put(Shards.toBytes(sum));
    }
    return all.array();
  }

  /**
   * The roots of the first {@code count} columns. The two codes commute, so only the data columns
   * go through the longer one.
   */
  public List<Hash> columnRoots(int count) {
    int needed = stripe.needed();
    int rows = stripe.rows();
    ReedSolomon down = new ReedSolomon(rows, stripe.cells(), stripe.cellWords());
    ReedSolomon across = new ReedSolomon(needed, count, stripe.cellWords());
    int[][][] extensions = new int[needed][][];
    Arrays.setAll(
        extensions,
        column ->
            Arrays.stream(down.encode(cells[column])).map(int[]::clone).toArray(int[][]::new));
    byte[] bytes = new byte[stripe.cellBytes()];
    Hash[][] leaves = new Hash[count][stripe.cells()];
    for (int row = 0; row < stripe.cells(); row++) {
      int[][] data = row < rows ? rowOf(cells, row) : rowOf(extensions, row - rows);
      int[][] parity = across.encode(data);
      for (int column = 0; column < count; column++) {
        int[] cell = column < needed ? data[column] : parity[column - needed];
        leaves[column][row] = Merkle.leaf(Shards.store(cell, bytes));
      }
    }
    return Arrays.stream(leaves).map(column -> HashTree.of(List.of(column)).root()).toList();
  }

  /**
   * The records under a seal. Whether they lead to its head is for the caller to check.
   *
   * @throws MalformedException if the bytes are not records, or the seal is of another size
   */
  public Run toRun(Seal seal) {
    Decoder in = new Decoder(content());
    in.version(CellReader.VERSION, "a stripe");
    Peaks before = Peaks.read(in);
    List<FieldRecord> records = in.repeat((int) (stripe.to() - stripe.from()), Grid::readRecord);
    in.end();
    return new Run(stripe.from(), before, records, seal);
  }

  private static FieldRecord readRecord(Decoder in) {
    byte[] bytes = in.bytes(FieldRecord.MAX_BYTES + KeySlot.BYTES);
    return FieldRecord.inPlaceWithKey(bytes, 0, bytes.length);
  }

  /** A column's data cells, end to end. */
  private static int[] decode(Stripe stripe, List<Cell> cells) {
    Map<Integer, int[]> byIndex = new TreeMap<>();
    cells.forEach(cell -> byIndex.put(cell.index(), Shards.of(cell.content().toArray())));
    return Arrays.stream(ReedSolomon.decode(stripe.rows(), byIndex))
        .flatMapToInt(Arrays::stream)
        .toArray();
  }

  private static int[][] rowOf(int[][][] columns, int row) {
    int[][] cells = new int[columns.length][];
    Arrays.setAll(cells, column -> columns[column][row]);
    return cells;
  }
}
