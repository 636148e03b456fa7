package muster.client.read;

import muster.io.json.CanonicalJson;
import muster.proof.log.Details;
import muster.proof.log.Op;
import muster.proof.merge.Content;
import muster.proof.merge.Keys;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/** Says in words what a signed doubt is, and what settles it. */
final class DoubtText {
  private static final int SHOWN_CHARS = 60;
  private static final String COUNT = "Settle it with `muster count`.";
  private static final String RESOLVE = "Settle it with `muster resolve`.";

  private DoubtText() {}

  /** {@code keys} are those that were read. */
  static String of(Result.Doubt doubt, Keys keys, Names names) {
    Result subject = doubt.subject();
    Series series = subject.series();
    String settle = series.op() == Op.ADD ? COUNT : RESOLVE;
    String it =
        subject instanceof Report report
            ? series.key() + ": " + record(report, names)
            : series.key();
    Details details = subject instanceof Report report ? report.details() : Details.NONE;
    return switch (doubt.cause()) {
      case REUSED_ID ->
          "%s does not count, and the record that counts under its id%s says otherwise. %s"
              .formatted(it, requestId(subject), settle);
      case NAME_CONFLICT ->
          "%s does not count, because a record with another %s has its name %s. %s"
              .formatted(
                  it,
                  details.protection() == null ? "value" : "ciphertext",
                  CanonicalJson.string(details.name()),
                  settle);
      case ENTERED_TWICE ->
          subject instanceof Report report
                  && series.op() == Op.ADD
                  && !report.supersedes().isEmpty()
              ? "%s may count twice, because it was also corrected or entered under another name or spelling. %s"
                  .formatted(it, settle)
              : "%s may count twice, because it was also entered under its %s, perhaps spelt otherwise. %s"
                  .formatted(
                      it,
                      details.name().isEmpty()
                          ? "id" + requestId(subject)
                          : "id or its name " + CanonicalJson.string(details.name()),
                      series.op() == Op.LOG ? "Supersede one of the two entries." : settle);
      case RIVAL_VERSIONS ->
          "%s is a row of the sheet %s, of which rival versions differ on this key. Import the right one with --hub."
              .formatted(it, sheet(details));
      case IMPORTED_TWICE ->
          "%s may count twice, because another import may have the same rows, or be its sheet spelt otherwise. Undo one of them, or count the key with `muster count`."
              .formatted(it);
      case OLD_CORRECTION ->
          "%s is a correction or an undo from before release 0.4, which may be out of date. %s"
              .formatted(it, settle);
      case RIVAL_COUNTS ->
          "%s is a count that may disagree with another, and neither saw the other. %s"
              .formatted(it, settle);
      case CROSSED_COUNT ->
          subject instanceof Report report && !report.status().stands()
              ? "%s no longer counts, but was added to a count's amount. %s".formatted(it, settle)
              : "%s came in after a count, which may have included it. %s".formatted(it, settle);
      case LACKED_RECORDS ->
          "%s is a count that covers records which this answer lacks. Ask again later; if they are lost, count again with `muster count`."
              .formatted(it);
      case OVERDRAWN -> it + " is below zero: more has been taken than was there. " + settle;
      case TWO_OPS ->
          "%s has both a number that was set and a sum. Say what is there with `muster count`."
              .formatted(it);
      case LACKED_CUT_OFF ->
          "%s was written or superseded by a unit that is revoked or limited at a record that this hub lacks, so a thief may have done that. If that lasts, the authority must revoke it again, or move its grant's cut-off with `roster set --keep`."
              .formatted(it);
      case HIDDEN_REPORT ->
          "%s is hidden by a different report that is not dated later. %s".formatted(it, settle);
      case STILL_COUNTED ->
          details.device() != null
              ? "%s still counts, though its phone also sent it to another unit, where it was edited or superseded. %s"
                  .formatted(it, settle)
              : details.row() == null
                  ? "%s is superseded and still counts, since only a named amount under the same key can take its place. %s"
                      .formatted(it, settle)
                  : "%s still counts, though it or its sheet %s is superseded by a record that cannot take its place. Import the right file with --hub, or undo the import."
                      .formatted(it, sheet(details));
      case EXCLUDED_ROW ->
          "%s is a row of the sheet %s, and a cut-off excludes it while the rest counts. Import the file again with --hub."
              .formatted(it, sheet(details));
      case DENIED_TAKE ->
          "%s is a take outside its dispatcher's grant. It is not subtracted, though the goods may have left. %s"
              .formatted(it, settle);
      case PRESUMED_COUNTED ->
          "%s is not added, because a count took in its name or id, but it may be another delivery, or the amount may have changed since. %s"
              .formatted(it, settle);
      case UNSURE_NAME ->
          "%s has a name that is not plainly a serial number, or is the ref of two trucks, so it cannot be told whether another record is the same load. %s"
              .formatted(it, settle);
      case DISPUTED_MOVE ->
          "%s was moved here from another key, where somebody else has changed or withdrawn it. %s"
              .formatted(it, settle);
      case UNMATCHED_ID -> KeyDoubt.unmatchedId(series, subject.ids().toList().getFirst()).text();
      case DISPUTED_CANCEL ->
          "%s is a take that was cancelled, but a delivery has been entered under its truck's ref, so the goods may have left. Withdraw that delivery, or count the key with `muster count`."
              .formatted(it);
      case DROPPED_ROW ->
          "%s still counts under the name %s, which a sheet has dropped, renamed or split. Withdraw it, or count the key with `muster count`."
              .formatted(it, CanonicalJson.string(details.name()));
      case REVIVED ->
          "%s may only say again what was withdrawn. %s Mend any file that it came from."
              .formatted(it, settle);
      case PARTLY_DENIED ->
          "%s does not count, because its unit's grant allowed only part of a change. %s"
              .formatted(it, settle);
      case LOOK_ALIKE -> lookAlike(subject, keys) + " " + settle;
    };
  }

  static String lookAlike(Result row, Keys keys) {
    Series other = row.series();
    String says =
        switch (row) {
          case Result.Sum sum -> "adds up to " + sum.total();
          case Result.Latest latest -> "says " + shown(latest.winner().content());
          default -> other.op() == Op.ADD ? "has a sum that is in doubt" : "has a log";
        };
    return "Another key, %s, looks like %s and %s."
        .formatted(
            KeyDoubt.spelt(other.kind() + ":" + other.key()),
            KeyDoubt.spelt(keys.kind() + ":" + keys.text()),
            says);
  }

  /** Such as "u7 #12, 40,". */
  static String record(Report report, Names names) {
    return "%s #%d, %s,"
        .formatted(names.unit(report.id().unit()), report.id().position(), shown(report.content()));
  }

  private static String requestId(Result subject) {
    return subject instanceof Report report && !report.requestId().isEmpty()
        ? " " + CanonicalJson.string(report.requestId())
        : "";
  }

  private static String sheet(Details details) {
    return CanonicalJson.string(details.row() == null ? "" : details.row().sheet());
  }

  private static String shown(Content content) {
    String text = content.protection() == null ? content.valueText() : "an encrypted value";
    return text.codePointCount(0, text.length()) <= SHOWN_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, SHOWN_CHARS)) + "...";
  }
}
