package muster.lab.wait;

import java.util.List;
import muster.lab.history.Spans;

/**
 * What every check of waits reads.
 *
 * @param savable by unit, when it could reach a hub that could get its records saved
 * @param endMillis when units stopped; a wait that had not ended by then counts up to there
 */
record TimedRecords(
    List<RecordTimes> units, SteadyPeriods periods, List<Spans> savable, int endMillis) {

  int savedMillis(int unit, int record) {
    return Math.min(endMillis, units.get(unit).savedMillis()[record]);
  }
}
