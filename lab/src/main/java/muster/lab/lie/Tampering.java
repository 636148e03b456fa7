package muster.lab.lie;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import muster.lab.scenario.LieMode;
import muster.proof.codec.Bytes;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.RecordPart;
import muster.protocol.wire.SampleMessage.Cells;
import org.jspecify.annotations.Nullable;

/** Withholds, omits or corrupts the records in messages that a hub sends or passes on. */
final class Tampering {
  private Tampering() {}

  static @Nullable Message apply(Lies lies, Message message) {
    return switch (message) {
      case Bundle bundle -> bundle(lies, bundle);
      case Pulled pulled -> pulled(lies, pulled);
      case Cells cells when lies.has(LieMode.CORRUPT) -> CellLie.corrupted(cells);
      case AttachmentMessage.Response(long id, Bytes body)
          when body != null && body.length() > AttachmentMessage.MAX_PROMPT_BYTES ->
          share(lies, id, body.toArray());
      case Routed(List<Integer> path, Message inner) -> {
        Message told = apply(lies, inner);
        yield told == null ? null : new Routed(path, told);
      }
      default -> message;
    };
  }

  /** A relay cannot read a chunk, so one that hides any records passes on none. */
  static @Nullable ByteBuffer relayed(Lies lies, ByteBuffer chunk) {
    if (lies.has(LieMode.WITHHOLD) || lies.has(LieMode.OMIT) || lies.discards()) {
      return null;
    }
    if (!lies.has(LieMode.CORRUPT)) {
      return chunk;
    }
    ByteBuffer spoiled = ByteBuffer.allocate(chunk.limit()).put(0, chunk, 0, chunk.limit());
    return spoiled.put(chunk.limit() / 2, (byte) (chunk.get(chunk.limit() / 2) ^ 1));
  }

  private static @Nullable Bundle bundle(Lies lies, Bundle bundle) {
    if (bundle.entries().stream().anyMatch(entry -> lies.omits(entry.unit()))
        || bundle.heartbeats().stream().anyMatch(head -> lies.omits(head.unit()))) {
      return null;
    }
    if (lies.has(LieMode.WITHHOLD)) {
      return bundle.withoutRecords();
    }
    return new Bundle(
        bundle.origin(),
        bundle.counter(),
        corrupted(lies, bundle.runs()),
        bundle.asks(),
        bundle.heartbeats());
  }

  /** Receipts are smaller, so the hub goes on signing for what it does not give. */
  private static @Nullable Message share(Lies lies, long id, byte[] body) {
    if (lies.has(LieMode.CORRUPT)) {
      body[body.length / 2] ^= 1;
    }
    return lies.has(LieMode.WITHHOLD) || lies.discards()
        ? null
        : new AttachmentMessage.Response(id, Bytes.of(body));
  }

  private static Pulled pulled(Lies lies, Pulled pulled) {
    List<Run> given =
        pulled.runs().stream()
            .filter(run -> !lies.has(LieMode.WITHHOLD) && !lies.omits(run.unit()))
            .map(run -> lies.has(LieMode.BAD_HEADS) ? BadHeads.spoiled(run) : run)
            .toList();
    RecordPart part = pulled.part();
    return part == null || lies.has(LieMode.WITHHOLD) || lies.omits(part.unit())
        ? new Pulled(pulled.id(), corrupted(lies, given))
        : new Pulled(pulled.id(), corrupted(lies, given), corrupted(lies, part));
  }

  private static RecordPart corrupted(Lies lies, RecordPart part) {
    byte[] bytes = part.bytes().toArray();
    if (lies.has(LieMode.CORRUPT) && bytes.length > 0) {
      bytes[bytes.length / 2] ^= 1;
    }
    return new RecordPart(part.seal(), part.recordBytes(), part.offset(), Bytes.of(bytes));
  }

  private static List<Run> corrupted(Lies lies, List<Run> runs) {
    return lies.has(LieMode.CORRUPT) ? runs.stream().map(Tampering::corrupted).toList() : runs;
  }

  /** Flips one bit of one record's blob, or drops its key if it has one. The run still parses. */
  private static Run corrupted(Run run) {
    if (run.records().isEmpty()) {
      return run;
    }
    List<FieldRecord> records = new ArrayList<>(run.records());
    int index = records.size() / 2;
    FieldRecord real = records.get(index);
    records.set(index, real.recordKey() == null ? flipped(real) : real.withRecordKey(null));
    return new Run(run.start(), run.before(), records, run.seal());
  }

  static FieldRecord flipped(FieldRecord real) {
    byte[] blob = Arrays.copyOf(real.blob(), Math.max(1, real.blob().length));
    blob[0] ^= 1;
    return FieldRecord.of(
        real.kind(),
        real.key(),
        real.op(),
        real.timeMillis(),
        real.requestId(),
        real.listedIds(),
        real.value(),
        blob,
        real.version() == 1 ? null : real.details());
  }
}
