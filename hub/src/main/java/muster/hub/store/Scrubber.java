package muster.hub.store;

import muster.protocol.replica.DamagedException;

/**
 * Reads the segments and the tree file from end to end, over and over, so that rot is found while
 * other hubs still have the records.
 */
final class Scrubber {
  private final Parts parts;
  private final Durable durable;
  private volatile long address;
  private volatile long badSpans;
  private volatile long passes;
  private long page;
  private long badSpansThisPass;
  private long sweptSegment;
  private CacheSweep segmentSweep;
  private CacheSweep pageSweep;

  Scrubber(Parts parts, Durable durable, long address) {
    this.parts = parts;
    this.durable = durable;
    this.address = address;
    this.page = pageInStepWith(address, durable.point().address());
    this.segmentSweep = parts.segments.sweepOf(sweptSegment);
    this.pageSweep = parts.pages.sweep();
  }

  long address() {
    return address;
  }

  /** How many parts of the segments failed their checksum in this pass or in the one before. */
  long badSpans() {
    return badSpans;
  }

  long passes() {
    return passes;
  }

  /** Checks about this much of the segments, and says whether that ended a pass. */
  synchronized boolean scrub(long maxBytes) {
    try {
      boolean ended = checkMore(maxBytes);
      parts.reader.recheck(parts.live);
      parts.health.clear(Health.Trouble.READ);
      return ended;
    } catch (DamagedException outage) {
      if (parts.pages.abandoned()) {
        throw outage;
      }
      parts.health.set(Health.Trouble.READ, outage.getMessage() + "; the hub keeps trying");
      return false;
    }
  }

  private synchronized boolean checkMore(long maxBytes) {
    long end = durable.point().address();
    for (long start = address; address < end && address - start < maxBytes; ) {
      address = checkBatch(end);
    }
    for (long last = pageInStepWith(address, end); page < last; page++) {
      pageSweep.cover(page * PageFile.PAGE_BYTES, (page + 1) * PageFile.PAGE_BYTES);
      if (!parts.pages.intact(page)) {
        parts.repair.recover(page);
      }
    }
    if (address < end) {
      return false;
    }
    address = 0;
    page = 0;
    segmentSweep = parts.segments.sweepOf(sweptSegment);
    pageSweep = parts.pages.sweep();
    badSpans = badSpansThisPass;
    badSpansThisPass = 0;
    passes = passes + 1;
    return true;
  }

  /** Returns where the next batch begins. */
  private long checkBatch(long end) {
    long fileEnd = Math.min(end, parts.segments.nextStart(address, end));
    sweepTo(address + BatchHeader.HEADER_BYTES);
    BatchHeader frame = parts.segments.frameAt(address);
    long next = frame == null ? fileEnd : Math.min(fileEnd, frame.end());
    sweepTo(next);
    byte[] batch = frame == null ? null : parts.segments.read(address, frame.batchBytes());
    if (frame == null || batch == null || !frame.dataIntact(batch) || !frame.tableIntact(batch)) {
      // The trees say which records lie here, whatever has become of the batch's own table.
      parts.reader.probe(parts.live, new SegmentFiles.Span(address, next));
      badSpans = Math.max(badSpans, ++badSpansThisPass);
    }
    return next;
  }

  private void sweepTo(long end) {
    long start = parts.segments.startOf(address);
    if (start != sweptSegment) {
      sweptSegment = start;
      segmentSweep = parts.segments.sweepOf(start);
    }
    segmentSweep.cover(address - start, end - start);
  }

  private long pageInStepWith(long reached, long end) {
    long pages = parts.pages.syncedCount();
    return reached >= end ? pages : (long) (pages * ((double) reached / end));
  }
}
