package muster.hub;

import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import muster.api.Finding;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/**
 * Has an unlisted device show the last record that a forced change expects of its log. The log's
 * root would show nothing, since the roster tells it to anyone.
 */
final class DeviceTrial {
  /** For the parts of large records, in all trials together. */
  static final int MAX_BYTES = 16 << 20;

  final DeviceClaim claim;
  private ByteArrayOutputStream parts = new ByteArrayOutputStream();
  private @Nullable Entry wanted;

  DeviceTrial(DeviceClaim claim) {
    this.claim = claim;
  }

  /**
   * Null if a log of that size is too short to have any such record. A forked log has several, and
   * a device only one of them, so each failure of the unit moves on to the next, from the longest
   * down.
   */
  @Nullable Fill ask(List<Entry> awaited, long size, int failures) {
    List<Entry> ends =
        awaited.stream()
            .filter(entry -> entry.unit() == claim.unit() && entry.size() <= size)
            .sorted(Comparator.comparingLong(Entry::size).reversed())
            .toList();
    wanted = ends.isEmpty() ? null : ends.get(Math.floorMod(failures, ends.size()));
    return wanted == null ? null : new Fill(wanted.size() - 1, wanted.size());
  }

  /** Null while that record has yet to come, and unknown if {@code all} trials leave it no room. */
  @Nullable Finding<Entry> see(Message message, Collection<DeviceTrial> all) {
    switch (message) {
      case UnitMessage.Append(Run run, boolean _, long _) when !run.records().isEmpty() -> {
        return find(run.before(), run.records().getFirst());
      }
      case UnitMessage.Part part when part.offset() == parts.size() -> {
        if (all.stream().mapToInt(one -> one.parts.size()).sum() + part.bytes().length()
            > MAX_BYTES) {
          parts = new ByteArrayOutputStream();
          return new Finding.Unknown<>("too many devices are on trial");
        }
        parts.writeBytes(part.bytes().toArray());
      }
      case UnitMessage.AppendParts last -> {
        byte[] whole = parts.toByteArray();
        parts = new ByteArrayOutputStream();
        try {
          return find(last.before(), FieldRecord.inPlaceWithKey(whole, 0, whole.length));
        } catch (MalformedException _) {
          return new Finding.Absent<>();
        }
      }
      default -> {}
    }
    return null;
  }

  private @Nullable Finding<Entry> find(@Nullable Peaks before, FieldRecord record) {
    if (wanted == null || before == null || before.size() + 1 != wanted.size()) {
      return null;
    }
    return Entry.of(claim.unit(), before.append(record.leafHash())).equals(wanted)
        ? new Finding.Found<>(wanted)
        : new Finding.Absent<>();
  }
}
