package muster.protocol.unit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.protocol.wire.HubMessage.PartsHeld;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.AppendParts;
import muster.protocol.wire.UnitMessage.Part;

/** Splits a large record, so that a link that breaks loses only the part that was on its way. */
final class RecordParts {
  private RecordParts() {}

  /**
   * The messages that stand for an append of one record, whose run has its peaks.
   *
   * @param held what the hub has from an earlier link, of this record or another
   */
  static List<UnitMessage> of(Append append, PartsHeld held, int partBytes) {
    Run run = append.run();
    FieldRecord record = run.records().getFirst();
    byte[] whole = record.toArrayWithKey();
    // The key beside a protected record may be wiped between two tries, and is not in its leaf.
    long id = (record.isProtected() ? Hash.of(whole) : record.leafHash()).w0();
    List<UnitMessage> messages = new ArrayList<>();
    for (int at = held.id() == id ? held.bytes() : 0; at < whole.length; at += partBytes) {
      int end = Math.min(whole.length, at + partBytes);
      messages.add(new Part(id, at, Bytes.of(Arrays.copyOfRange(whole, at, end))));
    }
    messages.add(
        new AppendParts(
            Objects.requireNonNull(run.before()),
            run.seal(),
            append.wantsReceipts(),
            append.behind()));
    return messages;
  }
}
