package muster.proof.field;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * All that lies within some distance of a point, on a sphere of the Earth's mean radius.
 *
 * <p>It uses only the operations that IEEE 754 defines to the last bit, in a fixed order, so every
 * machine and language puts a place on the same side of the edge.
 */
public final class Circle {
  private static final double EARTH_METRES = 6_371_008.8;
  private static final double RADIANS_IN_A_DEGREE = Math.PI / 180;
  private static final int DEGREE_DIGITS = 7;
  private static final long DEGREE = 10_000_000;
  private static final long MAX_METRES = 20_000_000;

  /** About 600 m. Half an edge of this length is within centimetres of its great circle. */
  private static final double SHORT_RADIANS = 1e-4;

  /** How an edge runs from one position to the next. */
  public enum Edges {
    GREAT_CIRCLES,
    /** On a flat map of longitude and latitude, as in GeoJSON, unless it crosses the date line. */
    STRAIGHT
  }

  /** A point on the unit sphere, or a product of such. */
  public record Vector(double x, double y, double z) {
    public static Vector at(double latitude, double longitude) {
      double width = sine((90 - latitude) * RADIANS_IN_A_DEGREE);
      return new Vector(
          width * sine((90 - Math.abs(longitude)) * RADIANS_IN_A_DEGREE),
          width * sine(longitude * RADIANS_IN_A_DEGREE),
          sine(latitude * RADIANS_IN_A_DEGREE));
    }

    private static Vector at(JsonNode position) {
      return at(position.get(1).doubleValue(), position.get(0).doubleValue());
    }

    private Vector minus(Vector other) {
      return new Vector(x - other.x, y - other.y, z - other.z);
    }

    private double dot(Vector other) {
      return x * other.x + y * other.y + z * other.z;
    }

    private Vector cross(Vector other) {
      return new Vector(
          y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
    }
  }

  /** In ten-millionths of a degree, as the longitude is. */
  private final long latitude;

  private final long longitude;
  private final long metres;
  private final Vector centre;
  private final double chord;

  private Circle(long latitude, long longitude, long metres) {
    MalformedException.require(
        -90 * DEGREE <= latitude && latitude <= 90 * DEGREE, "a latitude is from -90 to 90");
    MalformedException.require(
        -180 * DEGREE <= longitude && longitude <= 180 * DEGREE, "a longitude is from -180 to 180");
    MalformedException.require(
        0 < metres && metres <= MAX_METRES, "a distance is from 1 m to 20,000 km");
    this.latitude = latitude;
    this.longitude = longitude;
    this.metres = metres;
    centre = Vector.at(degrees(latitude), degrees(longitude));
    chord = 2 * sine((double) metres / EARTH_METRES / 2);
  }

  /** Reads {@code LAT,LON,KM}. The distance may end in {@code km} or {@code m}. */
  public static Circle parse(String text) {
    String number = " *([+-]?[0-9]{1,9}(?:\\.[0-9]{1,30})?) *";
    Matcher form = Pattern.compile(number + "," + number + "," + number + "(km|m)?").matcher(text);
    MalformedException.require(
        form.matches(), "'" + text + "' is not LAT,LON,KM, such as 27.6,83.2,25");
    return new Circle(
        scaled(form.group(1), DEGREE_DIGITS),
        scaled(form.group(2), DEGREE_DIGITS),
        scaled(form.group(3), "m".equals(form.group(4)) ? 0 : 3));
  }

  /** What {@link #parse} reads. */
  public String text() {
    return String.join(
        ",", plain(latitude, DEGREE_DIGITS), plain(longitude, DEGREE_DIGITS), plain(metres, 3));
  }

  public Vector centre() {
    return centre;
  }

  /** The straight distance from the centre to the edge, on the unit sphere. */
  public double chord() {
    return chord;
  }

  /** Whether it has any point of a geometry that {@link GeometryFinder} gave. */
  public boolean touches(JsonNode geometry, Edges edges) {
    JsonNode coordinates = geometry.path("coordinates");
    return switch (geometry.path("type").asText()) {
      case "Point" -> has(Vector.at(coordinates));
      case "MultiPoint" -> coordinates.valueStream().anyMatch(one -> has(Vector.at(one)));
      case "LineString" -> touchesLine(coordinates, edges);
      case "MultiLineString" ->
          coordinates.valueStream().anyMatch(line -> touchesLine(line, edges));
      case "Polygon" -> touchesPolygon(coordinates, edges);
      case "MultiPolygon" ->
          coordinates.valueStream().anyMatch(rings -> touchesPolygon(rings, edges));
      default -> geometry.path("geometries").valueStream().anyMatch(part -> touches(part, edges));
    };
  }

