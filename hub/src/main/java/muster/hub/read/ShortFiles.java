package muster.hub.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.RecordProtection;
import muster.proof.log.UnitId;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;

/**
 * Tells whether one hash stands for several files. A ciphertext is as long as its file, so a short
 * one can by chance equal another, or a plain file. It reads each record once. Thread-safe.
 */
public final class ShortFiles {
  /** From this size on, even a million files are unlikely to have such a pair. */
  private static final int DISTINCT_BYTES = 8;

  /** Its copies and retries have the same file. */
  private record Lister(String kind, boolean plain, RecordId identity, List<?> request) {
    static Lister of(RecordId id, FieldRecord record) {
      RecordProtection protection = record.details().protection();
      Long digest = protection == null ? null : protection.retryDigest();
      RecordId identity = Objects.requireNonNullElse(record.details().origin(), id);
      return new Lister(
          record.kind(),
          protection == null,
          identity,
          digest == null ? List.of(identity) : List.of(record.requestId(), digest));
    }

    boolean hasFileOf(Lister other) {
      return plain == other.plain
          && (plain || identity.equals(other.identity) || request.equals(other.request));
    }
  }

  private final Map<Hash, Set<Lister>> listers = new HashMap<>();

  /** By unit, how far each branch has been read. */
  private final Map<Long, List<Entry>> read = new HashMap<>();

  /** Whether records of the wanted kinds may mean different files by that hash. */
  public boolean isAmbiguous(
      Hash hash, long size, Supplier<Holdings> held, Predicate<String> wantedKind) {
    if (!isShort(size)
        || held.get().rosterBranches().stream()
            .allMatch(roster -> roster.protections().isEmpty())) {
      return false;
    }
    List<Lister> all =
        listersOf(hash, held).stream().filter(each -> wantedKind.test(each.kind)).toList();
    return all.stream().anyMatch(each -> !each.hasFileOf(all.getFirst()));
  }

  private synchronized List<Lister> listersOf(Hash hash, Supplier<Holdings> newest) {
    Holdings held = newest.get();
    for (int ordinal = 0; ordinal < held.count(); ordinal++) {
      if (held.unitAt(ordinal) != UnitId.ROSTER) {
        held.branchesAt(ordinal).forEach(this::readOn);
      }
    }
    return List.copyOf(listers.getOrDefault(hash, Set.of()));
  }

  private void readOn(Branch branch) {
    List<Entry> ends = read.computeIfAbsent(branch.unit(), _ -> new ArrayList<>());
    List<Entry> passed = ends.stream().filter(end -> branch.holds(end.size(), end.root())).toList();
    long position = passed.stream().mapToLong(Entry::size).max().orElse(0);
    while (position < branch.size()) {
      for (FieldRecord record : branch.read(position, branch.size(), FieldRecord.MAX_BYTES)) {
        for (Attachment file : record.details().attachments()) {
          if (isShort(file.size())) {
            RecordId id = new RecordId(branch.unit(), position, branch.rootAt(position + 1));
            listers
                .computeIfAbsent(file.hash(), _ -> new LinkedHashSet<>())
                .add(Lister.of(id, record));
          }
        }
        position++;
      }
    }
    ends.removeAll(passed);
    ends.add(branch.entry());
  }

  private static boolean isShort(long size) {
    return size > 0 && size < DISTINCT_BYTES;
  }
}
