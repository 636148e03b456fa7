package muster.hub.store;

import java.io.IOException;
import muster.io.disk.Attempts;
import muster.io.disk.SlotWiper;
import muster.proof.crypto.Hash;
import muster.proof.roster.Erasures;
import muster.proof.roster.SlotsToWipe;
import muster.protocol.replica.DamagedException;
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
  private final Reserve reserve;
  private final SlotWiper wiper;
  private final Attempts pass = new Attempts();
  private volatile Task wanted = new Task(Erasures.NONE, 0);
  private volatile Task done = wanted;
  private @Nullable Task running;
  private Task tried = wanted;
  private long address;
  private boolean awaitsRepair;

  KeyWipe(Parts parts, Durable durable, Reserve reserve) {
    this.parts = parts;
    this.durable = durable;
    this.reserve = reserve;
    this.wiper = new SlotWiper(parts.disk, parts.badSectors::write);
  }

  void want(Erasures orders, long mark) {
    wanted = new Task(orders, mark);
  }

  Erasures done() {
    return done.orders;
  }

  /**
   * Says whether to take the next step at once. If any segment failed, a pass throws at its end,
   * and is made again.
   */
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
    if (running == null) {
      pass.run(wiper::finish);
    }
    tried = task;
    running = task;
    long end = Math.min(synced.address(), parts.segments.nextStart(address, synced.address()));
    pass.run(() -> {
      try {
        if (parts.segments.bytesWithin(address, end) > 0) {
          wipeSegment(task.orders, address, end);
        }
      } catch (DamagedException unreadable) {
        throw new IOException(unreadable.getMessage(), unreadable);
      }
    });
    if (end < synced.address()) {
      address = end;
      return true;
    }
    running = null;
    address = 0;
    try {
      pass.close();
    } catch (IOException failure) {
      awaitsRepair = false;
      throw failure;
    }
    done = awaitsRepair ? done : task;
    return !awaitsRepair;
  }

  /** A cut takes a byte of room, which on a full disk the reserve gives. */
  private void cutOverlap(long start) throws IOException {
    try {
      parts.segments.cutOverlap(start);
    } catch (IOException failure) {
      if (!reserve.release(1)) {
        throw failure;
      }
      parts.segments.cutOverlap(start);
    }
  }

  private void wipeSegment(Erasures orders, long start, long end) throws IOException {
    String name = SegmentFiles.nameOf(start);
    KeySummary known = KeySummary.load(parts.disk, name, parts.disk.stampOf(name));
    if (known != null && !known.mayHaveAnyOf(orders)) {
      return;
    }
    cutOverlap(start);
    KeySummary left = KeySummary.empty();
    SlotsToWipe slots = new SlotsToWipe(orders, left::add);
    KeyFinder finder = new KeyFinder(parts, slots);
    boolean sound = finder.search(start, end);
    awaitsRepair |= !sound;
    wiper.wipe(name, slots.offsetsFrom(start));
    Hash stamp = parts.disk.stampOf(name);
    // Good copies of damaged records, or a batch since, would bring keys that the summary lacks.
    if (sound
        && finder.hasReadAll()
        && parts.segments.bytesWithin(start, Long.MAX_VALUE) <= end - start) {
      left.save(parts.disk, name, stamp);
    }
  }
}
