package muster.api.secret;

import java.io.IOException;
import java.io.OutputStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;

/**
 * What a protected record's ciphertext says of one of its attachments.
 *
 * @param plain the file as its writer gave it
 */
public record HiddenFile(Attachment plain, FileKey key) {
  static HiddenFile read(Decoder in) {
    return new HiddenFile(Attachment.read(in), FileKey.read(in));
  }

  void write(Encoder out) {
    plain.write(out);
    key.write(out);
  }

  /** Writes a file's ciphertext. */
  public interface Stored {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Throws unless the hash that was asked for is that of its ciphertext or of its plain bytes. */
  public void requireAnswers(Hash asked, Hash stored) throws IOException {
    if (!asked.equals(stored) && !asked.equals(plain.hash())) {
      throw new IOException("The encrypted copy of that attachment is of another file.");
    }
  }

  /** Throws if the result has another hash, so use none of it until this has returned. */
  public void decrypt(Stored ciphertext, OutputStream out) throws IOException {
    RunningHash hash = new RunningHash();
    ciphertext.writeTo(key.applyTo(hash.watching(out)));
    if (!hash.finish().equals(plain.hash())) {
      throw new IOException("The attachment does not decrypt to the file that its record names.");
    }
  }
}
