package muster.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.cli.admin.KeysToErase.Named;

/** The keys of a history whose records supersede each other's. */
final class CorrectedKeys {
  private record Correction(Named key, String supersededId) {}

  private final Map<String, Named> supersededById = new HashMap<>();
  private final List<Correction> corrections = new ArrayList<>();

  void note(JsonNode record) {
    Named key = new Named(record.path("kind").asText(), record.path("key").asText());
    record.path("supersedes").forEach(id -> corrections.add(new Correction(key, id.asText())));
    if (record.path("superseded").asBoolean()) {
      supersededById.put(record.path("record_id").asText(), key);
      supersededById.put(record.path("copy_of").asText(), key);
    }
  }

  /** The other keys that any chain of corrections leads to, in either direction. */
  List<Named> tiedTo(List<Named> keys) {
    Map<Named, List<Named>> ties = new HashMap<>();
    for (Correction each : corrections) {
      Named earlier = supersededById.get(each.supersededId);
      if (earlier != null) {
        ties.computeIfAbsent(earlier, _ -> new ArrayList<>()).add(each.key);
        ties.computeIfAbsent(each.key, _ -> new ArrayList<>()).add(earlier);
      }
    }
    Set<Named> reached = new LinkedHashSet<>(keys);
    for (Deque<Named> next = new ArrayDeque<>(keys); !next.isEmpty(); ) {
      for (Named other : ties.getOrDefault(next.pop(), List.of())) {
        if (reached.add(other)) {
          next.add(other);
        }
      }
    }
    keys.forEach(reached::remove);
    return List.copyOf(reached);
  }
}
