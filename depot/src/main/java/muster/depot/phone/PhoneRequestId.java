package muster.depot.phone;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.merge.FileCarriers;
import muster.proof.merge.FormLine;
import org.jspecify.annotations.Nullable;

/**
 * The request id of a phone's record. It says all that a unit needs to place the record in its
 * submission, so the notes can be made again from the log.
 *
 * @param version the {@code instanceID} of the form
 * @param submission the {@link FormLine#keyOf} its first version
 * @param number how many edits led to this version
 * @param rules the hash of the rules by which the form was read, which release 0.4.0 left out
 * @param missingFiles how many of the form's files had not come
 * @param index counts the version's records, from 1
 * @param isCarrier whether the record states no fact, and only has files or withdraws others
 */
record PhoneRequestId(
    String phone,
    String version,
    String submission,
    int number,
    @Nullable String rules,
    int missingFiles,
    int index,
    boolean isCarrier) {
  static final String CARRIER_ENDING = FileCarriers.ID_ENDING;

  private static final Pattern FORM =
      Pattern.compile(
          "phone/([^/]+)/([^/]+)(?:/edit-(\\d{1,9})-of-([0-9a-f]{16}))?(?:/r([0-9a-f]{6}))?(?:/lacks-(\\d{1,9}))?/(\\d{1,9})("
              + CARRIER_ENDING
              + ")?");

  static @Nullable PhoneRequestId parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    boolean isEdit = parts.group(3) != null;
    return new PhoneRequestId(
        parts.group(1),
        parts.group(2),
        isEdit ? parts.group(4) : FormLine.keyOf(parts.group(2)),
        isEdit ? Integer.parseInt(parts.group(3)) : 0,
        parts.group(5),
        parts.group(6) == null ? 0 : Integer.parseInt(parts.group(6)),
        Integer.parseInt(parts.group(7)),
        parts.group(8) != null);
  }

  String text() {
    return ("phone/" + phone + "/" + version)
        + (number == 0 ? "" : "/edit-" + number + "-of-" + submission)
        + (rules == null ? "" : "/r" + rules)
        + (missingFiles == 0 ? "" : "/lacks-" + missingFiles)
        + ("/" + index + (isCarrier ? CARRIER_ENDING : ""));
  }
}
