package muster.io.folder;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import muster.io.disk.BadFolderException;
import muster.io.disk.BoundedFile;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.RosterExcerpt;
import org.jspecify.annotations.Nullable;

/**
 * All that a device needs to become a unit, as one line of text. A device keeps it in its folder,
 * beside a {@code key} of its own.
 *
 * @param key the key that the authority made and enrolled, with which the unit signs its log
 */
public record Invitation(SigningKey key, long expiresMillis, RosterExcerpt excerpt) {
  private static final String NAME = "invitation";
  private static final String PREFIX = "muster-invite-1:";
  private static final int MAX_BYTES = 1 << 20;

  public static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(NAME));
  }

  /** The one that a unit's folder has. Null if the unit made its own key. */
  public static @Nullable Invitation in(Path folder) throws IOException {
    try {
      return isIn(folder) ? read(folder.resolve(NAME)) : null;
    } catch (MalformedException e) {
      throw new BadFolderException(
          folder.resolve(NAME) + " is damaged.",
          "Restore it from a backup, or from the invitation's file.");
    }
  }

  /** What a scanner or an editor may add makes no difference: spaces, line breaks or UTF-16. */
  public static Invitation read(Path file) throws IOException {
    String text =
        new String(BoundedFile.read(file, MAX_BYTES), US_ASCII).replaceAll("\\P{Graph}", "");
    MalformedException.require(
        !text.startsWith("PNG"), "it is a picture. Scan it, and save its text");
    MalformedException.require(text.startsWith(PREFIX), "it is no invitation");
    try {
      Invitation read =
          Decoder.whole(
              Base64.getUrlDecoder().decode(text.substring(PREFIX.length())),
              in -> {
                in.skip(Long.BYTES);
                return new Invitation(
                    SigningKey.fromSeed(in.raw(SigningKey.SEED_BYTES)),
                    in.i64(),
                    RosterExcerpt.read(in));
              });
      MalformedException.require(read.text().equals(text), "its checksum is wrong");
      return read;
    } catch (IllegalArgumentException _) {
      throw new MalformedException("it is damaged, or was cut short");
    }
  }

  public String text() {
    Encoder body = new Encoder().raw(key.seed()).i64(expiresMillis);
    excerpt.write(body);
    byte[] all = new Encoder().i64(Hash.of(body).w0()).raw(body.toByteArray()).toByteArray();
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(all);
  }

  /** Durably makes a folder that has a key this unit's. The invitation goes last. */
  public void storeIn(Path folder) throws IOException {
    Disk disk = FolderDisk.at(folder);
    disk.replace(TrustFile.NAME, TrustFile.encode(excerpt.cluster()));
    disk.replace(NAME, (text() + "\n").getBytes(US_ASCII));
    Files.setPosixFilePermissions(
        folder.resolve(NAME), PosixFilePermissions.fromString("rw-------"));
  }
}
