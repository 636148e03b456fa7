package muster.hub.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import muster.proof.log.Seal;
import muster.protocol.replica.Replica;

/**
 * One {@link Replica#findSeals}. A checkpoint has only each branch's last seal; batches have all.
 */
final class SealSearch {
  private final SegmentFiles segments;
  private final Contents live;
  private final Set<Long> units;
  private final Predicate<Seal> wanted;
  private final Map<Long, Seal> found = new HashMap<>();
  private boolean readable = true;

  SealSearch(SegmentFiles segments, Contents live, Set<Long> units, Predicate<Seal> wanted) {
    this.segments = segments;
    this.live = live;
    this.units = units;
    this.wanted = wanted;
  }

  Replica.FoundSeals before(long address) {
    for (long end = address; end > 0 && !isDone(); end = segments.startOf(end - 1)) {
      for (BatchHeader header : headers(segments.startOf(end - 1), end).reversed()) {
        if (!isDone()) {
          search(header);
        }
      }
    }
    return new Replica.FoundSeals(found, readable);
  }

  private boolean isDone() {
    return found.size() == units.size();
  }

  private List<BatchHeader> headers(long start, long end) {
    List<BatchHeader> headers = new ArrayList<>();
    for (long at = start; at < end; at = headers.getLast().end()) {
      BatchHeader header = segments.frameAt(at);
      if (header == null || header.end() > end) {
        readable = false;
        break;
      }
      headers.add(header);
    }
    return headers;
  }

  private void search(BatchHeader header) {
    List<Write> writes = Replay.table(segments, header);
    if (writes == null) {
      readable = false;
      return;
    }
    for (Write write : writes.reversed()) {
      if (write instanceof Write.Append append
          && units.contains(append.unit())
          && !found.containsKey(append.unit())) {
        consider(append);
      }
    }
  }

  private void consider(Write.Append append) {
    List<StoredBranch> log = live.log(append.unit());
    long size = append.start() + append.leaves().size();
    if (size <= log.getFirst().size()) {
      Seal seal = append.seal().unpack(append.unit(), size, log.getFirst().rootAt(size));
      if (LogBranches.reaches(log, seal) && wanted.test(seal)) {
        found.put(append.unit(), seal);
      }
    }
  }
}
