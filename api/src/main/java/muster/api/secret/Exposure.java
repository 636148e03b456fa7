package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import muster.api.ApiJson;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordProtection;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import org.jspecify.annotations.Nullable;

/** The ways in which a record that was written by an earlier roster shows what this one hides. */
public final class Exposure {
  /** The field of a sheet record's blob that has plain hashes of a few of its rows. */
  public static final String SOME_ROWS = "some_rows";

  private Exposure() {}

  /** Whether it is a sheet record of a protected kind, with plain hashes of single rows. */
  public static boolean showsHashesOfRows(Roster roster, FieldRecord record) {
    return record.op() == Op.SHEET
        && roster.protection(record.kind()) != null
        && !ApiJson.valueOf(new String(record.blob(), UTF_8)).path(SOME_ROWS).isEmpty();
  }

  /** Whether it is an added row of a protected kind with a hash, which 0.4.0 never keys. */
  public static boolean mayShowHashOfCells(Roster roster, FieldRecord record) {
    return record.op() == Op.ADD
        && record.blobLength() > 0
        && roster.protection(record.kind()) != null
        && record.details().row() != null;
  }

  /** Whether it is such a row with some of its cells in the clear, each on a line of its blob. */
  public static boolean showsCells(Roster roster, FieldRecord record) {
    return mayShowHashOfCells(roster, record)
        && !record.isProtected()
        && new String(record.blob(), UTF_8).contains("\n");
  }

  /** Whether it is only erasable, though its kind is sealed. */
  public static boolean lacksSeal(Roster roster, FieldRecord record) {
    RecordProtection has = record.details().protection();
    ProtectKind rule =
        has != null && has.sealing() == null && record.recordKey() != null
            ? roster.protection(record.kind())
            : null;
    return rule != null && rule.key() != null;
  }

  public static boolean showsHiddenField(Roster roster, FieldRecord record) {
    ProtectKind rule = record.isProtected() ? roster.protection(record.kind()) : null;
    return rule != null && Encrypter.showsHiddenField(record, rule);
  }

  /** The rule to seal a record by again, if a dropped reader or a replaced key could open it. */
  public static @Nullable ProtectKind ruleSinceDrop(Roster roster, FieldRecord record) {
    RecordProtection has = record.details().protection();
    if (has == null || has.sealing() == null || record.recordKey() == null) {
      return null;
    }
    // A decision is sealed to another kind than its own, and each key opens those before it.
    ProtectKind now = null;
    for (ProtectKind change : roster.protectionChanges()) {
      if (now == null && change.key() != null && change.key().id() == has.sealing().keyId()) {
        now = Objects.requireNonNull(roster.protection(change.kind()));
        if (change.key().equals(now.key())) {
          return null;
        }
      }
      if (now != null
          && now.equals(roster.protection(change.kind()))
          && (!now.readers().containsAll(change.readers()) || opensToReplacedKey(roster, change))) {
        return now;
      }
    }
    // The key of another branch may have had any readers.
    ProtectKind own = now == null ? roster.protection(record.kind()) : null;
    return own == null || own.key() == null ? null : own;
  }

  private static boolean opensToReplacedKey(Roster roster, ProtectKind change) {
    return roster.replacedAuthorities().stream()
        .map(key -> OpeningKey.sealingKeyOf(key).id())
        .anyMatch(id -> change.wrapped().stream().anyMatch(key -> key.recipientId() == id));
  }
}
