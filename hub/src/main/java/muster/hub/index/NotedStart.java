package muster.hub.index;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName;
import muster.proof.merge.BatchStart;
import muster.proof.merge.SeenSum;
import muster.proof.merge.SheetSample;

/**
 * A strand's first record of a batch in a series, as the index keeps it.
 *
 * @param repeat whether its request id came earlier on its own branch
 */
record NotedStart(int strand, BatchStart start, boolean repeat) {
  private static final List<BatchName.Role> ROLES = List.of(BatchName.Role.values());

  Spot spot() {
    return new Spot(strand, start.position());
  }

  byte[] encode() {
    SeenSum seen = start.seen();
    SheetSample sample = start.sample();
    return new Encoder(96)
        .varint(strand)
        .i64(start.unit())
        .varint(start.position())
        .u8(ROLES.indexOf(start.batch().role()))
        .text(start.batch().name())
        .text(start.amount())
        .hash(start.blobHash())
        .list(start.supersedes(), RecordId::write)
        .bytes(seen == null ? new byte[0] : seen.encode())
        .bytes(sample == null ? new byte[0] : sample.encode())
        .varint(start.row())
        .bool(repeat)
        .toByteArray();
  }

  static NotedStart decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return new NotedStart(
        in.count(Integer.MAX_VALUE),
        new BatchStart(
            in.i64(),
            in.varint(),
            new BatchName(ROLES.get(in.u8()), in.text(bytes.length)),
            in.text(bytes.length),
            Hash.read(in),
            in.list(FieldRecord.MAX_SUPERSEDES, RecordId::read),
            SeenSum.decode(in.bytes(bytes.length)),
            SheetSample.decode(in.bytes(bytes.length)),
            in.varint()),
        in.bool());
  }
}
