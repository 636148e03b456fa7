package muster.client.input;

import java.util.regex.Pattern;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordRole;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;

/**
 * Chooses the version in which a unit writes a record. One that means the same in both stays in
 * version 1, which readers of earlier releases can parse.
 */
public final class RecordVersions {
  /** The request ids to which version 1 gives a meaning. */
  private static final Pattern SPELLED =
      Pattern.compile("(?s)take:.*|(import|resolve):[0-9a-f]{16,}:(undo:)?[0-9]+|restate1:.*");

  private static final Pattern OF_AN_IMPORT = Pattern.compile("import:|restate1:");

  /** The retry keys of decisions that take stock, and of their subtractions. */
  private static final Pattern OF_A_DECISION = Pattern.compile("(?s)take:[0-9a-f]{64}(:.*)?");

  private RecordVersions() {}

  /** An app's record with a tidy name, in a version in which its request id is only a retry key. */
  public static FieldRecord ofApp(FieldRecord given) {
    FieldRecord record = withTidyName(given);
    String id = record.requestId();
    if (id.isEmpty() || !SPELLED.matcher(id).matches()) {
      return record;
    }
    if (record.details().role() == RecordRole.PLAIN && OF_A_DECISION.matcher(id).matches()) {
      throw new RefusedException(
          "The id " + id + " is one that `decide` uses.", "Nothing was written. Give another id.");
    }
    return record.withVersion(2);
  }

  private static FieldRecord withTidyName(FieldRecord record) {
    String name = record.details().name();
    String tidy = name.isEmpty() ? name : TypedText.tidy(name);
    if (tidy.equals(name)) {
      return record;
    }
    if (tidy.isEmpty()) {
      throw new RefusedException("A record's name cannot be blank.", "Nothing was written.");
    }
    return record.with(record.details().withName(tidy));
  }

  /** Whether the merge reads more into its request id than a key for retries. */
  public static boolean spellsMeaning(FieldRecord record) {
    return record.hasSpelledId() && SPELLED.matcher(record.requestId()).matches();
  }

  /** Whether an import in version 1 wrote it, and so made its request id from a hash. */
  public static boolean isOfOldImport(FieldRecord record) {
    return spellsMeaning(record) && OF_AN_IMPORT.matcher(record.requestId()).lookingAt();
  }

  /** The record, unless a cluster with this roster cannot take it. */
  public static FieldRecord fitting(FieldRecord record, Roster roster) {
    if (record.version() > 1) {
      requireSecond(roster, "Any record but a plain `set`, `add` or `log`");
    }
    return record;
  }

  /** Refuses what needs records of version 2, unless the roster allows those. */
  public static void requireSecond(Roster roster, String what) {
    if (!roster.allows(ReleaseLevel.V0_4)) {
      throw needsRelease(what);
    }
  }

  /** For what hubs of the release before cannot store, or would misread. */
  public static RefusedException needsRelease(String what) {
    return new RefusedException(
        what + " needs a cluster at release 0.4, and this unit's roster is not there yet.",
        "Nothing was written. Once all hubs are upgraded, the authority turns it on with"
            + " `muster roster set AUTH --release "
            + ReleaseLevel.NEWEST.text()
            + "`.");
  }
}
