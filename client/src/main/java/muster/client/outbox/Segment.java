package muster.client.outbox;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Header;
import muster.client.outbox.Frame.Watermarks;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * One file of the outbox, named for its first position. Each frame is stored as its length (4
 * bytes), its CRC-32C (4 bytes) and its content. After the header lies a copy of the latest
 * watermarks, with the time that the file was made. It is overwritten in place, and outlasts damage
 * to the file's end.
 */
final class Segment implements Closeable {
  /** A file of this size takes no further frame of records. */
  static final int FULL_BYTES = 2 << 20;

  private static final String PREFIX = "outbox-";
  private static final int PREFIX_BYTES = 8;
  private static final int COPIED_BYTES = 3 * Long.BYTES;
  private static final int COPY_BYTES = COPIED_BYTES + Integer.BYTES;
  private static final int PAGE_BYTES = 4096;
  private static final int READ_AHEAD_BYTES = 16 << 10;
  private static final int MAX_FRAME_BYTES = 2 * FieldRecord.MAX_BYTES;

  private final long start;
  private final DiskFile file;

  /** Where the copy of the watermarks lies, once that has been found. */
  private long copyOffset;

  /** A point between two frames, and the log up to it. */
  record Place(long segment, long offset, Peaks log) {}

  /** What lay at an offset. The frame is null if its checksum failed. */
  record Found(@Nullable Frame frame, long end) {}

  /** The latest watermarks, and {@link Disk#createdNanos} of the file that they were written to. */
  record Copy(Watermarks watermarks, long createdNanos) {
    static final Copy NONE = new Copy(Watermarks.NONE, 0);
  }

  Segment(long start, DiskFile file) {
    this.start = start;
    this.file = file;
  }

  long start() {
    return start;
  }

  DiskFile file() {
    return file;
  }

  static Segment create(Disk disk, long start) throws IOException {
    return new Segment(start, disk.open(name(start)));
  }

  /** It throws {@link NoSuchFileException} if the file has been deleted since it was listed. */
  static Segment open(Disk disk, long start) throws IOException {
    return new Segment(start, disk.openExisting(name(start)));
  }

  /** Those of {@link #starts} whose files are not empty. An empty one stands for nothing. */
  static List<Long> filledStarts(Disk disk) throws IOException {
    List<Long> filled = new ArrayList<>();
    for (long start : starts(disk)) {
      try (Segment segment = open(disk, start)) {
        if (segment.file.size() > 0) {
          filled.add(start);
        }
      } catch (NoSuchFileException deleted) {
        // By the program that has the outbox open.
      }
    }
    return filled;
  }

  static String name(long start) {
    String digits = Long.toString(start);
    return PREFIX + "0".repeat(18 - digits.length()) + digits;
  }

  static boolean isNamed(String fileName) {
    return fileName.matches(PREFIX + "[0-9]{18}");
  }

  /** The first positions of a disk's segments, in order. */
  static List<Long> starts(Disk disk) throws IOException {
    return disk.list().stream()
        .filter(Segment::isNamed)
        .map(name -> Long.parseLong(name.substring(PREFIX.length())))
        .toList();
  }

  /** Writes a frame, and returns the offset after it. */
  long write(long offset, Frame frame) throws IOException {
    Encoder out = new Encoder().i64(0);
    frame.write(out);
    byte[] bytes = out.toByteArray();
    int length = bytes.length - PREFIX_BYTES;
    ByteBuffer.wrap(bytes).putInt(length).putInt(checksum(bytes, PREFIX_BYTES, length));
    int after = bytesAfter(frame);
    file.write(offset, after == 0 ? bytes : Arrays.copyOf(bytes, bytes.length + after));
    return offset + bytes.length + after;
  }

  /** Files of 0.1 and 0.2 have no place for the copy, and are left as they are. */
  void copyWatermarks(Disk disk, Watermarks watermarks) throws IOException {
    long offset = copyOffset();
    if (offset > 0) {
      ByteBuffer copy = ByteBuffer.allocate(COPY_BYTES);
      copy.putLong(watermarks.synced())
          .putLong(watermarks.saved())
          .putLong(disk.createdNanos(name(start)));
      file.write(offset, copy.putInt(checksum(copy.array(), 0, COPIED_BYTES)).array());
    }
  }

  /** What {@link #copyWatermarks} wrote, or none if that is missing or damaged. */
  Copy copy() throws IOException {
    long offset = copyOffset();
    if (offset == 0) {
      return Copy.NONE;
    }
    ByteBuffer bytes = ByteBuffer.wrap(file.read(offset, COPY_BYTES));
    Copy copy = new Copy(new Watermarks(bytes.getLong(), bytes.getLong()), bytes.getLong());
    return bytes.getInt() == checksum(bytes.array(), 0, COPIED_BYTES) ? copy : Copy.NONE;
  }

