package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the records of one unit that lose their request id to a different record. */
final class FirstUses {
  private record FirstUse(long digest, List<Integer> branches) {}

  private final Map<String, List<FirstUse>> byRequestId = new HashMap<>();

  /**
   * Takes standing records in id order. A record is compared with its id's first use on its own
   * branch or, if it is that, with the lower first uses on other branches.
   */
  boolean clashes(String requestId, long digest, List<Integer> branches) {
    List<FirstUse> firsts = byRequestId.computeIfAbsent(requestId, _ -> new ArrayList<>(1));
    for (FirstUse first : firsts) {
      if (first.branches().contains(branches.getFirst())) {
        return first.digest() != digest;
      }
    }
    firsts.add(new FirstUse(digest, branches));
    return firsts.stream().anyMatch(first -> first.digest() != digest);
  }
}
