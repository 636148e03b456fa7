package muster.client.unit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Series;
import muster.proof.roster.Grants;
import muster.proof.roster.QuotaCharge;
import muster.proof.roster.Roster;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/** Refuses the records of one append that hubs would show as denied. Not thread-safe. */
public final class GrantCheck {
  /** The kind of the record that revokes a phone. Its unit obeys it even if it is denied. */
  public static final String PHONE_REVOCATION = "phone-revocation";

  private final UnitFolder folder;
  private final long unit;
  private final Outbox outbox;

  /** Before this append. It is worked out once a quota needs it. */
  private @Nullable QuotaUse before;

  private long addedBytes;

  GrantCheck(UnitFolder folder, Outbox outbox) {
    this.folder = folder;
    this.unit = folder.self().id();
    this.outbox = outbox;
  }

  /**
   * Throws {@link RefusedException} unless the unit's grant allows the record, but for its quota.
   */
  public static void require(Roster roster, long unit, FieldRecord record) {
    Grants grants = roster.grants(unit);
    if (grants != null && !grants.present().allows(unit, record)) {
      throw refusal(lacked(grants.present(), record), grants.present());
    }
  }

  /** Throws {@link RefusedException} if listing these records would leave any not superseded. */
  public static void requireEnding(Roster roster, long unit, Series series, List<RecordId> ids) {
    Grants grants = roster.grants(unit);
    for (RecordId id : ids) {
      if (grants != null
          && !grants
              .present()
              .allowsEnding(series.op(), series.kind(), series.key(), id.unit() == unit)) {
        throw refusal(
            "supersede a record of %s:%s (--supersedes)".formatted(series.kind(), series.key()),
            grants.present());
      }
    }
  }

  private static RefusedException refusal(String lacked, WriteGrant grant) {
    return new RefusedException(
        "This unit is not granted to %s. It %s.".formatted(lacked, grant.text()),
        "Nothing was written. The authority can grant that with `muster roster set`.");
  }

  private static String lacked(WriteGrant grant, FieldRecord record) {
    String key = record.kind() + ":" + record.key();
    boolean mayPlainly = grant.allows(record.op(), record.kind(), record.key(), false);
    return switch (record.op()) {
      case COUNT -> "count " + key + " (--counts)";
      case SHEET ->
          mayPlainly
              ? "replace old imports (--supersedes " + record.kind() + ")"
              : "import the sheet " + key + " (--supersedes)";
      case SET, ADD, LOG ->
          mayPlainly
              ? "supersede or carry another unit's record of " + key + " (--supersedes)"
              : "write " + key + " (--writes)";
    };
  }

  /** Takes each record in turn, as it will be signed. */
  FieldRecord admit(FieldRecord record, Roster roster, boolean isCarried) {
    addedBytes += QuotaCharge.of(unit, record);
    if (record.kind().equals(PHONE_REVOCATION)
        || (isCarried && faresAsItsOriginal(record, roster))) {
      return record;
    }
    require(roster, unit, record);
    Grants grants = roster.grants(unit);
    if (grants != null && grants.present().hasQuota()) {
      before = before == null ? count(grants) : before;
      before.requireRoom(addedBytes, grants.present());
    }
    return record;
  }

  /** Such a copy may be denied as its original would be, and must not hold back the others. */
  private boolean faresAsItsOriginal(FieldRecord copy, Roster roster) {
    RecordId origin = copy.details().origin();
    if (origin == null) {
      return false;
    }
    Grants earlier = roster.grants(origin.unit());
    return origin.unit() == unit
        || (earlier != null && !earlier.present().allows(origin.unit(), copy));
  }

  /** For an append that has brought the log to this size. */
  void commit(long size) {
    if (before != null) {
      before.plus(before.atLeast().records(), size, addedBytes).note(folder);
    }
  }

  private QuotaUse count(Grants grants) {
    long size = outbox.appended().size();
    try {
      QuotaUse noted = QuotaUse.noted(folder, grants);
      if (noted.atLeast().records() < size) {
        outbox.syncUpTo(size);
      }
      return noted.upTo(size, folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
