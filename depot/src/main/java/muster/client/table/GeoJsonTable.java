package muster.client.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
    parser = CanonicalJson.PARSERS.createParser(new TextFile(file, encoding, ""));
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
    } catch (JsonProcessingException e) {
      throw atLine(CanonicalJson.notJson(e));
    } catch (MalformedException e) {
      throw atLine(e);
    }
  }

  @Override
  public String rowNoun() {
    return "feature";
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private MalformedException atLine(MalformedException problem) {
    return new MalformedException(
        "line " + parser.currentLocation().getLineNr() + ": " + problem.getMessage());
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
    Feature own = new Feature(featuresRead);
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (name.equals("properties") && token == JsonToken.START_OBJECT) {
        for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
          parser.nextToken();
          feature.read(Table.tidy(key), parser);
        }
      } else if (name.equals("geometry") || name.equals("id")) {
        own.read(name, parser);
      } else {
        parser.skipChildren();
      }
    }
    // A property keeps its name, and the feature's own member of that name gets a prefix.
    own.members.forEach((name, json) -> {
      String free = feature.members.containsKey(name) ? "feature." + name : name;
      feature.put(free, json, Objects.requireNonNull(own.textByName.get(name)));
      feature.ownMembers.add(free);
    });
    return feature;
  }

  private final class Feature implements Row {
    private final long number;
    private final SortedMap<String, String> members = new TreeMap<>();
    private final Map<String, String> textByName = new HashMap<>();
    private final Set<String> ownMembers = new HashSet<>();

    private @Nullable String whole;

    Feature(long number) {
      this.number = number;
    }

    @Override
    public long number() {
      return number;
    }

    void read(String name, JsonParser parser) throws IOException {
      String json = CanonicalJson.read(parser);
      if (parser.hasToken(JsonToken.VALUE_STRING)) {
        String text = Table.tidy(parser.getText());
        put(name, CanonicalJson.string(text), text);
      } else {
        put(name, json, json.equals("null") ? "" : json);
      }
    }

    void put(String name, String json, String text) {
      if (members.put(name, json) != null) {
        throw new MalformedException("the property \"" + name + "\" appears twice");
      }
      textByName.put(name, text);
    }

    @Override
    public boolean has(String column) {
      return !matches(column).isEmpty();
    }

    @Override
    public String text(String column) {
      return cell(textByName, column);
    }

    @Override
    public Collection<String> texts() {
      return textByName.values();
    }

    @Override
    public Collection<String> columns() {
      return textByName.keySet();
    }

    /** A property has its own type, so only {@code --thousands} makes a string a number. */
    @Override
    public String json(String column, Numerals numerals) {
      return typed(nameOf(column), numerals);
    }

    private String typed(String name, Numerals numerals) {
      String json = Objects.requireNonNull(members.get(name));
      String number =
          numerals.thousands() != null && json.startsWith("\"")
              ? numerals.json(name, Objects.requireNonNull(textByName.get(name)))
              : json;
      return number.startsWith("\"") ? json : number;
    }

    /** The point in a JSON number is never a mark between thousands. */
    @Override
    public String whole(String column, Numerals numerals) {
      String json = cell(members, column);
      if (json.startsWith("\"")) {
        return numerals.whole(column, text(column));
      }
      MalformedException.require(
          !json.contains("."), column + " is " + json + ", not a whole number; use a smaller unit");
      return new Numerals(null).whole(column, json);
    }

    @Override
    public String json(Numerals numerals) {
      SortedMap<String, String> typed = new TreeMap<>(members);
      typed.replaceAll((name, _) -> typed(name, numerals));
      return CanonicalJson.object(typed);
    }

    @Override
    public String json() {
      whole = whole == null ? CanonicalJson.object(members) : whole;
      return whole;
    }

    private String cell(Map<String, String> cells, String column) {
      return Objects.requireNonNull(cells.get(nameOf(column)));
    }

    private String nameOf(String column) {
      List<String> names = matches(column);
      if (names.size() != 1) {
        throw new MalformedException(
            "it has no property \"" + column + "\", only " + String.join(", ", members.keySet()));
      }
      boolean property = !ownMembers.contains(names.getFirst());
      if (isProperty.computeIfAbsent(column, _ -> property) != property) {
        throw new MalformedException(
            "only some features have the property \"" + column + "\"; give it to all of them");
      }
      return names.getFirst();
    }

    private List<String> matches(String column) {
      return members.containsKey(column)
          ? List.of(column)
          : members.keySet().stream().filter(column::equalsIgnoreCase).toList();
    }
  }
}
