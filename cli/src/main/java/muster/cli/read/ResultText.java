package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.api.print.AnswerRows;
import muster.api.secret.Opening;

/** Turns a result's JSON into lines such as "R12 closed, from u7, 14 min ago". */
record ResultText(Instant now) {

  List<String> lines(JsonNode result) {
    String key = result.path("key").asText();
    List<String> lines = new ArrayList<>();
    if (result.has("by")) {
      lines.add(group(result));
    } else if (result.has("state")) {
      String what = result.path("kind").asText() + " " + key + " " + result.path("op").asText();
      lines.add("#" + result.path("seq") + " " + what + " " + report(result));
    } else if (result.path("contested").asBoolean()) {
      lines.add(key + " CONTESTED; settle it with `muster resolve`:");
      result.path("candidates").forEach(candidate -> lines.add("  " + report(candidate)));
    } else if (AnswerRows.isLog(result)) {
      result.path("value").forEach(record -> lines.add(key + " " + report(record)));
    } else if (result.path("parts").size() > 1) {
      lines.add(
          "%s %s, from %d units, last %s"
              .formatted(key, result.path("value"), result.path("parts").size(), source(result)));
    } else {
      lines.add(key + " " + report(result));
    }
    return lines;
  }

  /** Such as "Achham, critical: 12 rows, 1 CONTESTED". */
  private static String group(JsonNode group) {
    String name =
        group
            .path("by")
            .propertyStream()
            .map(by -> by.getValue().isNull() ? "(no " + by.getKey() + ")" : plain(by.getValue()))
            .collect(Collectors.joining(", "));
    return (name.isEmpty() ? "" : name + ": ")
        + (group.has("sum") ? group.path("sum").decimalValue().toPlainString() + " in " : "")
        + Words.count(group.path("count").longValue(), "row")
        + figure(group, "unsummed", "with no number")
        + figure(group, "contested", "CONTESTED")
        + figure(group, "in_doubt", "IN DOUBT")
        + figure(group, "also_reported", "more by a CONTESTED report");
  }

  private static String figure(JsonNode group, String name, String words) {
    return group.path(name).longValue() == 0 ? "" : ", " + group.path(name) + " " + words;
  }

  private String report(JsonNode record) {
    if (record.has("omitted")) {
      return "too large to show with the others, from %s; read it with --candidate %s"
          .formatted(source(record), record.path("record_id").asText());
    }
    String state = record.path("state").asText("counted");
    Opening.Unopened unopened = Opening.Unopened.in(record);
    String shown = value(record.path("value"));
    return (unopened == null
            ? shown
            : "[" + unopened.text() + "]" + (shown.equals("{}") ? "" : " " + shown))
        + ", from "
        + source(record)
        + (record.has("blob_bytes") ? ", blob of " + record.path("blob_bytes") + " bytes" : "")
        + record
            .path("attachments")
            .valueStream()
            .map(file ->
                ", %s of %s bytes %s"
                    .formatted(
                        file.path("type").asText(),
                        file.path("size"),
                        file.path("sha256").asText()))
            .map(Words::plain)
            .collect(Collectors.joining())
        + details(record)
        + (record.has("matches") ? " [outside the filter, but may change a row in it]" : "")
        + (record.path("superseded").asBoolean() ? " [superseded]" : "")
        + (record.has("supersedes_denied") ? " [its supersedes is denied]" : "")
        + (state.equals("counted") ? "" : " [" + state + "]");
  }

  /** What a record of version 2 says of itself. */
  private static String details(JsonNode record) {
    StringBuilder text = new StringBuilder();
    for (String field : List.of("role", "name", "sheet", "includes")) {
      if (record.has(field)) {
        text.append(", ").append(field).append(' ').append(plain(record.path(field)));
      }
    }
    return record.has("copy_of") ? text + ", a copy" : text.toString();
  }

  /** The time is the unit's own word, so one in the future is shown as it is. */
  private String source(JsonNode record) {
    Instant time = Instant.parse(record.path("time").asText());
    boolean plausible = !time.isAfter(now) && !time.isBefore(Instant.EPOCH);
    return record.path("unit").asText()
        + ", "
        + (plausible ? Words.ago(Duration.between(time, now).toMillis()) : "dated " + time);
  }

  /** An object leads with its {@code state}, if it has one. */
  private static String value(JsonNode value) {
    if (!value.isObject() || value.isEmpty()) {
      return plain(value);
    }
    List<String> fields =
        value.properties().stream()
            .filter(field -> !field.getKey().equals("state"))
            .map(field -> field.getKey() + ": " + plain(field.getValue()))
            .toList();
    String lead = value.has("state") ? plain(value.path("state")) + " " : "";
    return fields.isEmpty() ? lead.strip() : lead + "(" + String.join(", ", fields) + ")";
  }

  private static String plain(JsonNode value) {
    return value.isTextual() && !value.asText().isBlank() ? value.asText() : value.toString();
  }
}
