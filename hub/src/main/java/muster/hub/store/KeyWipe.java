package muster.hub.store;

import java.io.IOException;
import muster.io.disk.SlotWiper;
import muster.proof.crypto.Hash;
import muster.proof.roster.Erasures;
import muster.proof.roster.SlotsToWipe;
import org.jspecify.annotations.Nullable;

/**
 * Carries out orders to erase, a segment at a step. Nothing on the disk says that an order is done:
 * each start goes through all of them, so a disk from any backup ends up wiped.
 */
final class KeyWipe {
  /** No write after the mark has a key that the orders cover. */
  private record Task(Erasures orders, long mark) {}

  private final Parts parts;
  private final Durable durable;
  private volatile Task wanted = new Task(Erasures.NONE, 0);
  private volatile Task done = wanted;
  private @Nullable Task running;
  private Task tried = wanted;
  private long address;
  private boolean awaitsRepair;

  KeyWipe(Parts parts, Durable durable) {
    this.parts = parts;
    this.durable = durable;
  }

  void want(Erasures orders, long mark) {
    wanted = new Task(orders, mark);
  }

  Erasures done() {
    return done.orders;
  }

  /** Says whether to take the next step at once. One that throws is taken again. */
  synchronized boolean step() throws IOException {
    Durable.Point synced = durable.point();
    Task task = running == null ? wanted : running;
    if (task.equals(done) || synced.mark() < task.mark) {
      return false;
    }
    if (running == null && awaitsRepair) {
      if (task.equals(tried)
          && (!parts.damage.all().isEmpty() || parts.cache.restoredBytes() > 0)) {
        return false;
      }
      awaitsRepair = false;
    }
    tried = task;
    running = task;
    long end = Math.min(synced.address(), parts.segments.nextStart(address, synced.address()));
    if (parts.segments.bytesWithin(address, end) > 0) {
      wipeSegment(task.orders, address, end);
    }
    if (end == synced.address()) {

      done = awaitsRepair ? done : task;
      running = null;
    }
    address = running == null ? 0 : end;
    return running != null || !awaitsRepair;
  }

  private void wipeSegment(Erasures orders, long start, long end) throws IOException {
    String name = SegmentFiles.nameOf(start);
    KeySummary known = KeySummary.load(parts.disk, name, parts.disk.stampOf(name));
    if (known != null && !known.mayHaveAnyOf(orders)) {
      return;
    }
    SlotWiper.finish(parts.disk);
    parts.segments.cutOverlap(start);
    KeySummary left = KeySummary.empty();
    SlotsToWipe slots = new SlotsToWipe(orders, left::add);
    boolean sound = new KeyFinder(parts, slots).search(start, end);
    awaitsRepair |= !sound;
    SlotWiper.wipe(parts.disk, name, slots.offsetsFrom(start));
    Hash stamp = parts.disk.stampOf(name);
    // Good copies of damaged records, or a batch since, would bring keys that the summary lacks.
    if (sound && parts.segments.bytesWithin(start, Long.MAX_VALUE) <= end - start) {
      left.save(parts.disk, name, stamp);
    }
  }
}
