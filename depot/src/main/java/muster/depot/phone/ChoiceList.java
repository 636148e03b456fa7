package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import muster.api.print.AnswerLabel;
import muster.api.print.AnswerRows;
import muster.api.print.WholeAnswer;
import muster.client.read.HubClient;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.merge.Filter;
import muster.proof.merge.Page;

/**
 * A kind's answer as the CSV from which a phone's form takes its choices: one row for each value.
 */
public final class ChoiceList {
  public static final String EMPTY = "name,label,value,time,contested,status,as_of,warning\r\n";

  private static final int TIME_COLUMN = 3;
  private static final int CONTESTED_COLUMN = 4;

  private ChoiceList() {}

  /**
   * A provisional answer may lack saved reports, so it takes away a row of the {@code earlier} list
   * only for a later report, or if the hub holds that row's own. A contested row has the time of
   * only one of its reports, so that never shows that the hub holds them all.
   */
  public static void write(HubClient hub, String kind, InputStream earlier, OutputStream out)
      throws IOException {
    Question question = Question.ofPrefix(kind, "").withLimit(Page.MAX_LIMIT);
    Instant asked = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Reading first = hub.query(question, ReadOptions.RECENT);
    AnswerLabel label = new AnswerLabel(first);
    AnswerRows rows = new AnswerRows(label, asked);
    List<List<String>> choices = new ArrayList<>();
    try (WholeAnswer answer = new WholeAnswer(hub::query, question, first)) {
      for (Reading page = answer.nextPage(); page != null; page = answer.nextPage()) {
        label.add(page);
        for (JsonNode result : page.results()) {
          List<ObjectNode> reports = rows.of(result);
          if (!reports.isEmpty() && !hasOnlyFiles(result)) {
            choices.add(choice(reports, ProtectedJson.isProtected(result), asked));
          }
        }
      }
    }

    out.write(EMPTY.getBytes(UTF_8));
    CsvWriter csv = CsvWriter.builder().build(out);
    (label.reading().complete() ? choices : withEarlier(choices, earlier, hub, kind))
        .forEach(csv::writeRecord);
    csv.flush();
  }

  private static List<List<String>> withEarlier(
      List<List<String>> fresh, InputStream earlier, HubClient hub, String kind)
      throws IOException {
    Map<String, List<List<String>>> byKey =
        new TreeMap<>(fresh.stream().collect(Collectors.groupingBy(List::getFirst)));
    Map<String, List<List<String>>> later;
    try (CsvReader<CsvRecord> csv = CsvReader.builder().ofCsvRecord(earlier)) {
      later =
          csv.stream()
              .skip(1)
              .map(CsvRecord::getFields)
              .collect(Collectors.groupingBy(List::getFirst));
    }
    later
        .entrySet()
        .removeIf(old -> replaces(byKey.getOrDefault(old.getKey(), List.of()), old.getValue()));
    Instant since =
        later.values().stream()
            .map(ChoiceList::lastTime)
            .min(Comparator.naturalOrder())
            .orElse(null);
    if (since != null) {
      // A key's time also goes back when its newest report is withdrawn.
      Question history =
          Question.of(new Question.Keyed(kind, "", false, true))
              .where(Filter.NONE.between(since.toEpochMilli(), null))
              .withLimit(Page.MAX_LIMIT);
      try (var held =
          new WholeAnswer(hub::query, history, hub.query(history, ReadOptions.RECENT))) {
        for (Reading page = held.nextPage(); page != null; page = held.nextPage()) {
          for (JsonNode record : page.results()) {
            Instant time = Instant.parse(record.path("time").asText());
            later.computeIfPresent(
                record.path("key").asText(),
                (_, old) -> lastTime(old).equals(time) && !isContested(old) ? null : old);
          }
        }
      }
    }
    byKey.putAll(later);
    return byKey.values().stream().flatMap(List::stream).toList();
  }

  private static boolean replaces(List<List<String>> fresh, List<List<String>> old) {
    int order = lastTime(fresh).compareTo(lastTime(old));
    return order > 0 || (order == 0 && (isContested(fresh) || !isContested(old)));
  }

  private static boolean isContested(List<List<String>> rows) {
    return rows.stream().anyMatch(row -> Boolean.parseBoolean(row.get(CONTESTED_COLUMN)));
  }

  private static Instant lastTime(List<List<String>> rows) {
    return rows.stream()
        .map(row -> row.get(TIME_COLUMN))
        .map(time -> time.isEmpty() ? Instant.EPOCH : Instant.parse(time))
        .max(Comparator.naturalOrder())
        .orElse(Instant.MIN);
  }

  /** Whether it is a log of nothing but the late files of phones' reports. */
  private static boolean hasOnlyFiles(JsonNode result) {
    return result.path("op").asText().equals("log")
        && result
            .path("value")
            .valueStream()
            .allMatch(entry -> entry.path("name").asText().endsWith("/files"));
  }

  /** A list stays on the unit's disk and on phones, so it has no protected value. */
  private static List<String> choice(List<ObjectNode> reports, boolean hidden, Instant asked) {
    ObjectNode last =
        Collections.max(reports, Comparator.comparing(report -> report.path("time").asText()));
    String key = last.path("key").asText();
    boolean contested = last.path("contested").asBoolean();
    String value =
        hidden
            ? ""
            : reports.stream()
                .map(report -> words(report.path(AnswerRows.VALUE)))
                .distinct()
                .collect(Collectors.joining(" / "));
    return List.of(
        key,
        key + (hidden ? "" : ": " + value) + (contested ? " (contested)" : ""),
        value,
        last.path("time").asText(),
        Boolean.toString(contested),
        last.path("status").asText(),
        last.path("as_of").asText(asked.toString()),
        last.path("warning").asText());
  }

  /** A value of one field, such as a state, reads best as that alone. */
  private static String words(JsonNode value) {
    JsonNode shown = value.size() == 1 ? value.iterator().next() : value;
    return shown.isValueNode() ? shown.asText() : shown.toString();
  }
}
