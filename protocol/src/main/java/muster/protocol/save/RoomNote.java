package muster.protocol.save;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.protocol.replica.Replica;

/** What {@link SharedRoom} keeps across a restart. */
record RoomNote(Map<Long, Long> takenByUnit, Map<Integer, PeerRoom.Noted> peers) {
  private static final String NAME = "room";
  private static final int VERSION = 1;

  static RoomNote load(Replica replica) {
    Bytes note = replica.notes().get(NAME);
    if (note == null) {
      return new RoomNote(Map.of(), Map.of());
    }
    Decoder in = new Decoder(note.toArray());
    in.version(VERSION, "the note of room");
    Map<Long, Long> taken = readAmounts(in);
    Map<Long, Long> rooms = readAmounts(in);
    // Release 0.4.0 neither writes nor reads the last list.
    Map<Long, Long> unseen = in.remaining() == 0 ? Map.of() : readAmounts(in);
    Map<Integer, PeerRoom.Noted> peers = new HashMap<>();
    rooms.forEach((hub, room) ->
        peers.put(hub.intValue(), new PeerRoom.Noted(room, unseen.getOrDefault(hub, 0L))));
    return new RoomNote(taken, peers);
  }

  void save(Replica replica) {
    Map<Long, Long> rooms = new HashMap<>();
    Map<Long, Long> unseen = new HashMap<>();
    peers.forEach((hub, peer) -> {
      rooms.put((long) hub, peer.roomBytes());
      unseen.put((long) hub, peer.unseenBytes());
    });
    Encoder out = new Encoder().u8(VERSION);
    List.of(takenByUnit, rooms, unseen).forEach(amounts -> writeAmounts(amounts, out));
    replica.putNote(NAME, Bytes.of(out.toByteArray()));
  }

  private static void writeAmounts(Map<Long, Long> amounts, Encoder out) {
    out.list(
        List.copyOf(new TreeMap<>(amounts).entrySet()),
        (amount, to) -> to.i64(amount.getKey()).varint(amount.getValue()));
  }

  private static Map<Long, Long> readAmounts(Decoder in) {
    Map<Long, Long> amounts = new TreeMap<>();
    in.list(Integer.MAX_VALUE, from -> Map.entry(from.i64(), from.varint()))
        .forEach(amount -> amounts.put(amount.getKey(), amount.getValue()));
    return amounts;
  }
}
