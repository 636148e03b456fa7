package muster.hub.attach;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Erasures;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.share.Attached;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * Draws attachments from the records that name them, whether or not any hub has a share. No index
 * lists those records, so it reads blocks of the logs in a random order, each at most once.
 */
final class AttachmentDraw {
  private static final int BLOCK_RECORDS = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A prime above any number of blocks, so that steps of this size meet each of them once. */
  private static final long STRIDE = Integer.MAX_VALUE;

  private final Holdings held;
  private final Erasures orders;
  private final NavigableMap<Long, Branch> byFirstBlock = new TreeMap<>();
  private final List<Attached> found = new ArrayList<>();
  private long blocks;
  private long readBytes;

  /** From the log of one unit, or of all. */
  AttachmentDraw(Holdings held, @Nullable Long unit) {
    this.held = held;
    this.orders = Erasures.onAny(held.rosterBranches());
    List<List<Branch>> ofUnits = held.logs().subList(1, held.count());
    for (List<Branch> log : unit == null ? ofUnits : List.of(held.branches(unit))) {
      for (Branch branch : log) {
        byFirstBlock.put(blocks, branch);
        blocks += Math.ceilDiv(branch.size() - branch.forkAt(), BLOCK_RECORDS);
      }
    }
  }

  /** Up to so many that have bytes and are not erased, from about so many bytes of records. */
  List<Attached> draw(int count, long maxBytes, RandomGenerator random) {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    long first = random.nextLong(STRIDE);
    int fruitful = 0;
    for (long step = 0;
        step < blocks && fruitful < count && readBytes < maxBytes && System.nanoTime() < endNanos;
        step++) {
      int before = found.size();
      read((first + step * STRIDE) % blocks);
      fruitful += found.size() > before ? 1 : 0;
    }
    Collections.shuffle(found, random);
    return found.stream().limit(count).toList();
  }

  private void read(long block) {
    Map.Entry<Long, Branch> place = Objects.requireNonNull(byFirstBlock.floorEntry(block));
    Branch branch = place.getValue();
    long position = branch.forkAt() + (block - place.getKey()) * BLOCK_RECORDS;
    long end = Math.min(position + BLOCK_RECORDS, countedSize(branch));
    try {
      while (position < end) {
        for (FieldRecord record : branch.read(position, end, FieldRecord.MAX_BYTES)) {
          readBytes += record.sizeWithKey();
          Attached.allOf(branch.unit(), position++, record).stream()
              .filter(each -> each.file().size() > 0 && !each.isErasedBy(orders))
              .forEach(found::add);
        }
      }
    } catch (DamagedException _) {
      // The store mends it, and the sample of stripes speaks for the records.
    }
  }

  /** Nobody waits for the files of what a revoked unit wrote past its cut-off. */
  private long countedSize(Branch branch) {
    Entry cutOff = held.cutOff(branch.unit());
    return cutOff == null ? branch.size() : Math.min(branch.size(), cutOff.size());
  }
}
