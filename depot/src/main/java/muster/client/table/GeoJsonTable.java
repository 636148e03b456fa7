package muster.client.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import muster.client.input.TypedText;
import muster.client.table.Table.Row;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** A GeoJSON feature collection. A row is a feature's properties, its geometry and its id. */
public final class GeoJsonTable implements Table {
  private final JsonParser parser;

  /** For each column that was asked for, whether it is a property, and no member of the feature. */
  private final Map<String, Boolean> isProperty = new HashMap<>();

  private boolean inFeatures;
  private long featuresRead;

  public GeoJsonTable(TableBytes file, Charset encoding) throws IOException {
    parser = CanonicalJson.PARSERS.createParser(file.text(encoding));
  }

  @Override
  public @Nullable Row next() throws IOException {
    try {
      if (!inFeatures) {
        MalformedException.require(
            parser.nextToken() == JsonToken.START_OBJECT && findFeatures(),
            "it is not a GeoJSON FeatureCollection");
        inFeatures = true;
      }
      if (parser.nextToken() == JsonToken.END_ARRAY) {
        MalformedException.require(
            !findFeatures() && parser.nextToken() == null, "there is a second list of features");
        return null;
      }
      return readFeature();
    } catch (JsonProcessingException | MalformedException e) {
      Exception problem = e instanceof JsonProcessingException bad ? CanonicalJson.notJson(bad) : e;
      throw new MalformedException(
          "line " + parser.currentLocation().getLineNr() + ": " + problem.getMessage());
    }
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private boolean findFeatures() throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private Row readFeature() throws IOException {
    MalformedException.require(
        parser.hasToken(JsonToken.START_OBJECT), "a feature is not a JSON object");
    Feature feature = new Feature(++featuresRead);
    Map<String, Cell> own = new HashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (name.equals("properties") && token == JsonToken.START_OBJECT) {
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          put(feature.cells, TypedText.tidy(key), readCell(true));
        }
      } else if (name.equals("geometry") || name.equals("id")) {
        put(own, name, readCell(false));
      } else {
        parser.skipChildren();
      }
    }
    // A property keeps its name, and the feature's own member of that name gets a prefix.
    own.forEach((name, cell) ->
        put(feature.cells, feature.cells.containsKey(name) ? "feature." + name : name, cell));
    return feature;
  }

  private Cell readCell(boolean isProperty) throws IOException {
    String json = CanonicalJson.read(parser);
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      String text = TypedText.tidy(parser.getText());
      return new Cell(CanonicalJson.string(text), text, isProperty);
    }
    return new Cell(json, json.equals("null") ? "" : json, isProperty);
  }

  private static void put(Map<String, Cell> cells, String name, Cell cell) {
    if (cells.put(name, cell) != null) {
      throw new MalformedException("the property \"" + name + "\" appears twice");
    }
  }

  private record Cell(String json, String text, boolean isProperty) {
    /** A property has its own type, so only {@code --thousands} may make a string a number. */
    boolean isTyped(Numerals numerals) {
      return numerals.thousands() == null || !json.startsWith("\"");
    }
  }

  private final class Feature implements Row {
    private final long number;
    private final SortedMap<String, Cell> cells = new TreeMap<>();
    private @Nullable String whole;

    Feature(long number) {
      this.number = number;
    }

    @Override
    public long number() {
      return number;
    }

    @Override
    public boolean has(String column) {
      return !matches(column).isEmpty();
    }

    @Override
    public String text(String column) {
      return cell(column).text;
    }

    @Override
    public List<String> texts() {
      return cells.values().stream().map(Cell::text).toList();
    }

    @Override
    public List<String> columns() {
      return List.copyOf(cells.keySet());
    }

    @Override
    public @Nullable String typed(String column, Numerals numerals) {
      return cell(column).isTyped(numerals) ? cell(column).json : null;
    }

    @Override
    public String json(Numerals numerals) {
      SortedMap<String, String> members = new TreeMap<>();
      cells.forEach((name, cell) ->
          members.put(name, cell.isTyped(numerals) ? cell.json : numerals.json(name, cell.text)));
      return CanonicalJson.object(members);
    }

    @Override
    public String json() {
      whole = whole == null ? json(new Numerals(null)) : whole;
      return whole;
    }

    private Cell cell(String column) {
      List<String> names = matches(column);
      if (names.size() != 1) {
        throw new MalformedException(
            "it has no property \"" + column + "\", only " + String.join(", ", cells.keySet()));
      }
      Cell cell = Objects.requireNonNull(cells.get(names.getFirst()));
      if (isProperty.computeIfAbsent(column, _ -> cell.isProperty) != cell.isProperty) {
        throw new MalformedException(
            "only some features have the property \"" + column + "\"; give it to all of them");
      }
      return cell;
    }

    private List<String> matches(String column) {
      return cells.containsKey(column)
          ? List.of(column)
          : cells.keySet().stream().filter(column::equalsIgnoreCase).toList();
    }
  }
}
