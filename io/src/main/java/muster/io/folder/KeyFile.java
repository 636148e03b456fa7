package muster.io.folder;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.Set;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import muster.io.disk.BadFolderException;
import muster.io.disk.BoundedFile;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.disk.NodeOwner;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code key} of a folder. It has a private key in the clear, or else its public half, a
 * salt, and the private key under AES-256-GCM. That cipher's key and nonce come from a passphrase,
 * by Argon2id with the second choice of RFC 9106.
 */
public final class KeyFile {
  private static final String PLAIN = "muster-key-1 ";
  private static final String LOCKED = "muster-key-2 ";
  private static final String FORM =
      PLAIN + "[0-9a-f]{64}|" + LOCKED + "[0-9a-f]{64} [0-9a-f]{64} [0-9a-f]{96}";
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rw-------");
  private static final HexFormat HEX = HexFormat.of();
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final Path file;
  private final String[] fields;

  private KeyFile(Path file, String text) {
    this.file = file;
    this.fields = text.split(" ");
  }

  public static KeyFile in(Path folder) throws IOException {
    Path file = folder.resolve(NodeOwner.KEY_FILE);
    String text = new String(BoundedFile.read(file, BoundedFile.SMALL_BYTES), US_ASCII).strip();
    if (!text.matches(FORM)) {
      throw new BadFolderException(
          file + " is not a Muster key.", "Restore that file from a backup.");
    }
    keepPrivate(file);
    return new KeyFile(file, text);
  }

  public boolean hasPassphrase() {
    return fields.length > 2;
  }

  /** It needs no passphrase. */
  public VerifyingKey verifyingKey() throws BadFolderException {
    return hasPassphrase() ? VerifyingKey.fromHex(fields[1]) : open(null).verifyingKey();
  }

  /** A passphrase that is not needed is ignored. */
  public SigningKey open(@Nullable String passphrase) throws BadFolderException {
    if (!hasPassphrase()) {
      return SigningKey.fromSeed(HEX.parseHex(fields[1]));
    }
    if (passphrase == null) {
      throw new BadFolderException(
          file + " has a passphrase, so no hub or unit can use it.",
          "Name another folder, or take it away with `muster roster passphrase --none`.");
    }
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, passphrase, fields[1], fields[2]);
      return SigningKey.fromSeed(cipher.doFinal(HEX.parseHex(fields[3])));
    } catch (AEADBadTagException _) {
      throw new BadFolderException(
          "That is not the passphrase of " + file + ".",
          "Try again. If you are sure of it, restore that file from a backup.");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Durably writes a key, and closes its folder to other users. It fails if there is a key. */
  public static void create(Path folder, SigningKey key, @Nullable String passphrase)
      throws IOException {
    write(folder, textOf(key, passphrase));
  }

  /**
   * A power cut leaves the key under either the old passphrase or this one. The old file is then
   * overwritten, unless it has another name, which may be a backup.
   */
  public static void replace(Path folder, SigningKey key, @Nullable String passphrase)
      throws IOException {
    Path file = folder.resolve(NodeOwner.KEY_FILE);
    boolean wipes =
        Files.isWritable(file)
            && !Files.isSymbolicLink(file)
            && Files.getAttribute(file, "unix:nlink").equals(1);
    try (FileChannel old = wipes ? FileChannel.open(file, StandardOpenOption.WRITE) : null) {
      write(folder, textOf(key, passphrase), StandardCopyOption.ATOMIC_MOVE);
      if (old != null) {
        Channels.newOutputStream(old).write(new byte[Math.toIntExact(old.size())]);
        old.force(true);
      }
    }
  }

  private static String textOf(SigningKey key, @Nullable String passphrase) {
    if (passphrase == null) {
      return PLAIN + HEX.formatHex(key.seed());
    }
    String open = key.verifyingKey().hex();
    String salt = Hash.random(new SecureRandom()).hex();
    try {
      byte[] locked = cipher(Cipher.ENCRYPT_MODE, passphrase, open, salt).doFinal(key.seed());
      return LOCKED + String.join(" ", open, salt, HEX.formatHex(locked));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher cipher(int mode, String passphrase, String publicKey, String salt)
      throws GeneralSecurityException {
    Argon2BytesGenerator argon = new Argon2BytesGenerator();
    argon.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withMemoryAsKB(64 << 10)
            .withIterations(3)
            .withParallelism(4)
            .withSalt(HEX.parseHex(salt))
            .build());
    byte[] secret = new byte[KEY_BYTES + NONCE_BYTES];
    // Keyboards differ in how they spell an accent.
    argon.generateBytes(
        Normalizer.normalize(passphrase, Normalizer.Form.NFC).getBytes(UTF_8), secret);
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(secret, 0, KEY_BYTES, "AES"),
        new GCMParameterSpec(TAG_BITS, secret, KEY_BYTES, NONCE_BYTES));
    cipher.updateAAD(HEX.parseHex(publicKey));
    return cipher;
  }

  private static void write(Path folder, String text, CopyOption... how) throws IOException {
    Disk disk = FolderDisk.at(folder);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    Path draft = folder.resolve(NodeFolder.KEY_DRAFT);
    disk.delete(NodeFolder.KEY_DRAFT);
    try (FileChannel file =
        FileChannel.open(
            draft,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PRIVATE))) {
      ByteBuffer rest = ByteBuffer.wrap((text + "\n").getBytes(US_ASCII));
      while (rest.hasRemaining()) {
        file.write(rest);
      }
      file.force(true);
    }
    try {
      Files.move(draft, folder.resolve(NodeOwner.KEY_FILE), how);
    } finally {
      disk.delete(NodeFolder.KEY_DRAFT);
    }
    disk.syncFolder();
    keepPrivate(folder.resolve(NodeOwner.KEY_FILE));
  }

  /** Closes a key that a copy has opened to others, or warns where its file system cannot. */
  private static void keepPrivate(Path key) throws IOException {
    if (isOpenToAll(key)) {
      try {
        Files.setPosixFilePermissions(key, PRIVATE);
      } catch (FileSystemException refused) {
        // The warning covers it.
      }
      if (isOpenToAll(key)) {
        System.getLogger(NodeFolder.class.getName())
            .log(
                System.Logger.Level.WARNING,
                "Every user of this machine can read "
                    + key
                    + ", and its permissions cannot be changed. Keep it on a file system that has"
                    + " permissions, or mount this one for its owner alone.");
      }
    }
  }

  private static boolean isOpenToAll(Path key) throws IOException {
    return Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ);
  }
}
