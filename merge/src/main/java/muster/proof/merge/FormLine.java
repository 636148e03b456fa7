package muster.proof.merge;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * A named add that a gateway made of a phone's form. Release 0.4.0 takes a placeholder for a
 * waybill's number, and later ones name that amount by its form.
 *
 * @param writer the same for all versions of a form. An old edit does not name its original, so it
 *     has its phone.
 * @param form the {@link #keyOf} its first version, or of this one if that is not known
 * @param version the form's id, which each edit changes
 * @param line the same for one amount at one place in one version, at any gateway
 * @param old whether its request id names no rules, as those of 0.4.0 do not
 */
public record FormLine(
    String writer, String form, String version, String line, boolean old, boolean namedByForm) {
  private static final Pattern REQUEST_ID =
      Pattern.compile(
          "phone/([^/]+)/([^/]+)(?:/edit-\\d{1,9}-of-([0-9a-f]{16}))?(/r[0-9a-f]{6})?(?:/lacks-\\d{1,9})?/(\\d{1,9})");

  /** Null if the record is none. */
  public static @Nullable FormLine of(FieldRecord record) {
    String name = record.details().name();
    if (record.op() != Op.ADD || name.isEmpty()) {
      return null;
    }
    Matcher id = REQUEST_ID.matcher(record.requestId());
    if (!id.matches()) {
      return null;
    }
    String version = id.group(2);
    String form = Objects.requireNonNullElseGet(id.group(3), () -> keyOf(version));
    boolean old = id.group(4) == null;
    return new FormLine(
        old ? "phone/" + id.group(1) : form,
        form,
        version,
        String.join("/", version, id.group(5), record.valueText()),
        old,
        keyOf(name.split("/", 2)[0]).equals(form));
  }

  /** Who wrote an add, as far as the records show: a unit, and a form or phone at it. */
  public static String writerOf(RecordId identity, FieldRecord add) {
    FormLine line = of(add);
    return identity.unit() + " " + (line == null ? "" : line.writer);
  }

  /** What stands for a form in the request ids of its edits, where two whole ids would not fit. */
  public static String keyOf(String instanceId) {
    return TakeIds.shortHex(instanceId);
  }

  public static boolean isReading(FieldRecord record) {
    FormLine line = of(record);
    return line != null && line.isReading();
  }

  public boolean isReading() {
    return isOldReading() || isNewReading();
  }

  /** Whether its name may be a placeholder. */
  public boolean isOldReading() {
    return old && !namedByForm;
  }

  /** Whether its waybill may have been a placeholder. */
  public boolean isNewReading() {
    return !old && namedByForm;
  }
}
