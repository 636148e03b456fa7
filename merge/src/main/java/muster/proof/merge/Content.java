package muster.proof.merge;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordProtection;
import org.jspecify.annotations.Nullable;

/**
 * What a record says.
 *
 * @param value JSON text in UTF-8, as the unit wrote it; the unit vouches for its being JSON
 * @param blobHash the SHA-256 of the blob, or {@link Hash#ZERO} if it is empty
 * @param blob the blob itself, if the query asked for blobs
 * @param ofDevice whether it is the report of one of the unit's phones
 * @param protection if present, the value has only the clear fields, and the rest is encrypted
 */
public record Content(
    Bytes value,
    int blobLength,
    Hash blobHash,
    @Nullable Bytes blob,
    List<Attachment> attachments,
    boolean ofDevice,
    @Nullable RecordProtection protection) {
  private static final int WITH_BLOB = 1;
  private static final int WITH_ATTACHMENTS = 2;
  private static final int OF_DEVICE = 4;
  private static final int PROTECTED = 8;
  private static final Pattern WHOLE_NUMBER = Pattern.compile("-?[0-9]+");

  /** A unit's own, with no attachments. */
  public Content(Bytes value, int blobLength, Hash blobHash, @Nullable Bytes blob) {
    this(value, blobLength, blobHash, blob, List.of(), false, null);
  }

  public static Content of(FieldRecord record, boolean withBlob) {
    return new Content(
        Bytes.of(record.value()),
        record.blobLength(),
        record.blobLength() == 0 ? Hash.ZERO : record.blobHash(),
        withBlob ? Bytes.of(record.blob()) : null,
        record.details().attachments(),
        record.details().device() != null,
        record.details().protection());
  }

  /**
   * Whether two records are known to have one content. An amount is never hidden, so from version 2
   * on the ciphertexts of two adds tell them no further apart.
   */
  public static boolean isSame(FieldRecord one, FieldRecord other, QueryVersion version) {
    if (version.isAtLeast(QueryVersion.V3)
        && one.op() == Op.ADD
        && (one.details().row() != null || other.details().row() != null)) {
      // A row's blob only has its citations.
      return one.valueText().equals(other.valueText())
          && one.details().attachments().equals(other.details().attachments());
    }
    return compared(one, version).equals(compared(other, version));
  }

  /** Whether two records have one content, or could have once they are opened. */
  public static boolean mayBeSame(FieldRecord one, FieldRecord other, QueryVersion version) {
    return (version != QueryVersion.V1 && (one.isProtected() || other.isProtected()))
        || isSame(one, other, version);
  }

  private static Content compared(FieldRecord record, QueryVersion version) {
    boolean hidesNothing =
        version != QueryVersion.V1 && record.op() == Op.ADD && record.isProtected();
    return of(hidesNothing ? record.with(record.details().withProtection(null)) : record, false);
  }

  /**
   * Whether a {@code set} value could be taken for a count of its key. A protected one with no
   * clear field could.
   */
  public boolean mayBeWholeNumber(QueryVersion version) {
    return WHOLE_NUMBER.matcher(valueText()).matches()
        || (version != QueryVersion.V1 && protection != null && valueText().equals("{}"));
  }

  /**
   * Whether both say the same. Two witnesses who agree still take different photos. Only a reader
   * can tell that two ciphertexts do.
   */
  public boolean agreesWith(Content other) {
    return value.equals(other.value)
        && blobHash.equals(other.blobHash)
        && Objects.equals(protection, other.protection);
  }

  /** Those of its value, and of any ciphertext of that. */
  public int valueBytes() {
    return value.length() + (protection == null ? 0 : protection.ciphertext().length());
  }

  /** Writes the same bytes for two contents exactly if one {@link #agreesWith} the other. */
  public Encoder writeWhatItSays(Encoder out) {
    value.write(out);
    return out.hash(blobHash).optional(protection, RecordProtection::write);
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
    out.u8(flags());
    if (blob != null) {
      out.raw(blob.toArray());
    }
    if (!attachments.isEmpty()) {
      out.list(attachments, Attachment::write);
    }
    if (protection != null) {
      protection.write(out);
    }
  }

  public static Content read(Decoder in) {
    Bytes value = Bytes.read(in, FieldRecord.MAX_BYTES);
    int blobLength = in.count(FieldRecord.MAX_BYTES);
    Hash blobHash = blobLength > 0 ? Hash.read(in) : Hash.ZERO;
    int flags = in.u8();
    Bytes blob = (flags & WITH_BLOB) == 0 ? null : Bytes.of(in.raw(blobLength));
    List<Attachment> attachments =
        (flags & WITH_ATTACHMENTS) == 0
            ? List.of()
            : in.list(Attachment.MAX_IN_A_RECORD, Attachment::read);
    Content content =
        new Content(
            value,
            blobLength,
            blobHash,
            blob,
            attachments,
            (flags & OF_DEVICE) != 0,
            (flags & PROTECTED) == 0 ? null : RecordProtection.read(in));
    MalformedException.require(flags == content.flags(), "a content has wrong flags");
    return content;
  }

  private int flags() {
    return (blob == null ? 0 : WITH_BLOB)
        + (attachments.isEmpty() ? 0 : WITH_ATTACHMENTS)
        + (ofDevice ? OF_DEVICE : 0)
        + (protection == null ? 0 : PROTECTED);
  }
}
