package muster.lab.large;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.SplittableRandom;
import muster.lab.scenario.Skew;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Series;

/**
 * What a unit writes at a position. The shares and skews are those of {@code peak.json}, but with
 * 40 million keys for reports.
 *
 * @param rank the key's place in its kind, where 0 is the most written
 */
record Draw(int unit, long position, Op op, int rank, int value) {
  static final int SUPPLY_KEYS = 50_000;
  static final int ROAD_KEYS = 10_000;
  static final int REPORT_KEYS = 40_000_000;

  /** One position in so many has a row of the survey instead: a million casualties at full size. */
  static final int SURVEY_EVERY = 233;

  private static final Skew SUPPLIES = new Skew(SUPPLY_KEYS, 1.0);
  private static final Skew ROADS = new Skew(ROAD_KEYS, 1.1);
  static final long FIRST_MILLIS = 1_767_225_600_000L;

  static boolean isOfSurvey(long position) {
    return position % SURVEY_EVERY == SURVEY_EVERY - 1;
  }

  static Draw at(int unit, long position) {
    SplittableRandom dice = new SplittableRandom((long) unit << 40 | position);
    double share = dice.nextDouble();
    double point = dice.nextDouble();
    int value = dice.nextInt(-9, 100);
    if (share < 0.5) {
      return new Draw(unit, position, Op.ADD, SUPPLIES.itemAt(point), value);
    }
    return share < 0.8
        ? new Draw(unit, position, Op.LOG, (int) (REPORT_KEYS * point * point), value)
        : new Draw(unit, position, Op.SET, ROADS.itemAt(point), value);
  }

  /** Kinds have one letter, since at full size each byte of a record is 280 MB. */
  static Series series(Op op, int rank) {
    return new Series(op.text().substring(0, 1), Integer.toString(rank), op);
  }

  Series series() {
    return series(op, rank);
  }

  long timeMillis() {
    return FIRST_MILLIS + 1_000 * position + unit;
  }

  FieldRecord record(int payloadBytes, boolean zeros) {
    byte[] payload = new byte[payloadBytes];
    if (!zeros) {
      new SplittableRandom(timeMillis()).nextBytes(payload);
    }
    Series series = series();
    byte[] text = Integer.toString(value).getBytes(US_ASCII);
    return FieldRecord.of(
        series.kind(), series.key(), op, timeMillis(), "", List.of(), text, payload);
  }
}
