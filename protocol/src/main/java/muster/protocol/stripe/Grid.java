package muster.protocol.stripe;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * A stripe's bytes, cut into cells that fill its data columns one after another. The bytes are a
 * version, the log's peaks before the stripe, and the records; so a rebuilt stripe can be checked
 * with nothing but a signed head.
 */
public final class Grid {
  private static final int VERSION = 1;
  private static final int READ_BYTES = 256 << 10;

  private final Stripe stripe;

  /** By column, then row. */
  private final byte[][][] cells;

  private Grid(Stripe stripe, byte[][][] cells) {
    this.stripe = stripe;
    this.cells = cells;
  }

  /**
   * Reads the stripe that starts at {@code from}, and ends when it is full or at {@code limit}.
   *
   * @throws muster.protocol.replica.DamagedException if a record cannot be read
   */
  public static Grid cut(Branch branch, long from, long limit, int needed) {
    Encoder header = header(branch, from);
    // In parts, since an array of megabytes can make the collector stop the whole hub.
    List<byte[]> parts = new ArrayList<>(List.of(header.toByteArray()));
    int bytes = header.size();
    long to = from;
    while (to < limit && bytes < Stripe.FULL_BYTES) {
      int leftBytes = Stripe.FULL_BYTES - bytes;
      List<FieldRecord> records = branch.read(to, limit, Math.min(READ_BYTES, leftBytes));
      Encoder part = new Encoder(records.stream().mapToInt(Grid::mostBytesOf).sum());
      for (int i = 0; i < records.size() && part.size() < leftBytes; i++, to++) {
        records.get(i).write(part);
      }
      parts.add(part.toByteArray());
      bytes += part.size();
    }
    Stripe stripe = new Stripe(branch.unit(), from, to, branch.rootAt(to), bytes, needed);
    return new Grid(stripe, split(stripe, parts));
  }

  /**
   * One of the first {@code needed} columns, for which only its own share of the records is read.
   *
   * @return null if the branch's records do not add up to the stripe
   * @throws muster.protocol.replica.DamagedException if a record cannot be read
   */
  public static @Nullable Column dataColumn(Branch branch, Stripe stripe, int index) {
    int columnBytes = stripe.rows() * stripe.cellBytes();
    long start = (long) index * columnBytes;
    Encoder header = header(branch, stripe.from());
    long offset = header.size();
    long first = stripe.from();
    long firstOffset = 0;
    long last = stripe.from();
    for (long position = stripe.from(); position < stripe.to(); position++) {
      if (offset <= start) {
        first = position;
        firstOffset = offset;
      }
      last = offset < start + columnBytes ? position + 1 : last;
      int recordBytes = branch.recordBytes(position);
      offset += varintBytes(recordBytes) + recordBytes;
    }
    if (offset != stripe.bytes()) {
      return null;
    }
    Encoder out = firstOffset == 0 ? header : new Encoder(columnBytes);
    while (first < last) {
      List<FieldRecord> records = branch.read(first, last, READ_BYTES);
      records.forEach(record -> record.write(out));
      first += records.size();
    }
    int skipped = (int) (start - firstOffset);
    byte[] padded = Arrays.copyOf(out.toByteArray(), skipped + columnBytes);
    byte[][] data = new byte[stripe.rows()][];
    int cellBytes = stripe.cellBytes();
    Arrays.setAll(
        data,
        row ->
            Arrays.copyOfRange(padded, skipped + row * cellBytes, skipped + (row + 1) * cellBytes));
    return Column.of(data);
  }

  /**
   * Decodes a stripe from enough columns, each with enough cells.
   *
   * @param columns by column, cells that have been checked against its root
   */
  public static Grid rebuild(Stripe stripe, Map<Integer, List<Cell>> columns) {
    Map<Integer, byte[]> whole = new TreeMap<>();
    columns.forEach((column, cells) -> whole.put(column, decode(stripe, cells)));
    return new Grid(stripe, split(stripe, List.of(ReedSolomon.decode(stripe.needed(), whole))));
  }

  public Stripe stripe() {
    return stripe;
  }

  public Column column(int index) {
    byte[][] data = new byte[stripe.rows()][];
    Arrays.setAll(data, row -> ReedSolomon.shard(rowOf(cells, row), index));
    return Column.of(data);
  }

  /**
   * The roots of the first {@code count} columns. The two codes commute, so only the data columns
   * go through the longer one.
   */
  public List<Hash> columnRoots(int count) {
    int needed = stripe.needed();
    ReedSolomon down = new ReedSolomon(stripe.rows(), stripe.cells());
    ReedSolomon across = new ReedSolomon(needed, count);
    byte[][][] extended = Arrays.stream(cells).map(down::extend).toArray(byte[][][]::new);
    byte[][] parity = new byte[count - needed][stripe.cellBytes()];
    Hash[][] leaves = new Hash[count][stripe.cells()];
    for (int row = 0; row < stripe.cells(); row++) {
      byte[][] data = rowOf(extended, row);
      across.encode(data, parity);
      for (int column = 0; column < count; column++) {
        leaves[column][row] = Merkle.leaf(column < needed ? data[column] : parity[column - needed]);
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
    List<byte[]> all = new ArrayList<>();
    Arrays.stream(cells).forEach(column -> all.addAll(Arrays.asList(column)));
    Decoder in = new Decoder(join(all.toArray(byte[][]::new)), 0, stripe.bytes());
    in.version(VERSION, "a stripe");
    Peaks before = Peaks.read(in);
    List<FieldRecord> records = in.repeat((int) (stripe.to() - stripe.from()), FieldRecord::read);
    in.end();
    return new Run(stripe.from(), before, records, seal);
  }

  private static Encoder header(Branch branch, long from) {
    Encoder header = new Encoder().u8(VERSION);
    Peaks.of(branch, from).write(header);
    return header;
  }

  private static byte[] decode(Stripe stripe, List<Cell> cells) {
    Map<Integer, byte[]> byIndex = new TreeMap<>();
    cells.forEach(cell -> byIndex.put(cell.index(), cell.content().toArray()));
    return join(ReedSolomon.decode(stripe.rows(), byIndex));
  }

  private static byte[][] rowOf(byte[][][] columns, int row) {
    byte[][] cells = new byte[columns.length][];
    Arrays.setAll(cells, column -> columns[column][row]);
    return cells;
  }

  private static int varintBytes(int positive) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(positive), 7);
  }

  private static int mostBytesOf(FieldRecord record) {
    return record.encodedSize() + Long.BYTES;
  }

  private static byte[][][] split(Stripe stripe, List<byte[]> parts) {
    byte[][][] cells = new byte[stripe.needed()][stripe.rows()][stripe.cellBytes()];
    int filled = 0;
    for (byte[] part : parts) {
      for (int taken = 0; taken < part.length; ) {
        int cell = filled / stripe.cellBytes();
        int offset = filled % stripe.cellBytes();
        int length = Math.min(part.length - taken, stripe.cellBytes() - offset);
        System.arraycopy(
            part, taken, cells[cell / stripe.rows()][cell % stripe.rows()], offset, length);
        taken += length;
        filled += length;
      }
    }
    return cells;
  }

  private static byte[] join(byte[][] parts) {
    ByteBuffer joined = ByteBuffer.allocate(parts.length * parts[0].length);
    for (byte[] part : parts) {
      joined.put(part);
    }
    return joined.array();
  }
}
