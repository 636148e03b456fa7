package muster.protocol.wire;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * The part of a report that is for one receiver: which of its inventories is echoed, and timings
 * from which it measures the link. The timings steer traffic, and have no part in any proof.
 *
 * @param counter the receiver's inventory that is echoed, or 0
 * @param path from that inventory's hash to the echo root
 * @param seenAtMillis the sender's monotonic clock when that inventory arrived
 * @param heldMillis the time from then until this report left
 * @param room how much relaying the sender's uplink would bear, from 0 (none) to 255
 * @param lagMillis how late the sender is in handling events, for lack of CPU; at most 255
 * @param saveWaitMillis how much longer than distance explains the sender's units wait for saves
 * @param width the most that the sender's uplink bears, as far as it knows, on the scale of room
 * @param writable whether the sender's disk takes writes
 */
public record Echo(
    long counter,
    List<Hash> path,
    long seenAtMillis,
    long heldMillis,
    int room,
    int lagMillis,
    long saveWaitMillis,
    int width,
    boolean writable) {
  void write(Encoder out) {
    out.varint(counter).list(path, (hash, to) -> to.hash(hash));
    out.i64(seenAtMillis).varint(heldMillis).u8(room).u8(lagMillis).varint(saveWaitMillis);
    out.u8(width).bool(writable);
  }

  static Echo read(Decoder in) {
    return new Echo(
        in.varint(),
        in.list(Wire.MAX_PATH, Hash::read),
        in.i64(),
        in.varint(),
        in.u8(),
        in.u8(),
        in.varint(),
        in.u8(),
        in.bool());
  }
}
