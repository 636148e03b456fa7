package muster.protocol.link;

import muster.protocol.wire.Echo;

/** What this hub's uplink and its peers' are known to bear, on the scale of {@link Echo#room}. */
public final class Widths {
  private static final int PEERS_FOR_EACH_AMPLE = 16;

  private final Train train = new Train();
  private int own = Uplink.MAX_ROOM;
  private int usual = Uplink.MAX_ROOM;
  private int ampleRoom;

  Widths() {}

  void tick(Measured measured, boolean uplinkCongested, long nowMillis) {
    ampleRoom = ampleRoomOf(measured, nowMillis);
    if (!uplinkCongested) {
      train.measure(measured.peers());
    }
    if (!measured.isEmpty()) {
      usual = (int) measured.median(peer -> peer.width);
    }
  }

  public Train train() {
    return train;
  }

  /** See {@link Echo#width}. */
  public int own() {
    return own;
  }

  void setOwn(int width) {
    own = width;
  }

  /** What the median peer's uplink bears. It is vast unless that has been found to be thin. */
  public double usualBytesPerSecond() {
    return Uplink.spareBytesPerSecond(usual);
  }

  /** The room that each of the few peers with most has. */
  int ampleRoom() {
    return ampleRoom;
  }

  private static int ampleRoomOf(Measured measured, long nowMillis) {
    int[] rooms =
        measured.peers().stream()
            .filter(peer -> peer.suspicion(nowMillis) == null)
            .mapToInt(Peer::room)
            .sorted()
            .toArray();
    int few = Math.max(2, Math.ceilDiv(rooms.length, PEERS_FOR_EACH_AMPLE));
    return rooms.length < few ? 0 : rooms[rooms.length - few];
  }
}
