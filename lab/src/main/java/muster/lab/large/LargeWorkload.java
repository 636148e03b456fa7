package muster.lab.large;

import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/**
 * The records of {@code large-store}: {@link Draw}s with a survey among them, all noted for
 * checking.
 */
record LargeWorkload(ExpectedAnswers truth, SurveyRows survey, int payloadBytes, boolean zeros)
    implements Writers.Author {
  static final long FULL_SIZE = 280_000_000;

  private static final int DAYS = 90;
  private static final int ROWS_FOR_A_ROAD = 6;

  @Override
  public FieldRecord at(int unit, long position) {
    if (Draw.isOfSurvey(position)) {
      int day = (int) ((double) (DAYS * position) / Writers.WEIGHTS.share(unit) / FULL_SIZE);
      boolean road = position / Draw.SURVEY_EVERY % ROWS_FOR_A_ROAD == 1;
      return (road ? survey.roads(day, DAYS) : survey.casualties(Op.LOG, day, DAYS))
          .at(unit, position);
    }
    Draw next = Draw.at(unit, position);
    truth.add(next);
    return next.record(payloadBytes, zeros);
  }

  /** Notes a record that an earlier run wrote. */
  void recall(int unit, long position) {
    if (Draw.isOfSurvey(position)) {
      at(unit, position);
    } else {
      truth.add(Draw.at(unit, position));
    }
  }
}
