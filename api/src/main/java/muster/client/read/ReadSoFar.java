package muster.client.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.api.Words;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;

/**
 * How much of each unit's log a reader has been shown, at any hub. A fresh read has all that was
 * saved, but a hub also shows records that it alone holds, and the next hub may lack those.
 *
 * @param sizes by the ordinal of the unit
 */
record ReadSoFar(Map<Integer, Long> sizes) {
  static final ReadSoFar NONE = new ReadSoFar(Map.of());

  /** A unit whose hub has failed sends its unsaved records to another well within this time. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  ReadSoFar with(Frontier frontier) {
    Map<Integer, Long> more = new HashMap<>(sizes);
    for (Entry entry : frontier.entries()) {
      if (entry.size() > 0 && entry.unit() != UnitId.ROSTER) {
        more.merge(UnitId.ordinal(entry.unit()), entry.size(), Math::max);
      }
    }
    return new ReadSoFar(more);
  }

  ReadSoFar with(FeedCursor cursor) {
    Map<Integer, Long> more = new HashMap<>(sizes);
    for (int ordinal = 1; ordinal < cursor.logs().size(); ordinal++) {
      for (FeedCursor.Prefix passed : cursor.logs().get(ordinal)) {
        more.merge(ordinal, passed.size(), Math::max);
      }
    }
    return new ReadSoFar(more);
  }

  /** What a frontier lacks of them, other than past a cut-off. */
  List<Reading.Range> beyond(Frontier frontier, Supplier<Roster> itsRoster) {
    ReadSoFar held = NONE.with(frontier);
    Map<Integer, Long> ahead = new HashMap<>();
    sizes.forEach((ordinal, size) -> {
      if (size > held.sizeAt(ordinal)) {
        ahead.put(ordinal, size);
      }
    });
    if (ahead.isEmpty()) {
      return List.of();
    }
    List<Reading.Range> lacking = new ArrayList<>();
    for (UnitInfo unit : itsRoster.get().units()) {
      int ordinal = UnitId.ordinal(unit.id());
      long size = ahead.getOrDefault(ordinal, 0L);
      Entry cutOff = unit.cutOff();
      long counted = cutOff == null ? size : Math.min(size, cutOff.size());
      if (counted > held.sizeAt(ordinal)) {
        lacking.add(new Reading.Range(unit.name(), held.sizeAt(ordinal), counted));
      }
    }
    return lacking;
  }

  private long sizeAt(int ordinal) {
    return sizes.getOrDefault(ordinal, 0L);
  }

  /** They may never come, so after a while they are only named, as are any that no hub offers. */
  static Reading label(Reading reading, List<Reading.Range> lacking, Duration waited) {
    if (reading.complete() && waited.compareTo(PATIENCE) >= 0) {
      return reading.relabelled(
          reading.status(),
          reading.reasons(),
          Stream.concat(reading.gaps().unoffered().stream(), lacking.stream()).distinct().toList());
    }
    String why =
        "This hub lacks records that an earlier answer had: %s."
            .formatted(Words.some(lacking.stream().map(Reading.Range::text).toList()));
    return reading.relabelled(
        Reading.PROVISIONAL,
        Stream.concat(reading.reasons().stream(), Stream.of(why)).toList(),
        reading.gaps().unoffered());
  }
}
