package muster.protocol.save;

import java.util.Comparator;
import muster.protocol.link.Peer;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import org.jspecify.annotations.Nullable;

/** One peer's room, and about how many bytes it and this hub have yet to get from each other. */
final class PeerRoom {
  static final long UNKNOWN = Long.MAX_VALUE;

  static final Comparator<PeerRoom> MOST_AHEAD_FIRST =
      Comparator.comparingLong(room -> room.away ? Long.MAX_VALUE : -room.sharedBytes);

  /** What a hub told before the way to it changed holds this long, unless it tells again. */
  private static final long RETELL_MILLIS = 5_000;

  /** How much this hub has written of all logs. */
  record Written(long records, long bytes) {}

  /** What lasts through a restart. */
  record Noted(long roomBytes, long unseenBytes) {
    static final Noted NOTHING = new Noted(UNKNOWN, 0);
  }

  private long toldBytes;
  private long toldAtMillis = Long.MIN_VALUE;

  /** How many of the bytes that this hub has written are allowed for in {@link #toldBytes}. */
  private long sharedBytes;

  /** Once the peer lists that many records, it has those bytes. */
  private Written awaited;

  /** What this hub had written when the peer was last heard to be full, and so took nothing. */
  private long fullAtBytes;

  private long reviewedBytes;
  private long unseenBytes;
  private boolean away;

  /** How many hubs would be on this side of a partition between it and this hub. */
  private int hubsHere = 1;

  /** The first inventory since it was away. */
  private @Nullable ReceivedInventory returnedWith;

  PeerRoom(Noted noted, Written written) {
    toldBytes = noted.roomBytes;
    unseenBytes = noted.unseenBytes;
    sharedBytes = written.bytes;
    reviewedBytes = written.bytes;
    awaited = written;
  }

  void told(long roomBytes, long writtenBytes, long nowMillis) {
    if (toldBytes != UNKNOWN) {
      sharedBytes += Math.clamp(toldBytes - roomBytes, 0, writtenBytes - sharedBytes);
    }
    toldBytes = roomBytes;
    toldAtMillis = nowMillis;
  }

  /** Its room once it has all that this hub has written. */
  long roomBytes(long writtenBytes) {
    return toldBytes == UNKNOWN ? UNKNOWN : Math.max(0, toldBytes - (writtenBytes - sharedBytes));
  }

  /**
   * What it may have taken from units that this hub has yet to get. That is put at as much as each
   * hub on this side took meanwhile. Until it lists what was written here, a partition may have
   * begun.
   */
  long unseenBytes(long writtenBytes) {
    return away
        ? unseenBytes + (writtenBytes - reviewedBytes) / hubsHere
        : Math.max(unseenBytes, (writtenBytes - togetherAtBytes()) / hubsHere);
  }

  /** No partition began before this hub had written so much. */
  private long togetherAtBytes() {
    return Math.max(sharedBytes, fullAtBytes);
  }

  /** This hub has stored a share of an attachment, which no inventory will list. */
  void keptNewShare(long bytes) {
    if (away) {
      unseenBytes += bytes / hubsHere;
    }
  }

  /** Says how many peers come before it by {@link #MOST_AHEAD_FIRST}. */
  void rank(int peersAhead) {
    hubsHere = 1 + peersAhead;
  }

  /** Call it often while the peer is not heard from. */
  void reviewAway(@Nullable ReceivedInventory last, Written written) {
    follow(last, written);
    // A hub that refills its disk writes what the peer already has.
    reviewedBytes = Math.max(reviewedBytes, togetherAtBytes());
    unseenBytes = unseenBytes(written.bytes);
    reviewedBytes = written.bytes;
    returnedWith = null;
    away = true;
  }

  /** Call it often while the peer is heard from. */
  void reviewPresent(Peer peer, ReceivedInventory newest, Written written, Holdings held) {
    follow(newest, written);
    away = false;
    if (!newest.echo().writable()) {
      fullAtBytes = written.bytes;
    }
    if (toldAtMillis < peer.routedAtMillis()
        && peer.heardAtMillis() - peer.routedAtMillis() > RETELL_MILLIS) {
      toldBytes = UNKNOWN;
    }
    if (unseenBytes > 0) {
      returnedWith = returnedWith == null ? newest : returnedWith;
      if (returnedWith.ahead(held).isEmpty() || newest.ahead(held).isEmpty()) {
        unseenBytes = 0;
        returnedWith = null;
      }
    }
  }

  private void follow(@Nullable ReceivedInventory newest, Written written) {
    if (newest != null && newest.records() >= Math.min(awaited.records, written.records)) {
      Written listed = newest.records() >= written.records ? written : awaited;
      sharedBytes = Math.max(sharedBytes, listed.bytes);
      awaited = written;
    }
  }
}
