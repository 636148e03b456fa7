package muster.client.sheet;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The rows that a line's number or a blank key leaves out. A command is often run again on a file
 * that has changed, so a row that the last import did not leave out is listed.
 */
final class OmittedRows {
  private static final int MOST_TOLD_APART = 500;

  /** How many there are, by a hash of what they would have added. */
  final Map<Integer, Integer> counts = new TreeMap<>();

  private final Map<Integer, String> places = new HashMap<>();

  void add(int hash, String place) {
    int sort = counts.size() < MOST_TOLD_APART || counts.containsKey(hash) ? hash : 0;
    counts.merge(sort, 1, Integer::sum);
    places.put(sort, place);
  }

  void listNew(KnownImport before, ChangeList changes) {
    Description.Reading reading = before.about().reading();
    counts.forEach((hash, count) -> {
      if (reading == null || reading.omitted().getOrDefault(hash, 0) < count) {
        changes.add(
            "It leaves out %s, and import %s left out no such row."
                .formatted(places.get(hash), before.id()),
            "Check the lines of --totals-at, and fill in the keys of rows that should count.");
      }
    });
  }
}
