package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import muster.client.read.ApiJson;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a value is. Units write values freely, and one bad geometry can make a map refuse the
 * whole file, so each is checked.
 *
 * @param latitudes the fields that may hold a latitude, in any case
 * @param geometryFirst whether a value's own geometry comes before those fields
 */
record GeometryFinder(List<String> latitudes, List<String> longitudes, boolean geometryFirst) {
  static final GeometryFinder USUAL =
      new GeometryFinder(
          List.of("lat", "latitude"), List.of("lon", "lng", "long", "longitude"), true);

  /** How many arrays lie around each position. */
  private static final Map<String, Integer> DEPTHS =
      Map.of(
          "Point",
          0,
          "MultiPoint",
          1,
          "LineString",
          1,
          "MultiLineString",
          2,
          "Polygon",
          2,
          "MultiPolygon",
          3);

  /** An import keeps a file's numbers as text. */
  private static final Pattern DEGREES = Pattern.compile("[+-]?[0-9]{1,3}(\\.[0-9]{1,30})?");

  static GeometryFinder ofFields(String latitude, String longitude) {
    return new GeometryFinder(List.of(latitude), List.of(longitude), false);
  }

  @Nullable JsonNode in(JsonNode value) {
    if (geometryFirst) {
      for (JsonNode candidate : List.of(value.path("geometry"), value)) {
        if (isGeometry(candidate)) {
          return candidate;
        }
      }
    }
    ObjectNode point = ApiJson.MAPPER.createObjectNode().put("type", "Point");
    point.putArray("coordinates").add(degrees(value, longitudes)).add(degrees(value, latitudes));
    return isGeometry(point) ? point : null;
  }

  private static @Nullable BigDecimal degrees(JsonNode value, List<String> names) {
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      if (names.stream().anyMatch(field.getKey()::equalsIgnoreCase)) {
        if (field.getValue().isNumber()) {
          return field.getValue().decimalValue();
        }
        String text = field.getValue().asText().strip();
        return DEGREES.matcher(text).matches() ? new BigDecimal(text) : null;
      }
    }
    return null;
  }

  private static boolean isGeometry(JsonNode node) {
    String type = node.path("type").asText();
    if (type.equals("GeometryCollection")) {
      JsonNode parts = node.path("geometries");
      return parts.isArray() && parts.valueStream().allMatch(GeometryFinder::isGeometry);
    }
    Integer depth = DEPTHS.get(type);
    return depth != null && holdsPositions(node.path("coordinates"), depth);
  }

  private static boolean holdsPositions(JsonNode node, int depth) {
    if (depth > 0) {
      return node.isArray()
          && !node.isEmpty()
          && node.valueStream().allMatch(inner -> holdsPositions(inner, depth - 1));
    }
    return node.isArray()
        && node.size() >= 2
        && node.valueStream().allMatch(JsonNode::isNumber)
        && Math.abs(node.get(0).doubleValue()) <= 180
        && Math.abs(node.get(1).doubleValue()) <= 90;
  }
}