  public void write(Encoder out) {
    out.i64(latitude).i64(longitude).varint(metres);
  }

  public static Circle read(Decoder in) {
    return new Circle(in.i64(), in.i64(), in.varint());
  }

  private boolean has(Vector point) {
    return isWithin(point, chord);
  }

  private boolean isWithin(Vector point, double reach) {
    Vector gap = point.minus(centre);
    return gap.dot(gap) <= reach * reach;
  }

  private boolean touchesLine(JsonNode positions, Edges edges) {
    JsonNode last = null;
    for (JsonNode next : positions) {
      if (has(Vector.at(next)) || (last != null && touchesEdge(last, next, edges))) {
        return true;
      }
      last = next;
    }
    return false;
  }

  private boolean touchesEdge(JsonNode from, JsonNode to, Edges edges) {
    boolean overDateLine = Math.abs(to.get(0).doubleValue() - from.get(0).doubleValue()) > 180;
    return (edges == Edges.GREAT_CIRCLES || overDateLine)
        ? passesThrough(Vector.at(from), Vector.at(to))
        : touchesStraight(
            from.get(1).doubleValue(),
            from.get(0).doubleValue(),
            to.get(1).doubleValue(),
            to.get(0).doubleValue());
  }

  /** Halves an edge until each piece is out of reach, or short. */
  private boolean touchesStraight(double lat0, double lon0, double lat1, double lon1) {
    double lat = (lat0 + lat1) / 2;
    double lon = (lon0 + lon1) / 2;
    double half = (Math.abs(lat1 - lat0) + Math.abs(lon1 - lon0)) / 2 * RADIANS_IN_A_DEGREE;
    if (half < SHORT_RADIANS) {
      return passesThrough(Vector.at(lat0, lon0), Vector.at(lat1, lon1));
    }
    Vector middle = Vector.at(lat, lon);
    return isWithin(middle, chord + half)
        && (has(middle)
            || touchesStraight(lat0, lon0, lat, lon)
            || touchesStraight(lat, lon, lat1, lon1));
  }

  /** Whether the great circle of two points comes nearest between them, and near enough. */
  private boolean passesThrough(Vector from, Vector to) {
    Vector pole = from.cross(to.minus(from));
    double height = centre.dot(pole);
    double reach = sine(Math.min((double) metres / EARTH_METRES, Math.PI / 2));
    return centre.dot(pole.cross(from)) > 0
        && centre.dot(to.cross(pole)) > 0
        && height * height <= reach * reach * pole.dot(pole);
  }

  /** Its inside is that of a flat map, as in GeoJSON. */
  private boolean touchesPolygon(JsonNode rings, Edges edges) {
    double x = degrees(longitude);
    double y = degrees(latitude);
    boolean inside = false;
    for (JsonNode ring : rings) {
      for (int i = 1; i < ring.size(); i++) {
        double x0 = ring.get(i - 1).get(0).doubleValue();
        double y0 = ring.get(i - 1).get(1).doubleValue();
        double x1 = ring.get(i).get(0).doubleValue();
        double y1 = ring.get(i).get(1).doubleValue();
        inside ^= (y0 > y) != (y1 > y) && x < x0 + (y - y0) / (y1 - y0) * (x1 - x0);
      }
    }
    return inside || rings.valueStream().anyMatch(line -> touchesLine(line, edges));
  }

  /** By its Taylor series, for angles up to pi. Libraries differ in the last bit of theirs. */
  private static double sine(double radians) {
    double sum = 1;
    for (int n = 30; n > 0; n -= 2) {
      sum = 1 - radians * radians / (n * (n + 1)) * sum;
    }
    return radians * sum;
  }

  private static double degrees(long scaled) {
    return (double) scaled / DEGREE;
  }

  private static long scaled(String number, int digits) {
    return new BigDecimal(number)
        .setScale(digits, RoundingMode.HALF_EVEN)
        .unscaledValue()
        .longValueExact();
  }

  private static String plain(long scaled, int digits) {
    return BigDecimal.valueOf(scaled, digits).stripTrailingZeros().toPlainString();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Circle that && text().equals(that.text());
  }

  @Override
  public int hashCode() {
    return text().hashCode();
  }

  @Override
  public String toString() {
    return text();
  }
}
