package muster.hub.index.column;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.DoubleSummaryStatistics;
import java.util.function.DoubleConsumer;
import muster.proof.field.Circle;
import muster.proof.merge.Match;
import org.jspecify.annotations.Nullable;

/**
 * For each row with a place, a ball that has all of it. That settles all but those near a circle's
 * edge.
 */
final class PlaceColumn {
  /** Far more than floats lose, and 6 m on the ground. */
  private static final double MARGIN = 1e-6;

  record Ball(Circle.Vector middle, double radius) {
    static Ball around(JsonNode geometry) {
      DoubleSummaryStatistics latitudes = new DoubleSummaryStatistics();
      DoubleSummaryStatistics longitudes = new DoubleSummaryStatistics();
      addPositions(geometry, latitudes, longitudes);
      double height = latitudes.getMax() - latitudes.getMin();
      double width = longitudes.getMax() - longitudes.getMin();
      double angle = Math.toRadians(height + width) / 2;
      // Arcs stay within a cap only if that is less than a hemisphere.
      return latitudes.getCount() == 0 || angle > 1
          ? new Ball(Circle.Vector.at(0, 0), Double.POSITIVE_INFINITY)
          : new Ball(
              Circle.Vector.at(latitudes.getMin() + height / 2, longitudes.getMin() + width / 2),
              angle + MARGIN);
    }
  }

  private final IntColumn x;
  private final IntColumn y;
  private final IntColumn z;
  private final IntColumn radii;

  PlaceColumn(ColumnSpace space) {
    x = new IntColumn(space);
    y = new IntColumn(space);
    z = new IntColumn(space);
    radii = new IntColumn(space);
  }

  void put(int row, Ball place) {
    set(x, row, place.middle.x());
    set(y, row, place.middle.y());
    set(z, row, place.middle.z());
    set(radii, row, place.radius);
  }

  boolean has(int row) {
    return radii.get(row) != 0;
  }

  /** Null if only the record can tell. */
  @Nullable Match isNear(int row, Circle circle) {
    double radius = get(radii, row);
    if (radius == 0) {
      return Match.LACKING;
    }
    double dx = get(x, row) - circle.centre().x();
    double dy = get(y, row) - circle.centre().y();
    double dz = get(z, row) - circle.centre().z();
    double beyond = Math.sqrt(dx * dx + dy * dy + dz * dz) - circle.chord();
    return Math.abs(beyond) <= radius ? null : Match.of(beyond < 0);
  }

  private static void addPositions(
      JsonNode node, DoubleConsumer latitudes, DoubleConsumer longitudes) {
    if (node.isObject()) {
      boolean several = node.path("type").asText().equals("GeometryCollection");
      addPositions(node.path(several ? "geometries" : "coordinates"), latitudes, longitudes);
    } else if (node.path(0).isNumber()) {
      longitudes.accept(node.path(0).doubleValue());
      latitudes.accept(node.path(1).doubleValue());
    } else {
      node.forEach(part -> addPositions(part, latitudes, longitudes));
    }
  }

  private static double get(IntColumn column, int row) {
    return Float.intBitsToFloat(column.get(row));
  }

  private static void set(IntColumn column, int row, double value) {
    column.set(row, Float.floatToIntBits((float) value));
  }

  void save(ColumnFile.Saving out) {
    x.save(out);
    y.save(out);
    z.save(out);
    radii.save(out);
  }

  void load(ColumnFile.Loading in) {
    x.load(in);
    y.load(in);
    z.load(in);
    radii.load(in);
  }
}
