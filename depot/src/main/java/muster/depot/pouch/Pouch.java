package muster.depot.pouch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Head;
import muster.proof.log.Run;

/**
 * One cluster's files on a stick. A name starts with the unit's id, and parcels sort in the order
 * in which they are to be delivered. Nothing here is trusted, names included.
 */
public record Pouch(Disk disk) {
  private static final String OUT = ".parcel";
  private static final String DRAFT = OUT + ".tmp";
  private static final String BACK = ".reply";
  private static final String ROSTER = "roster";
  private static final String NAME = "[0-9a-f]{16}-[123][-0-9a-f]*";
  private static final int MAX_BYTES = 64 << 20;

  /** Starts a wiped parcel, so that a wipe that was cut short is not taken for damage. */
  private static final byte[] WIPED = ("\0".repeat(64) + "wiped").getBytes(US_ASCII);

  private static final int WIPE_BYTES = 1 << 20;

  /** Covers a parcel's envelope, and a file system's blocks. */
  private static final int SPARE_BYTES = 128 << 10;

  /** Each cluster has a folder of its own, so a stick may hold other things too. */
  public static Path folderIn(Path stick, Hash cluster) {
    return stick.resolve("muster-" + cluster.hex().substring(0, 12));
  }

  /** Another copy of the unit may have put other records at these positions, and both must stay. */
  static String nameOfRecords(long start, Head head) {
    return "%016x-1-%016x-%016x".formatted(head.unit(), start, head.root().w0());
  }

  static String nameOfFile(long unit, long nonce) {
    return "%016x-2-%016x".formatted(unit, nonce);
  }

  static String nameOfPart(long unit, long nonce, long offset) {
    return nameOfPart(nameOfFile(unit, nonce), offset);
  }

  private static String nameOfPart(String file, long offset) {
    return "%s-%06d".formatted(file, offset / Parcel.CONTENT_BYTES);
  }

  static String nameOfMirror(long unit) {
    return "%016x-3".formatted(unit);
  }

  static long unitOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, 16);
  }

  /** The name that all parts of one file share, and for any other parcel its own. */
  static String wholeOf(String name) {
    return name.replaceFirst("^(.{16}-2-.{16})-.*", "$1");
  }

  List<String> parcels() throws IOException {
    return named(OUT);
  }

  List<String> replies(long unit) throws IOException {
    return named(BACK).stream().filter(name -> unitOf(name) == unit).toList();
  }

  boolean hasParcel(String name) throws IOException {
    try (var _ = disk.openToRead(name + OUT)) {
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** It leaves a little, so that the replies will fit. A write may fail even so. */
  void requireRoomFor(long bytes) throws IOException {
    if (disk.freeBytes() < bytes + bytes / 50 + SPARE_BYTES) {
      throw new IOException("the stick has no room");
    }
  }

  /** Frees the room of a file that did not fit whole. */
  void dropParts(String file, long size) throws IOException {
    for (long offset = 0; offset < size; offset += Parcel.CONTENT_BYTES) {
      String part = nameOfPart(file, offset);
      if (hasParcel(part)) {
        wipe(part);
      }
    }
  }

  /** Some work on a disk. */
  interface Step {
    void run() throws IOException;
  }

  /**
   * The step is taken once the parcel is whole on the stick, under a name that no courier reads.
   */
  void put(String name, Parcel parcel, Step beforeNaming) throws IOException {
    disk.delete(name + DRAFT);
    try (Closeable _ = () -> disk.delete(name + DRAFT)) {
      try (DiskFile file = disk.open(name + DRAFT)) {
        file.write(0, parcel.toBytes());
        file.sync();
      }
      beforeNaming.run();
      disk.rename(name + DRAFT, name + OUT);
    }
    disk.syncFolder();
  }

  Parcel parcel(String name) {
    return read(name + OUT, Parcel::read);
  }

  void putReply(String name, ParcelReply reply) throws IOException {
    disk.replace(name + BACK, reply.toBytes());
  }

  ParcelReply reply(String name) {
    return read(name + BACK, ParcelReply::read);
  }

  void putRoster(List<SignedRoster> branches) throws IOException {
    disk.replace(
        ROSTER,
        new Encoder().list(branches, (branch, out) -> branch.whole().write(out)).toByteArray());
  }

  /** Each branch as one run; none if the pouch has yet to reach a hub. */
  List<Run> roster() throws IOException {
    return disk.list().contains(ROSTER)
        ? read(ROSTER, in -> in.list(in.remaining(), Run::read))
        : List.of();
  }

  /**
   * Overwrites a parcel before it deletes it, and so any draft that a pulled stick has left of it.
   */
  void wipe(String name) throws IOException {
    for (String each : List.of(name + OUT, name + DRAFT)) {
      try (DiskFile file = disk.openExisting(each)) {
        for (long at = 0; at < file.size(); at += WIPE_BYTES) {
          ByteBuffer filler = ByteBuffer.allocate((int) Math.min(WIPE_BYTES, file.size() - at));
          file.write(at, filler.put(WIPED, 0, Math.min(WIPED.length, filler.limit())).clear());
        }
        file.sync();
      } catch (NoSuchFileException _) {
        continue;
      }
      disk.delete(each);
    }
    disk.syncFolder();
  }

  boolean isHalfWiped(String name) {
    try (DiskFile file = disk.openToRead(name + OUT)) {
      return Arrays.equals(file.read(0, WIPED.length), WIPED);
    } catch (IOException _) {
      return false;
    }
  }

  void deleteReply(String name) throws IOException {
    disk.delete(name + BACK);
  }

  /** As a user sees it. */
  static String fileOf(String parcel) {
    return parcel + OUT;
  }

  private List<String> named(String ending) throws IOException {
    return disk.list().stream()
        .filter(name -> name.endsWith(ending))
        .map(name -> name.substring(0, name.length() - ending.length()))
        .filter(name -> name.matches(NAME))
        .toList();
  }

  /** Throws {@link MalformedException} for a file that is damaged, absent or on a bad sector. */
  private <T> T read(String name, Function<Decoder, T> reader) {
    try (DiskFile file = disk.openToRead(name)) {
      MalformedException.require(file.size() <= MAX_BYTES, "it is far too long");
      return Decoder.whole(file.read(0, (int) file.size()), reader);
    } catch (IOException e) {
      throw new MalformedException(
          e instanceof NoSuchFileException
              ? "it is missing"
              : "it cannot be read: " + e.getMessage());
    }
  }
}
