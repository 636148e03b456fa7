package muster.hub.index.scope;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.IndexedLog;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.merge.Revocation;
import muster.proof.roster.Grants;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The scopes of recent frontiers. Each is made once, however many readers wait for the index to
 * reach it, and only entries that the last one lacked are looked up. Thread-safe.
 */
public final class Scopes {
  private static final int MAX_SCOPES = 16;

  private record Name(Hash stateRoot, Entry roster) {}

  /**
   * A frontier that is wholly indexed.
   *
   * @param segments by place, the only segment of a log that is not revoked, or {@link
   *     BranchSegment#NONE}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Matched(List<Entry> entries, int[] segments, Scope scope) {}

  private final Map<Long, IndexedLog> logs;
  private final BoundedCache<Name, Matching> recent = new BoundedCache<>(MAX_SCOPES);
  private final QuotaEnds quotas = new QuotaEnds();
  private volatile @Nullable Matched last;

  public Scopes(Map<Long, IndexedLog> logs) {
    this.logs = logs;
  }

  /** Returns null unless every record at or below the frontier is indexed, checked by hash. */
  public @Nullable Scope of(Frontier frontier, Roster roster) {
    List<Entry> entries = frontier.entries();
    return recent
        .get(new Name(frontier.root(), roster.entry()), () -> new Matching(roster, entries.size()))
        .resume(entries);
  }

  /** A scope, as far as the index has reached its entries. */
  private final class Matching {
    private final Scope scope;
    private final int[] segments;
    private int next;

    Matching(Roster roster, int entryCount) {
      scope = new Scope(roster, logs.size());
      segments = new int[entryCount];
      Arrays.fill(segments, BranchSegment.NONE);
    }

    synchronized @Nullable Scope resume(List<Entry> entries) {
      if (next == segments.length) {
        return scope;
      }
      Entry roster = scope.roster().entry();
      Matched known = last;
      if (known != null
          && !(known.scope.roster().entry().equals(roster)
              && known.segments.length == segments.length)) {
        known = null;
      }
      while (next < segments.length) {
        Entry entry = entries.get(next);
        int past = next + 1;
        while (past < segments.length && entries.get(past).unit() == entry.unit()) {
          past++;
        }
        if (past == next + 1
            && known != null
            && known.segments[next] != BranchSegment.NONE
            && known.entries.get(next).equals(entry)) {
          takeWhole(entry, known.segments[next]);
          GrantScope same = known.scope.grantsOf(entry.unit());
          if (same != null) {
            scope.limit(entry.unit(), same);
          }
        } else if (entry.unit() != UnitId.ROSTER
            && entries.get(past - 1).size() > 0
            && !lookUp(entries.subList(next, past))) {
          return null;
        }
        next = past;
      }
      last = new Matched(entries, segments, scope);
      return scope;
    }

    /** Returns false, with nothing changed, unless all of a unit's entries are indexed. */
    private boolean lookUp(List<Entry> branches) {
      Entry first = branches.getFirst();
      IndexedLog log = logs.get(first.unit());
      if (log == null) {
        return false;
      }
      Grants grants = scope.roster().grants(first.unit());
      if (grants != null) {
        if (branches.stream().anyMatch(entry -> log.segmentWith(entry) == null)) {
          return false;
        }
        scope.limit(first.unit(), GrantScope.of(grants, log, branches, quotas));
      }
      Revocation revocation = Revocation.of(scope.roster(), first.unit());
      if (revocation != null || branches.size() > 1 || log.segments().size() != 1) {
        return scope.add(log, branches, revocation);
      }
      BranchSegment only = log.segmentWith(first);
      if (only != null) {
        takeWhole(first, only.id());
      }
      return only != null;
    }

    private void takeWhole(Entry entry, int segment) {
      segments[next] = segment;
      scope.addStanding(entry, segment);
    }
  }
}
