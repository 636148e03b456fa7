package muster.client.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import muster.api.secret.FileKey;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/** Files that only this process can read back, for input that may belong to a protected kind. */
public final class ScratchFiles {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Hash SECRET = Hash.random(RANDOM);
  private static final int SALT_BYTES = 16;

  private ScratchFiles() {}

  public static OutputStream write(Path file) throws IOException {
    byte[] salt = new byte[SALT_BYTES];
    RANDOM.nextBytes(salt);
    return keyOf(salt)
        .applyTo(Files.newOutputStream(Files.write(file, salt), StandardOpenOption.APPEND));
  }

  public static InputStream read(Path file) throws IOException {
    InputStream in = Files.newInputStream(file);
    try {
      return keyOf(in.readNBytes(SALT_BYTES)).applyTo(in);
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  private static FileKey keyOf(byte[] salt) {
    Hash key = Hash.of(new Encoder().hash(SECRET).raw(salt));
    return new FileKey(key.w0(), key.w1());
  }
}
