package muster.hub.index.scope;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Span;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Grants;
import muster.proof.roster.QuotaCharge;

/**
 * Finds where logs pass their quotas. It reads only a log that has passed its own, once, as far as
 * the quota. Thread-safe.
 */
final class QuotaEnds {
  private static final int READ_BYTES = 1 << 20;

  private record Limit(int segment, long quotaBytes) {}

  private final Map<Limit, Grants.Used> counted = new ConcurrentHashMap<>();

  /**
   * The first position on a span's branch that does not fit. If they all do, it may be any later
   * one.
   */
  long of(IndexedLog log, Span span, long quotaBytes) {
    if (log.segments().stream().mapToLong(BranchSegment::bytes).sum() <= quotaBytes) {
      return Long.MAX_VALUE;
    }
    Limit limit = new Limit(span.segment(), quotaBytes);
    Grants.Used used = counted.getOrDefault(limit, Grants.Used.NOTHING);
    Iterator<FieldRecord> next = Collections.emptyIterator();
    while (used.bytes() <= quotaBytes && used.records() < span.end()) {
      if (!next.hasNext()) {
        next = log.carrier(span.segment()).read(used.records(), span.end(), READ_BYTES).iterator();
      }
      FieldRecord record = next.next();
      used = used.plus(QuotaCharge.of(log.unit(), record));
    }
    counted.put(limit, used);
    return used.bytes() <= quotaBytes ? Long.MAX_VALUE : used.records() - 1;
  }
}
