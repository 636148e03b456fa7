package muster.hub.index;

import java.util.List;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.Roster;

/** One unit writes three notes, and another's count of a supply covers the first two. */
public final class CoveredNotes {
  public static final RandomLogs LOGS = RandomLogs.withDetails(0);
  public static final Roster ROSTER = LOGS.upTo(0).roster();

  private CoveredNotes() {}

  /** What a hub holds that has so many of the notes, and perhaps the count. */
  public static Cut hub(int notes, boolean counted) {
    Details covers = Details.NONE.withCount(Count.covering(List.of(notes(2).entry())));
    FieldRecord count =
        FieldRecord.of(
            "supply", "water", Op.COUNT, 1, "", List.of(), new byte[] {'7'}, new byte[0], covers);
    return RandomLogs.cut(
        List.of(notes(notes), empty(1).plus(counted ? List.of(count) : List.of())), ROSTER);
  }

  private static Log notes(int size) {
    FieldRecord note =
        FieldRecord.of("note", "", Op.LOG, 0, "", List.of(), new byte[] {'0'}, new byte[0]);
    return empty(0).plus(List.of(note, note, note).subList(0, size));
  }

  private static Log empty(int unit) {
    return new Log(ROSTER.units().get(unit).id(), List.of(), List.of());
  }
}
