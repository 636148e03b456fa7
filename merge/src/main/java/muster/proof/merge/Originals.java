package muster.proof.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Tests a record together with the reports that it {@linkplain Restatement says again}. A unit
 * chooses the length of its chain, so each original is looked at only once.
 */
public final class Originals {
  /** Whether one record passes the test by itself, and its original if it has one. */
  public record Link(boolean passes, @Nullable RecordId original) {}

  private final Function<RecordId, Link> linkOf;
  private final Map<RecordId, Boolean> known = new HashMap<>();

  public Originals(Function<RecordId, Link> linkOf) {
    this.linkOf = linkOf;
  }

  /** A chain has no cycle, since an id holds a hash of its record's request id. */
  public boolean anyPasses(RecordId id) {
    Link link = linkOf.apply(id);
    List<RecordId> followed = new ArrayList<>();
    while (!link.passes && link.original != null) {
      Boolean passes = known.get(link.original);
      followed.add(link.original);
      link = passes == null ? linkOf.apply(link.original) : new Link(passes, null);
    }
    for (RecordId original : followed) {
      known.put(original, link.passes);
    }
    return link.passes;
  }
}
