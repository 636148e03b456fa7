package muster.proof.crypto;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The SHA-256 of bytes that come a part at a time, with other hashing in between. */
public final class RunningHash {
  private final MessageDigest digest;

  public RunningHash() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public void add(byte[] part) {
    digest.update(part);
  }

  /**
   * Adds the rest of a stream while copying it, and returns its size. It stops soon past the limit.
   */
  public long copy(InputStream in, OutputStream out, long limitBytes) throws IOException {
    byte[] chunk = new byte[64 << 10];
    long size = 0;
    while (size <= limitBytes) {
      int length = in.readNBytes(chunk, 0, chunk.length);
      if (length == 0) {
        break;
      }
      digest.update(chunk, 0, length);
      out.write(chunk, 0, length);
      size += length;
    }
    return size;
  }

  /** The same stream, of which it adds whatever is read. */
  public InputStream watching(InputStream in) {
    return new DigestInputStream(in, digest);
  }

  /** The same for what is written. */
  public OutputStream watching(OutputStream out) {
    return new DigestOutputStream(out, digest);
  }

  public Hash finish() {
    return Hash.fromBytes(digest.digest(), 0);
  }
}
