package muster.client.unit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import muster.client.input.RefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.OtherCopies;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.roster.Grants;
import muster.proof.roster.Grants.Used;
import muster.proof.roster.QuotaCharge;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/**
 * What a unit knows of the bytes in its log.
 *
 * @param atLeast leaves out records that the unit never counted and does not keep, as after a
 *     restore
 * @param exact of the records before the first such
 */
public record QuotaUse(Used atLeast, Used exact) {
  /** Only a unit with a quota has it. It is never synced, since the count can be made again. */
  private static final String FILE = "quota-used";

  public static QuotaUse exactly(Used used) {
    return new QuotaUse(used, used);
  }

  /**
   * The unit's last note, or the authority's figure if that is exact for more of the log. Once
   * another copy of the unit has written, that figure may be of another branch.
   */
  public static QuotaUse noted(UnitFolder folder, Grants grants) throws IOException {
    QuotaUse noted = stored(folder);
    if (noted != null && noted.exact.records() >= grants.used().records()) {
      return noted;
    }
    return OtherCopies.end(folder.disk()) == 0
        ? exactly(grants.used())
        : Objects.requireNonNullElse(noted, exactly(Used.NOTHING));
  }

  /** Drops a note that counts more records than the log has, since it is of another log. */
  static void forgetBeyond(long size, UnitFolder folder) throws IOException {
    QuotaUse noted = stored(folder);
    if (noted != null && noted.atLeast.records() > size) {
      Files.delete(folder.path().resolve(FILE));
      FolderDisk.at(folder.path()).syncFolder();
    }
  }

  private static @Nullable QuotaUse stored(UnitFolder folder) {
    try {
      return Decoder.whole(
          Files.readAllBytes(folder.path().resolve(FILE)),
          in -> new QuotaUse(Used.read(in), Used.read(in)));
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  public void note(UnitFolder folder) {
    Encoder out = new Encoder();
    atLeast.write(out);
    exact.write(out);
    try {
      Files.write(
          folder.path().resolve(FILE),
          out.toByteArray(),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE);
    } catch (IOException _) {
      // The next count starts from the note before.
    }
  }

  public boolean isExact() {
    return atLeast.equals(exact);
  }

  /** Counts on, by the records on the unit's disk, to a log of this size. */
  public QuotaUse upTo(long size, UnitFolder folder) throws IOException {
    if (size <= atLeast.records()) {
      return this;
    }
    QuotaUse[] use = {this};
    KeptRecords.visit(
        folder.disk(),
        atLeast.records(),
        size,
        (record, position) ->
            use[0] =
                use[0].plus(position, position + 1, QuotaCharge.of(folder.self().id(), record)));
    return use[0].plus(size, size, 0);
  }

  /** With the records {@code [from, to)}, which have so many bytes. */
  QuotaUse plus(long from, long to, long bytes) {
    Used more = new Used(to, atLeast.bytes() + bytes);
    return new QuotaUse(more, isExact() && from == exact.records() ? more : exact);
  }

  /** Throws {@link RefusedException} if so many more bytes are known to pass the quota. */
  public void requireRoom(long bytes, WriteGrant grant) {
    if (atLeast.bytes() + bytes > grant.quotaBytes()) {
      throw new RefusedException(
          "That would pass this unit's quota of %d bytes, of which it has used %d."
              .formatted(grant.quotaBytes(), atLeast.bytes()),
          "Nothing was written. The authority can raise it with `muster roster set --quota`.");
    }
  }
}
