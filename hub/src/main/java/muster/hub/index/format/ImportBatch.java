package muster.hub.index.format;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.merge.BatchName;
import org.jspecify.annotations.Nullable;

/**
 * Records that one import wrote, which turn void together. Postings name a batch by a number that
 * holds for their segment, and are summed up by it.
 */
public sealed interface ImportBatch {
  /** A part of a sheet. */
  record Part(SheetRow row) implements ImportBatch {}

  /**
   * Some of an import of version 1.
   *
   * @param role null for what is neither a row of a sum nor the opposite of one
   */
  record Old(OldImport of, BatchName.@Nullable Role role) implements ImportBatch {}

  /** Null if the record of that unit is in none. */
  static @Nullable ImportBatch of(long unit, FieldRecord record) {
    SheetRow row = record.details().row();
    if (row != null) {
      return new Part(row);
    }
    if (record.requestId().isEmpty() || !record.hasSpelledId()) {
      return null;
    }
    RecordId origin = record.details().origin();
    OldImport old = OldImport.of(origin == null ? unit : origin.unit(), record.requestId());
    if (old == null) {
      return null;
    }
    BatchName name = BatchName.of(record.op(), record.requestId());
    return new Old(old, name == null ? null : name.role());
  }

  default byte[] encode() {
    Encoder out = new Encoder();
    return switch (this) {
      case Part(SheetRow row) -> out.bool(true).text(row.sheet()).hash(row.part()).toByteArray();
      case Old(OldImport of, BatchName.Role role) ->
          out.bool(false)
              .i64(of.unit())
              .text(of.name())
              .optional(role, (some, to) -> to.bool(some == BatchName.Role.UNDO))
              .toByteArray();
    };
  }

  static ImportBatch decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return in.bool()
        ? new Part(new SheetRow(in.text(bytes.length), Hash.read(in)))
        : new Old(
            new OldImport(in.i64(), in.text(bytes.length)),
            in.optional(role -> role.bool() ? BatchName.Role.UNDO : BatchName.Role.IMPORT));
  }
}
