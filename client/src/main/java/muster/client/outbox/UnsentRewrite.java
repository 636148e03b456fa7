package muster.client.outbox;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.client.outbox.Frame.Body;
import muster.client.outbox.Frame.Header;
import muster.client.outbox.OutboxInspector.Sizes;
import muster.client.outbox.Segment.Place;
import muster.io.disk.Disk;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * Puts other records in the places of an outbox's last ones, all or none. The files that have them
 * are written again as drafts. A note then says that the drafts are whole, and from that moment any
 * opening puts them in place.
 */
final class UnsentRewrite {
  private static final String DRAFT = "draft-";
  private static final String READY = DRAFT + "ready";

  private final Disk disk;
  private final long unit;
  private final long from;
  private final Outbox.Replacer replacer;
  private Peaks oldLog = Peaks.EMPTY;
  private Place end = new Place(0, 0, Peaks.EMPTY);

  UnsentRewrite(Disk disk, long unit, long from, Outbox.Replacer replacer) {
    this.disk = disk;
    this.unit = unit;
    this.from = from;
    this.replacer = replacer;
  }

  static boolean owns(String fileName) {
    return fileName.startsWith(DRAFT);
  }

  /** What the log will be, if its files are half replaced. */
  static @Nullable Sizes underWay(Disk disk) throws IOException {
    if (!disk.list().contains(READY)) {
      return null;
    }
    try (var file = disk.openToRead(READY)) {
      return Decoder.whole(
          file.read(0, Math.toIntExact(file.size())),
          in -> new Sizes(in.varint(), in.varint(), Hash.read(in)));
    }
  }

  /** Puts drafts that are whole in place, and deletes any others. */
  static void finish(Disk disk) throws IOException {
    List<String> names = disk.list().stream().filter(UnsentRewrite::owns).toList();
    if (names.isEmpty()) {
      return;
    }
    // The note may be from a program that was killed before it had synced the folder.
    disk.syncFolder();
    for (String name : names) {
      String segment = name.substring(DRAFT.length());
      if (names.contains(READY)
          && (Segment.isNamed(segment) || segment.equals(ReplacedIds.FILE_NAME))) {
        disk.rename(name, segment);
      } else if (!name.equals(READY)) {
        disk.delete(name);
      }
    }
    disk.syncFolder();
    disk.delete(READY);
    disk.syncFolder();
  }

  /** Drafts the files from that one to the end of the log, and returns where the new log ends. */
  Place draft(long firstStart, Peaks queued, ReplacedIds replaced) throws IOException {
    for (long start : Segment.filledStarts(disk)) {
      if (start >= firstStart) {
        draftFile(start, start == firstStart);
      }
    }
    if (!oldLog.equals(queued)) {
      throw damaged();
    }
    replaced.write(disk, DRAFT + ReplacedIds.FILE_NAME);
    disk.syncFolder();
    return end;
  }

  /** Whether or not it throws, only {@link #finish} can tell afterwards which log stands. */
  void markReady(long saved) throws IOException {
    disk.replace(
        READY,
        new Encoder().varint(end.log().size()).varint(saved).hash(end.log().root()).toByteArray());
  }

  private void draftFile(long start, boolean isFirst) throws IOException {
    try (Segment old = Segment.open(disk, start);
        Segment draft = new Segment(start, disk.open(DRAFT + Segment.name(start)))) {
      Place first = old.first(unit);
      Header header = old.header();
      if (first == null || header == null || !(isFirst || first.log().equals(oldLog))) {
        throw damaged();
      }
      if (!isFirst) {
        header =
            new Header(unit, header.watermarks(), end.log(), header.follows() == null ? null : end);
      }
      oldLog = first.log();
      end = new Place(start, draft.write(0, header), header.before());
      old.replay(first, (body, _) -> copy(body, draft));
      draft.file().sync();
    }
  }

  private void copy(Body body, Segment draft) throws IOException {
    List<FieldRecord> records = new ArrayList<>();
    for (FieldRecord record : body.records()) {
      oldLog = oldLog.append(record.leafHash());
      RecordId id = new RecordId(unit, oldLog.size() - 1, oldLog.root());
      records.add(id.position() < from ? record : replacer.replace(record, id));
    }
    end =
        new Place(
            draft.start(),
            draft.write(end.offset(), new Body(body.watermarks(), body.endsAppend(), records)),
            end.log().appendAll(FieldRecord.leafHashes(records)));
  }

  private IOException damaged() {
    return new IOException(
        "The outbox in %s is damaged after record %d. %s"
            .formatted(disk, from, OutboxRecovery.WAY_OUT));
  }
}
