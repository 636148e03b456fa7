package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;

/**
 * Makes a record a row of a sheet. It counts only while the sheet's current version lists its part.
 *
 * @param part names rows that were written together, once. Writing them again takes a new one.
 */
public record SheetRow(String sheet, Hash part) {
  public SheetRow {
    MalformedException.require(!sheet.isEmpty(), "a sheet needs a name");
    FieldRecord.utf8("a sheet's name", sheet, FieldRecord.MAX_KEY_BYTES);
  }

  static SheetRow read(Decoder in) {
    return new SheetRow(in.text(FieldRecord.MAX_KEY_BYTES), Hash.read(in));
  }

  void write(Encoder out) {
    out.text(sheet).hash(part);
  }
}
