package muster.hub.index.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import muster.proof.cache.BoundedCache;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * The outlines of the records that followers have lately passed. Whoever comes to a record first
 * reads it, and the others read it only if they want it. Thread-safe.
 */
public final class Outlines {
  private static final int MAX_BYTES = 20 << 20;
  private static final int BATCH_BYTES = 256 << 10;

  /** A record that supersedes more is read by every follower. */
  private static final int MAX_TARGETS = 16;

  /** Is told what a record bears on. */
  public interface Listener {
    /** Null stands for any kind, or for any key of the kind. */
    void bearsOn(@Nullable String kind, @Nullable String key);
  }

  private record Block(Log log, long number) {}

  private final Map<Long, List<Log>> logsByUnit = new ConcurrentHashMap<>();
  private final BoundedCache<Block, Outline> blocks =
      new BoundedCache<>(MAX_BYTES, Outline::heldBytes);

  /** Tells what the records {@code [from, to)} of a held branch bear on. */
  public void tell(Holdings held, Branch branch, long from, long to, Listener listener) {
    Log log = of(branch);
    for (long position = from; position < to; ) {
      Outline outline = log.at(branch, position, to, held, _ -> {});
      outline.tell(position, to, listener);
      position = outline.to;
    }
  }

  /** The outlines of a branch, which is known by its roots alone. */
  Log of(Branch branch) {
    List<Log> logs = logsByUnit.computeIfAbsent(branch.unit(), _ -> new ArrayList<>(1));
    synchronized (logs) {
      for (Log log : logs) {
        if (log.follows(branch)) {
          return log;
        }
      }
      if (logs.size() > 2 * Holdings.MAX_BRANCHES) {
        logs.removeFirst();
      }
      logs.add(new Log(branch));
      return logs.getLast();
    }
  }

  /** Null if the hub lacks it. */
  static @Nullable FieldRecord find(Holdings held, RecordId id) {
    int ordinal = held.ordinalOf(id.unit());
    Branch branch =
        ordinal > 0 && id.position() < held.sizeAt(ordinal)
            ? held.branchWith(new Entry(id.unit(), id.position() + 1, id.root()))
            : null;
    return branch == null ? null : branch.read(id.position(), id.position() + 1, 1).getFirst();
  }

  /** One branch as it grows. */
  final class Log {
    private Branch longest;

    private Log(Branch branch) {
      longest = branch;
    }

    private boolean follows(Branch branch) {
      if (branch.size() < longest.size()) {
        try {
          return longest.holds(branch.size(), branch.root());
        } catch (DamagedException _) {
          return false;
        }
      }
      boolean grown = branch.holds(longest.size(), longest.root());
      longest = grown ? branch : longest;
      return grown;
    }

    /**
     * An outline that has this position. It reads no record from {@code to} on.
     *
     * @param onRead is told of each record that had to be read
     */
    Outline at(Branch branch, long position, long to, Holdings held, Consumer<FieldRecord> onRead) {
      Block block = new Block(this, position / Outline.MAX_RECORDS);
      Outline known = blocks.get(block);
      if (known != null && known.from <= position && position < known.to) {
        return known;
      }
      Outline outline = known != null && known.from <= position ? known : Outline.emptyAt(position);
      long end = Math.min(to, (block.number + 1) * Outline.MAX_RECORDS);
      while (outline.to <= position) {
        outline = extended(outline, branch.read(outline.to, end, BATCH_BYTES), held, onRead);
      }
      blocks.put(block, outline);
      return outline;
    }
  }

  private static Outline extended(
      Outline start, List<FieldRecord> records, Holdings held, Consumer<FieldRecord> onRead) {
    Outline.Builder builder = new Outline.Builder(start);
    for (FieldRecord record : records) {
      onRead.accept(record);
      if (record.supersedes().size() > MAX_TARGETS) {
        builder.supersedes(null);
      } else {
        record.supersedes().forEach(id -> builder.supersedes(find(held, id)));
      }
      builder.add(record);
    }
    return builder.build();
  }
}
