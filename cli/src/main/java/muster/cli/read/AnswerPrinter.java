package muster.cli.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import muster.api.ApiJson;
import muster.api.print.AnswerLabel;
import muster.api.print.AnswerRows;
import muster.api.print.TablePrinter;
import muster.cli.shell.Output;
import org.jspecify.annotations.Nullable;

/** Prints an answer page by page, so that one of any length takes little memory. */
interface AnswerPrinter {
  void print(JsonNode result) throws IOException;

  void finish() throws IOException;

  /** The rows, and then on standard error the label. */
  record AsTable(TablePrinter table, AnswerLabel label, Output output) implements AnswerPrinter {
    @Override
    public void print(JsonNode result) throws IOException {
      table.print(result);
    }

    @Override
    public void finish() throws IOException {
      try (table) {
        table.finish();
      }
      table.notes().forEach(output::progress);
      ReadingText.lines(label.reading()).forEach(output::progress);
    }
  }

  /** The values, then the label. */
  final class AsText implements AnswerPrinter {
    private final ResultText text = new ResultText(Instant.now());
    private final AnswerLabel label;
    private final Output output;
    private boolean printed;

    AsText(AnswerLabel label, Output output) {
      this.label = label;
      this.output = output;
    }

    @Override
    public void print(JsonNode result) {
      printed = true;
      text.lines(result).forEach(output::line);
    }

    @Override
    public void finish() {
      if (!printed && (label.reading().evidence() != null || !label.reading().provisional())) {
        output.line("No records.");
      }
      ReadingText.lines(label.reading()).forEach(output::line);
    }
  }

  /** One object. A {@code log} value that runs over several pages becomes one result again. */
  final class AsJson implements AnswerPrinter {
    private final JsonGenerator json;
    private final AnswerLabel label;
    private @Nullable List<JsonNode> openLog;

    AsJson(AnswerLabel label, Output output) throws IOException {
      json = ApiJson.generatorTo(output.out());
      json.writeStartObject();
      this.label = label;
      for (Map.Entry<String, JsonNode> field :
          AnswerLabel.json(label.reading().withDoubts(List.of())).properties()) {
        json.writeObjectField(field.getKey(), field.getValue());
      }
      json.writeArrayFieldStart("results");
    }

    @Override
    public void print(JsonNode result) throws IOException {
      List<JsonNode> series =
          AnswerRows.isLog(result) ? List.of(result.path("kind"), result.path("key")) : null;
      if (series == null || !series.equals(openLog)) {
        closeLog();
      }
      if (series == null) {
        json.writeTree(result);
        return;
      }
      if (openLog == null) {
        json.writeStartObject();
        for (String name : List.of("kind", "key", "op")) {
          json.writeObjectField(name, result.path(name));
        }
        json.writeArrayFieldStart("value");
        openLog = series;
      }
      for (JsonNode record : result.path("value")) {
        json.writeTree(record);
      }
    }

    @Override
    public void finish() throws IOException {
      closeLog();
      json.writeEndArray();
      if (label.reading().doubts() != null) {
        json.writeObjectField("doubts", label.reading().doubts());
      }
      json.writeEndObject();
      json.writeRaw('\n');
      json.flush();
    }

    private void closeLog() throws IOException {
      if (openLog != null) {
        json.writeEndArray();
        json.writeEndObject();
        openLog = null;
      }
    }
  }
}
