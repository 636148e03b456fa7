package muster.client.attach;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import muster.io.disk.Attempts;
import muster.proof.crypto.Hash;
import muster.protocol.share.Attached;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;

/**
 * Which records' files are not yet saved, as the notes in a unit's folder say and its log bears
 * out. {@link Attachments} holds its lock for every change. The two sets may be read without it.
 */
final class FileNotes {
  private static final Comparator<Attached> OLDEST_FIRST =
      Comparator.comparingLong(Attached::unit)
          .thenComparingLong(Attached::position)
          .thenComparing(each -> each.file().hash());

  final NavigableSet<Attached> unsaved = new ConcurrentSkipListSet<>(OLDEST_FIRST);

  /** A file that has been added, and that no record has named since, has an empty list. */
  final Map<Hash, List<Attached>> byHash = new HashMap<>();

  private final Set<Attached> unmarked = new HashSet<>();

  /** Their files are kept, and count as unsaved, until their records tell what they said. */
  final Set<NoteName> damaged = ConcurrentHashMap.newKeySet();

  private final AttachmentFolder folder;
  private final long unit;

  /** Given the unit's log, it drops the notes of appends that a crash cut short. */
  FileNotes(AttachmentFolder folder, long unit, @Nullable UnitLog log) throws IOException {
    this.folder = folder;
    this.unit = unit;
    AttachmentFolder.Unsaved found = folder.unsaved();
    for (Attached each : found.files()) {
      if (log != null && each.unit() == unit && !folder.wasQueued(each) && lacks(log, each)) {
        if (!mend(NoteName.of(each), filesAt(log, each.position()))) {
          folder.deleteNote(each);
        }
      } else {
        remember(each);
      }
    }
    damaged.addAll(found.damaged());
  }

  /** Writes a note again, if its record lists its file. */
  boolean mend(NoteName note, List<Attached> listed) {
    Attached meant =
        listed.stream().filter(each -> NoteName.of(each).equals(note)).findFirst().orElse(null);
    if (meant == null) {
      return false;
    }
    remember(meant);
    try {
      folder.note(meant);
    } catch (IOException _) {
      // It is mended again at the next opening, unless the file is saved by then.
    }
    return true;
  }

  void forgetLost(long from, UnitLog log) throws IOException {
    for (Attached each : unsaved) {
      if (!isReady(each, from) && lacks(log, each)) {
        forget(each);
      }
    }
  }

  void forgetReplaced(UnitLog log) throws IOException {
    Set<Long> encrypted =
        unsaved.stream()
            .filter(each -> each.unit() == unit && each.erasable() != null)
            .map(Attached::position)
            .collect(Collectors.toSet());
    try (Attempts attempts = new Attempts()) {
      for (Attached each : unsaved) {
        if (each.erasable() == null
            && NoteName.of(each).isOf(unit, log.saved(), log.queued().size())
            && each.unit() == unit
            && encrypted.contains(each.position())
            && lacks(log, each)) {
          attempts.run(() -> forgetWithFile(each));
        }
      }
    }
  }

  private void forgetWithFile(Attached attached) throws IOException {
    unsaved.remove(attached);
    if (byHash.remove(attached.file().hash(), List.of(attached))) {
      Files.deleteIfExists(folder.pathOf(attached.file()));
    }
    forget(attached);
  }

  void markQueued(long queuedRecords) {
    unmarked.removeIf(each -> {
      try {
        if (isReady(each, queuedRecords)) {
          folder.markQueued(each);
          return true;
        }
      } catch (IOException _) {
        // It is tried again in a moment.
      }
      return false;
    });
  }

  void forget(Attached attached) throws IOException {
    unsaved.remove(attached);
    unmarked.remove(attached);
    byHash.getOrDefault(attached.file().hash(), new ArrayList<>()).remove(attached);
    folder.deleteNote(attached);
  }

  boolean isReady(Attached attached, long savedRecords) {
    return attached.unit() != unit || attached.position() < savedRecords;
  }

  void remember(Attached attached) {
    if (unsaved.add(attached)) {
      unmarked.add(attached);
      byHash.computeIfAbsent(attached.file().hash(), _ -> new ArrayList<>()).add(attached);
    }
    damaged.remove(NoteName.of(attached));
  }

  List<Attached> filesAt(UnitLog log, long position) {
    UnitLog.Stretch kept =
        position < log.queued().size() ? log.read(position, position + 1, 1) : null;
    return kept == null ? List.of() : Attached.allOf(unit, position, kept.records().getFirst());
  }

  private static boolean lacks(UnitLog log, Attached attached) {
    if (attached.position() >= log.queued().size()) {
      return true;
    }
    UnitLog.Stretch kept = log.read(attached.position(), attached.position() + 1, 1);
    return kept != null && !attached.isIn(kept.records().getFirst());
  }
}
