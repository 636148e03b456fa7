package muster.proof.merge;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.field.Circle;
import muster.proof.field.FieldName;
import org.jspecify.annotations.Nullable;

/**
 * Conditions that one report must meet together.
 *
 * @param afterMillis the first time that will do
 * @param beforeMillis the first time that is too late
 * @param contested whether only contested keys will do, which no single report can tell
 */
public record Filter(
    List<Comparison> where,
    @Nullable Long afterMillis,
    @Nullable Long beforeMillis,
    @Nullable Circle near,
    boolean contested) {
  public static final Filter NONE = new Filter(List.of(), null, null, null);

  /** What {@link #lacked} gives for a report that fails a condition. */
  public static final int FAILS = -1;

  private static final int MAX_COMPARISONS = 16;

  public Filter {
    where = List.copyOf(where);
    MalformedException.require(
        where.size() <= MAX_COMPARISONS,
        "a question has at most " + MAX_COMPARISONS + " comparisons");
    where.forEach(Comparison::requireFitForAQuestion);
  }

  public Filter(
      List<Comparison> where,
      @Nullable Long afterMillis,
      @Nullable Long beforeMillis,
      @Nullable Circle near) {
    this(where, afterMillis, beforeMillis, near, false);
  }

  public Filter onlyContested() {
    return new Filter(where, afterMillis, beforeMillis, near, true);
  }

  public Filter and(String field, Comparison.Operator operator, String expected) {
    List<Comparison> all = new ArrayList<>(where);
    all.add(new Comparison(field, operator, expected));
    return new Filter(all, afterMillis, beforeMillis, near, contested);
  }

  public Filter between(@Nullable Long fromMillis, @Nullable Long toMillis) {
    return new Filter(where, fromMillis, toMillis, near, contested);
  }

  public Filter within(Circle circle) {
    return new Filter(where, afterMillis, beforeMillis, circle, contested);
  }

  /** What each condition reads: the field of each comparison, and then the place. */
  public List<String> fields() {
    return Stream.concat(
            where.stream().map(Comparison::field),
            Stream.ofNullable(near).map(_ -> FieldName.PLACE))
        .toList();
  }

  public boolean hasTime(long timeMillis) {
    return (afterMillis == null || timeMillis >= afterMillis)
        && (beforeMillis == null || timeMillis < beforeMillis);
  }

  public boolean matches(RowReport report, QueryVersion version) {
    return lacked(report, version) == 0;
  }

  /** {@link #FAILS}, or else a bit for each of {@link #fields} by which it cannot be judged. */
  public int lacked(RowReport report, QueryVersion version) {
    int lacked = hasTime(report.timeMillis()) ? 0 : FAILS;
    for (int i = 0; i < where.size() && lacked != FAILS; i++) {
      lacked |=
          bits(where.get(i).matcher(Comparison.RULES).match(report.field(where.get(i).field())), i);
    }
    if (near != null && lacked != FAILS) {
      JsonNode geometry = report.geometry();
      lacked |=
          bits(
              geometry == null
                  ? Match.LACKING
                  : Match.of(
                      near.touches(
                          geometry,
                          version == QueryVersion.V1
                              ? Circle.Edges.GREAT_CIRCLES
                              : Circle.Edges.STRAIGHT)),
              where.size());
    }
    return lacked;
  }

  /** One condition's share of {@link #lacked}. */
  public static int bits(Match match, int condition) {
    return switch (match) {
      case YES -> 0;
      case LACKING -> 1 << condition;
      case NO -> FAILS;
    };
  }

  void write(Encoder out) {
    out.list(where, Comparison::write)
        .optional(afterMillis, (millis, to) -> to.i64(millis))
        .optional(beforeMillis, (millis, to) -> to.i64(millis))
        .optional(near, Circle::write)
        .bool(contested);
  }

  static Filter read(Decoder in) {
    return new Filter(
        in.list(MAX_COMPARISONS, Comparison::read),
        in.optional(Decoder::i64),
        in.optional(Decoder::i64),
        in.optional(Circle::read),
        in.bool());
  }
}
