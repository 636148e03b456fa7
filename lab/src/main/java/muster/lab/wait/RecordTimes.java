package muster.lab.wait;

import java.util.stream.IntStream;
import muster.lab.history.Stage;
import muster.lab.history.Stretch;
import muster.lab.history.WrittenLogs;
import muster.lab.load.Workload;
import muster.lab.scenario.StartDisk;
import muster.lab.scenario.Timeline;

/** The records that one unit made in a run, in the order in which they were due. */
@SuppressWarnings("ArrayRecordComponent") // There are millions of records; never compared.
public record RecordTimes(
    int[] dueMillis, int[] payloadBytes, int[] acceptedMillis, int[] savedMillis) {

  /** Leaves out the records that the unit itself lost, in a power cut or by going back. */
  public static RecordTimes of(int unit, Workload workload, Timeline timeline, WrittenLogs logs) {
    long restoredMillis =
        timeline.steps().stream()
            .filter(step -> step.after().unit(unit).starts() > step.before().unit(unit).starts())
            .filter(step -> !step.after().unit(unit).startDisk().equals(StartDisk.KEPT))
            .mapToLong(Timeline.Step::atMillis)
            .reduce(0, Math::max);
    IntStream.Builder due = IntStream.builder();
    IntStream.Builder bytes = IntStream.builder();
    IntStream.Builder accepted = IntStream.builder();
    IntStream.Builder saved = IntStream.builder();
    for (int serial = workload.firstSerial(unit); serial < workload.planned(unit); serial++) {
      Stretch stretch = logs.stretchOf(unit, serial);
      if (stretch == null) {
        continue;
      }
      int position = stretch.positionOf(serial);
      int dueAt = (int) workload.dueMillis(unit, serial);
      int savedAt = stretch.reachedMillis(Stage.SAVED, position);
      if (savedAt != Stretch.NEVER || dueAt >= restoredMillis) {
        due.add(dueAt);
        bytes.add(workload.payloadBytes(unit, serial));
        accepted.add(Math.min(savedAt, stretch.reachedMillis(Stage.ACCEPTED, position)));
        saved.add(savedAt);
      }
    }
    return new RecordTimes(
        due.build().toArray(),
        bytes.build().toArray(),
        accepted.build().toArray(),
        saved.build().toArray());
  }

  int count() {
    return dueMillis.length;
  }

  double wireBytes(int record) {
    return HubCapacity.wireBytes(payloadBytes[record]);
  }
}
