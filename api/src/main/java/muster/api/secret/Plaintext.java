package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Content;
import org.jspecify.annotations.Nullable;

/**
 * What a protected record hides.
 *
 * @param files one for each of its attachments, in order, but for the last ones of a copy if those
 *     had been sent in the clear
 * @param blob null if its ciphertext was not at hand
 */
public record Plaintext(Bytes value, Hash blobHash, List<HiddenFile> files, @Nullable Bytes blob)
    implements Opening {
  /** So that a length does not tell "dead" from "alive". */
  private static final int PADDED_TO_BYTES = 32;

  /**
   * @throws MalformedException if its writer did not encrypt it as {@link Encrypter} does
   */
  static Plaintext open(byte[] header, byte[] ciphertext, @Nullable Bytes blob, BodyCipher cipher) {
    Decoder in = new Decoder(cipher.decrypt(BodyCipher.Piece.VALUE, header, ciphertext));
    Bytes value = Bytes.read(in, FieldRecord.MAX_BYTES);
    Hash blobHash = Objects.requireNonNullElse(in.optional(Hash::read), Hash.ZERO);
    List<HiddenFile> files = in.list(Attachment.MAX_IN_A_RECORD, HiddenFile::read);
    if (blob == null || blob.length() == 0) {
      return new Plaintext(value, blobHash, files, blob);
    }
    byte[] opened = cipher.decrypt(BodyCipher.Piece.BLOB, header, blob.toArray());
    MalformedException.require(Hash.of(opened).equals(blobHash), "its blob has another hash");
    return new Plaintext(value, blobHash, files, Bytes.of(opened));
  }

  /** The length of a blob whose ciphertext has this one. */
  public static int blobLength(int ciphertextLength) {
    return Math.max(0, ciphertextLength - BodyCipher.TAG_BYTES);
  }

  static byte[] encode(FieldRecord record, List<HiddenFile> files) {
    Encoder out = new Encoder().bytes(record.value());
    out.optional(record.blobLength() == 0 ? null : record.blobHash(), Hash::write)
        .list(files, HiddenFile::write);
    return out.raw(new byte[Math.floorMod(-out.size(), PADDED_TO_BYTES)]).toByteArray();
  }

  public String valueText() {
    return new String(value.toArray(), UTF_8);
  }

  /** What the record that has this content would have said in the clear. */
  public Content inPlaceOf(Content locked) {
    return new Content(
        value,
        blobLength(locked.blobLength()),
        blobHash,
        blob,
        files.stream().map(HiddenFile::plain).toList(),
        locked.ofDevice(),
        null);
  }
}