  /**
   * Whether the file may be a backup of a running unit, whose size was taken before its start was
   * read, so that its copy speaks of later records. Such a size lies between two frames, or at the
   * end of a page in a frame that was being written.
   *
   * @param soundEnd where its sound frames end
   */
  boolean mayBeBackup(Disk disk, Copy copy, long soundEnd, ReadAhead pass) throws IOException {
    boolean original =
        copy.createdNanos != 0 && copy.createdNanos == disk.createdNanos(name(start));
    long left = pass.limit() - soundEnd;
    boolean inFrame =
        left < PREFIX_BYTES
            || left
                < PREFIX_BYTES
                    + (long) ByteBuffer.wrap(pass.read(soundEnd, Integer.BYTES)).getInt();
    return !original && (left == 0 || (inFrame && pass.limit() % PAGE_BYTES == 0));
  }

  private long copyOffset() throws IOException {
    if (copyOffset == 0
        && read(0, new ReadAhead(file, file.size(), 0)) instanceof Found(Header header, long end)
        && bytesAfter(header) > 0) {
      copyOffset = end - COPY_BYTES;
    }
    return copyOffset;
  }

  private static int bytesAfter(Frame frame) {
    return frame instanceof Header header && header.follows() != null ? COPY_BYTES : 0;
  }

  /** Starts a pass over the frames that end by {@code limit}. */
  ReadAhead upTo(long limit) {
    return new ReadAhead(file, limit, READ_AHEAD_BYTES);
  }

  /** Reads the frame at an offset, or returns null if no frame fits before the pass's limit. */
  @Nullable Found read(long offset, ReadAhead pass) throws IOException {
    long limit = pass.limit();
    if (offset + PREFIX_BYTES > limit) {
      return null;
    }
    ByteBuffer prefix = ByteBuffer.wrap(pass.read(offset, PREFIX_BYTES));
    int length = prefix.getInt();
    long end = offset + PREFIX_BYTES + length;
    if (length <= 0 || length > MAX_FRAME_BYTES || end > limit) {
      return null;
    }
    byte[] content = pass.read(offset + PREFIX_BYTES, length);
    if (checksum(content, 0, length) != prefix.getInt()) {
      return new Found(null, end);
    }
    try {
      Frame frame = Decoder.whole(content, offset == 0 ? Header::read : Body::read);
      long next = end + bytesAfter(frame);
      return next > limit ? null : new Found(frame, next);
    } catch (MalformedException e) {
      throw new IOException(
          name(start) + " needs another version of Muster: " + e.getMessage() + ".", e);
    }
  }

  /** The header, or null if it is torn or damaged. */
  @Nullable Header header() throws IOException {
    return read(0, new ReadAhead(file, file.size(), 0)) instanceof Found(Header header, long _)
        ? header
        : null;
  }

  /** The place after the header, or null if the header is torn or damaged. */
  @Nullable Place first(long unit) throws IOException {
    if (!(read(0, upTo(file.size())) instanceof Found(Header header, long end))) {
      return null;
    }
    if (header.unit() != unit || header.before().size() != start) {
      throw new IOException(
          name(start) + " is not this unit's. Put the unit's own data folder back beside its key.");
    }
    return new Place(start, end, header.before());
  }

  /** Takes each body in turn, with the place after it. */
  interface BodyVisitor {
    void visit(Body body, Place after) throws IOException;
  }

  /** Goes through the bodies from a place, as far as they are sound, and returns where they end. */
  Place replay(Place from, BodyVisitor visitor) throws IOException {
    Place at = from;
    ReadAhead pass = upTo(file.size());
    while (read(at.offset(), pass) instanceof Found(Body body, long next)) {
      at = new Place(start, next, at.log().appendAll(FieldRecord.leafHashes(body.records())));
      visitor.visit(body, at);
    }
    return at;
  }

  /**
   * The highest watermarks in any sound frame, even one that lies beyond damage. The damage may be
   * in a length, so frames are then sought at every byte. What that finds could be part of an
   * attachment, so it says that records are saved only if sound frames run on to the file's end.
   */
  Watermarks watermarks() throws IOException {
    Watermarks sure = Watermarks.NONE;
    Watermarks any = Watermarks.NONE;
    boolean pastDamage = false;
    ReadAhead pass = upTo(file.size());
    for (long offset = 0; offset < pass.limit(); ) {
      if ((pastDamage ? guess(offset, pass) : read(offset, pass))
              instanceof Found(Frame frame, long end)
          && frame != null) {
        any = any.max(frame.watermarks());
        sure = pastDamage && end < pass.limit() ? sure : sure.max(frame.watermarks());
        offset = end;
      } else {
        pastDamage = true;
        offset++;
      }
    }
    return new Watermarks(any.synced(), sure.saved());
  }

  private @Nullable Found guess(long offset, ReadAhead pass) throws IOException {
    try {
      return read(offset, pass);
    } catch (IOException e) {
      if (e.getCause() instanceof MalformedException) {
        return null;
      }
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
