package muster.api.print;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import muster.api.ApiJson;
import muster.api.Words;
import muster.proof.field.GeometryFinder;

/** An answer as an RFC 7946 feature collection. A row with no place keeps a null geometry. */
public final class GeoJsonPrinter implements TablePrinter {
  private final AnswerLabel label;
  private final AnswerRows rows;
  private final GeometryFinder geometries;
  private final JsonGenerator json;
  private long unplaced;
  private long ambiguous;

  /** {@code asked} is a moment before the hub measured the answer's age. */
  public GeoJsonPrinter(AnswerLabel label, Instant asked, GeometryFinder geometries, Writer out)
      throws IOException {
    this.label = label;
    this.rows = new AnswerRows(label, asked);
    this.geometries = geometries;
    json = ApiJson.generatorTo(out);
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
            .forEach(field -> row.set(rows.columnOf(field.getKey()), field.getValue()));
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
    json.writeObjectField("label", AnswerLabel.json(label.reading()));
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }

  @Override
  public List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (unplaced > 0) {
      notes.add(
          "warning: A map will not show %s with no valid geometry, or no latitude and longitude in degrees. Name other fields with --lat and --lon."
              .formatted(Words.count(unplaced, "row")));
    }
    if (ambiguous > 0) {
      notes.add(
          "warning: Other fields would give another place for %s. Name the right ones with --lat and --lon."
              .formatted(Words.count(ambiguous, "row")));
    }
    notes.addAll(rows.notes());
    return notes;
  }
}
