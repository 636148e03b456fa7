package muster.hub.store;

import java.io.Closeable;
import java.io.IOException;
import muster.io.disk.Disk;

/** The files and memory of one open store, wired together. */
final class Parts implements Closeable {
  final Disk disk;
  final StoreLimits limits;
  final Health health = new Health();
  final Contents live = new Contents();
  final RecordCache cache;
  final DamageList damage = new DamageList(live, health::damageFound);
  final BadSectors badSectors;
  final SegmentFiles segments;
  final PageFile pages;
  final SyncedEnd syncedEnd;
  final RecordReader reader;
  final PageParity parity;
  final PageRepair repair;
  final LogBranches forest;

  Parts(Disk disk, StoreLimits limits) throws IOException {
    this.disk = disk;
    this.limits = limits;
    cache = new RecordCache(limits.recentBytes());
    badSectors = new BadSectors(disk);
    segments = new SegmentFiles(disk, limits, badSectors);
    pages = new PageFile(disk.open(PageFile.NAME), badSectors);
    try {
      syncedEnd = new SyncedEnd(disk);
    } catch (IOException failure) {
      pages.close();
      throw failure;
    }
    reader = new RecordReader(segments, cache, damage);
    parity = new PageParity(disk, pages, badSectors);
    repair = new PageRepair(pages, parity, segments, reader);
    forest = new LogBranches(new PageCache(pages, repair, limits.cachedPages()), reader);
  }

  @Override
  public void close() throws IOException {
    try (pages;
        syncedEnd) {
      segments.close();
    }
  }
}
