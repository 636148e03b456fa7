package muster.cli.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import muster.cli.Output;
import muster.client.read.Words;

/** An answer as an RFC 7946 feature collection. A row with no place keeps a null geometry. */
final class GeoJsonPrinter implements AnswerPrinter {
  private final AnswerLabel label;
  private final AnswerRows rows;
  private final GeometryFinder geometries;
  private final Output output;
  private final JsonGenerator json;
  private long unplaced;
  private long ambiguous;

  GeoJsonPrinter(AnswerLabel label, AnswerRows rows, GeometryFinder geometries, Output output)
      throws IOException {
    this.label = label;
    this.rows = rows;
    this.geometries = geometries;
    this.output = output;
    json = AnswerPrinter.jsonTo(output);
    json.writeStartObject();
    json.writeStringField("type", "FeatureCollection");
    json.writeArrayFieldStart("features");
  }

  @Override
  public void print(JsonNode result) throws IOException {
    for (ObjectNode row : rows.of(result)) {
      JsonNode geometry = geometries.in(row.path(AnswerRows.VALUE));
      if (geometry == null) {
        unplaced++;
      } else if (geometries.isAmbiguous(row.path(AnswerRows.VALUE))) {
        ambiguous++;
      }
      if (row.get(AnswerRows.VALUE) instanceof ObjectNode value && !value.isEmpty()) {
        row.remove(AnswerRows.VALUE);
        value
            .propertyStream()
            .filter(field -> !field.getValue().equals(geometry))
            .forEach(field -> row.set(AnswerRows.columnOf(field.getKey()), field.getValue()));
      }
      json.writeStartObject();
      json.writeStringField("type", "Feature");
      json.writeObjectField("geometry", geometry);
      json.writeObjectField("properties", row);
      json.writeEndObject();
    }
  }

  @Override
  public void finish() throws IOException {
    json.writeEndArray();
    json.writeObjectField("label", ReadingText.json(label.reading()));
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
    if (unplaced > 0) {
      output.progress(
          "warning: A map will not show %s with no valid geometry, or no latitude and longitude in degrees. Name other fields with --lat and --lon."
              .formatted(Words.count(unplaced, "row")));
    }
    if (ambiguous > 0) {
      output.progress(
          "warning: Other fields would give another place for %s. Name the right ones with --lat and --lon."
              .formatted(Words.count(ambiguous, "row")));
    }
    rows.closingLines().forEach(output::progress);
  }
}
