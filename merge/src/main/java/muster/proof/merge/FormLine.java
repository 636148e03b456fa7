package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * A named add that a gateway made of a phone's form. Release 0.4.0 takes a placeholder for a
 * waybill's number, and later ones name that amount by its form.
 *
 * @param form the same for all versions of a form
 * @param line the same for one amount at one place in one version, at any gateway
 * @param old whether its request id names no rules, as those of 0.4.0 do not
 */
public record FormLine(String form, String line, boolean old, boolean namedByForm) {
  private static final Pattern REQUEST_ID =
      Pattern.compile(
          "phone/[^/]+/([^/]+)(?:/edit-\\d{1,9}-of-([0-9a-f]{16}))?(/r[0-9a-f]{6})?(?:/lacks-\\d{1,9})?/(\\d{1,9})");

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
    String form = Objects.requireNonNullElseGet(id.group(2), () -> keyOf(id.group(1)));
    return new FormLine(
        form,
        String.join("/", form, id.group(1), id.group(4), record.valueText()),
        id.group(3) == null,
        keyOf(name.split("/", 2)[0]).equals(form));
  }

  /** What stands for a form in the request ids of its edits, where two whole ids would not fit. */
  public static String keyOf(String instanceId) {
    return Hash.of(instanceId.getBytes(UTF_8)).hex().substring(0, 16);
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
