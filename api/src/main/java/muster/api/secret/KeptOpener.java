package muster.api.secret;

import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordKey;
import muster.proof.log.RecordProtection;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Opens the records that a unit's outbox keeps with their keys. Not thread-safe. */
public final class KeptOpener {
  private final SigningKey unit;
  private final Roster roster;
  private @Nullable Keyring ring;

  public KeptOpener(SigningKey unit, Roster roster) {
    this.unit = unit;
    this.roster = roster;
  }

  /** The record as it was written. Null if it lacks its key, or is sealed to other readers. */
  public @Nullable FieldRecord open(FieldRecord record) {
    RecordProtection protection = record.details().protection();
    RecordKey key = record.recordKey();
    if (protection == null) {
      return record;
    }
    ring = ring == null ? Keyring.of(unit, List.of(roster)) : ring;
    if (key == null || !ring.fits(protection)) {
      return null;
    }
    byte[] header = BodyCipher.header(record.kind(), record.key(), record.timeMillis());
    try {
      return RecordOpener.open(header, protection, Bytes.of(record.blob()), key, ring)
              instanceof Plaintext plain
          ? Encrypter.withPlaintext(record, plain)
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }
}
