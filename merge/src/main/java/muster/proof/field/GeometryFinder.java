package muster.proof.field;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a value is. Units write values freely, and one bad geometry can make a map refuse the
 * whole file, so each is checked.
 *
 * @param pairs the fields that may hold a place, in any case, the likeliest first
 * @param geometryFirst whether a value's own geometry comes before those fields
 */
public record GeometryFinder(List<FieldPair> pairs, boolean geometryFirst) {
  public record FieldPair(String latitude, String longitude) {}

  /** A field named {@code long} may well be a length. */
  public static final GeometryFinder USUAL =
      new GeometryFinder(
          List.of(
              new FieldPair("latitude", "longitude"),
              new FieldPair("lat", "lon"),
              new FieldPair("lat", "lng"),
              new FieldPair("lat", "longitude"),
              new FieldPair("latitude", "lon"),
              new FieldPair("latitude", "lng"),
              new FieldPair("lat", "long"),
              new FieldPair("latitude", "long")),
          true);

  /** An import keeps a file's numbers as text. */
  private static final Pattern DEGREES = Pattern.compile("[+-]?[0-9]{1,3}(\\.[0-9]{1,30})?");

  /** The usual fields, unless both of these are named. */
  public static GeometryFinder ofFields(@Nullable String latitude, @Nullable String longitude) {
    return latitude == null || longitude == null
        ? USUAL
        : new GeometryFinder(List.of(new FieldPair(latitude, longitude)), false);
  }

  public @Nullable JsonNode in(JsonNode value) {
    JsonNode own = ownGeometry(value);
    if (own != null) {
      return own;
    }
    List<JsonNode> points = points(value, 1);
    return points.isEmpty() || !isGeometry(points.getFirst()) ? null : points.getFirst();
  }

  /** Whether other fields than the chosen ones would put it somewhere else. */
  public boolean isAmbiguous(JsonNode value) {
    return ownGeometry(value) == null
        && points(value, Integer.MAX_VALUE).stream()
                .filter(GeometryFinder::isGeometry)
                .distinct()
                .count()
            > 1;
  }

  private @Nullable JsonNode ownGeometry(JsonNode value) {
    JsonNode own = isGeometry(value.path("geometry")) ? value.path("geometry") : value;
    return geometryFirst && isGeometry(own) ? own : null;
  }

  /** One for each of the first pairs of fields that the value has, whatever they hold. */
  private List<JsonNode> points(JsonNode value, int most) {
    List<JsonNode> points = new ArrayList<>(1);
    for (FieldPair pair : pairs) {
      for (JsonNode latitude : fields(value, pair.latitude())) {
        for (JsonNode longitude : fields(value, pair.longitude())) {
          points.add(point(latitude, longitude));
          if (points.size() == most) {
            return points;
          }
        }
      }
    }
    return points;
  }

  /** The one that is spelt just so comes first. */
  private static List<JsonNode> fields(JsonNode value, String name) {
    List<JsonNode> found = new ArrayList<>(0);
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      if (field.getKey().equalsIgnoreCase(name)) {
        found.add(field.getKey().equals(name) ? 0 : found.size(), field.getValue());
      }
    }
    return found;
  }

  private static JsonNode point(JsonNode latitude, JsonNode longitude) {
    ObjectNode point = JsonNodeFactory.instance.objectNode().put("type", "Point");
    point.putArray("coordinates").add(degrees(longitude)).add(degrees(latitude));
    return point;
  }

  private static @Nullable BigDecimal degrees(JsonNode field) {
    if (field.isNumber()) {
      return field.decimalValue();
    }
    String text = field.asText().strip();
    return DEGREES.matcher(text).matches() ? new BigDecimal(text) : null;
  }

  private static boolean isGeometry(JsonNode node) {
    JsonNode coordinates = node.path("coordinates");
    return switch (node.path("type").asText()) {
      case "Point" -> isPosition(coordinates);
      case "MultiPoint" -> isArrayOf(coordinates, 1, GeometryFinder::isPosition);
      case "LineString" -> isLine(coordinates);
      case "MultiLineString" -> isArrayOf(coordinates, 1, GeometryFinder::isLine);
      case "Polygon" -> isPolygon(coordinates);
      case "MultiPolygon" -> isArrayOf(coordinates, 1, GeometryFinder::isPolygon);
      case "GeometryCollection" ->
          isArrayOf(node.path("geometries"), 0, GeometryFinder::isGeometry);
      default -> false;
    };
  }

  private static boolean isPolygon(JsonNode rings) {
    return isArrayOf(
        rings, 1, ring -> isArrayOf(ring, 4, GeometryFinder::isPosition) && isClosed(ring));
  }

  private static boolean isClosed(JsonNode ring) {
    return numbers(ring.get(0)).equals(numbers(ring.get(ring.size() - 1)));
  }

  private static List<Double> numbers(JsonNode position) {
    return position.valueStream().map(JsonNode::doubleValue).toList();
  }

  private static boolean isLine(JsonNode positions) {
    return isArrayOf(positions, 2, GeometryFinder::isPosition);
  }

  private static boolean isPosition(JsonNode node) {
    return isArrayOf(node, 2, JsonNode::isNumber)
        && Math.abs(node.get(0).doubleValue()) <= 180
        && Math.abs(node.get(1).doubleValue()) <= 90;
  }

  private static boolean isArrayOf(JsonNode node, int leastSize, Predicate<JsonNode> item) {
    return node.isArray() && node.size() >= leastSize && node.valueStream().allMatch(item);
  }
}
