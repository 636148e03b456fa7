package muster.proof.merge;

import java.nio.charset.StandardCharsets;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a record says.
 *
 * @param value JSON text in UTF-8, as the unit wrote it; the unit vouches for its being JSON
 * @param blobHash the SHA-256 of the blob, or {@link Hash#ZERO} if it is empty
 * @param blob the blob itself, if the query asked for blobs
 */
public record Content(Bytes value, int blobLength, Hash blobHash, @Nullable Bytes blob) {
  public static Content of(FieldRecord record, boolean withBlob) {
    return new Content(
        Bytes.of(record.value()),
        record.blobLength(),
        record.blobLength() == 0 ? Hash.ZERO : record.blobHash(),
        withBlob ? Bytes.of(record.blob()) : null);
  }

  public String valueText() {
    return new String(value.toArray(), StandardCharsets.UTF_8);
  }

  public void write(Encoder out) {
    value.write(out);
    out.varint(blobLength);
    if (blobLength > 0) {
      out.hash(blobHash);
    }
    out.optional(blob, (bytes, to) -> to.raw(bytes.toArray()));
  }

  public static Content read(Decoder in) {
    Bytes value = Bytes.read(in, FieldRecord.MAX_BYTES);
    int blobLength = in.count(FieldRecord.MAX_BYTES);
    Hash blobHash = blobLength > 0 ? Hash.read(in) : Hash.ZERO;
    return new Content(
        value, blobLength, blobHash, in.bool() ? Bytes.of(in.raw(blobLength)) : null);
  }
}
