package muster.protocol.node;

import muster.proof.crypto.Hash;
import muster.proof.log.Run;
import muster.protocol.replica.Replica;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.transport.flow.LinkState;

/** Something that has happened to a hub. The first event is a {@link Tick}. */
public sealed interface Event {
  /** The time that the last {@link Effect.WakeAt} named has come. An early one does no harm. */
  record Tick(LinkState links) implements Event {
    /** From a transport that has measured nothing. */
    public Tick() {
      this(LinkState.UNMEASURED);
    }
  }

  /** A connection with this hub is up, in place of any earlier one. */
  record PeerUp(int hub) implements Event {}

  record PeerDown(int hub) implements Event {}

  /** A message from a hub that has proved its key. A bundle may be one that it only passed on. */
  record FromPeer(int hub, Message message) implements Event {}

  /** A unit has proved its key. {@code session} names the connection, and is never used again. */
  record UnitUp(long session, long unit) implements Event {}

  record UnitDown(long session) implements Event {}

  record FromUnit(long session, Message message) implements Event {}

  /** What an {@link Effect.Fetch} has read. */
  record Fetched(PeerMessage.Pulled answer) implements Event {}

  /** The signatures of the last {@link Effect.Check} have been looked at. */
  record Checked() implements Event {}

  /** A reader has begun to wait for a fresh proof, or the last one has stopped. */
  record ReadWaits(boolean waits) implements Event {}

  /** Every write up to this mark is durable. */
  record Synced(long mark) implements Event {}

  /** The disk has begun to refuse writes, or takes them again. */
  record DiskState(boolean writable) implements Event {}

  /** {@link Replica#damage} or {@link Replica#unsure} may have changed. */
  record DamageFound() implements Event {}

  /** A reader has just asked for a proof as of now. */
  record FreshRead(long unit, long size) implements Event {
    /** One that does not also wait for so many records of some unit. */
    public FreshRead() {
      this(0, 0);
    }
  }

  /** A checker's nonce, to be mixed into the next inventory. It does not bring that one forward. */
  record Challenge(Hash nonce) implements Event {}

  /**
   * Records that came by some other way than a link: a roster change, a file, a rebuilt stripe.
   * They are checked like any others, and {@link Effect.Ingested} follows.
   */
  record Ingest(long ticket, Run run) implements Event {}

  /** A reader wants other hubs' signatures. {@link Effect.ConfirmationsGathered} follows. */
  record ConfirmationsWanted(long ticket, Wanted wanted) implements Event {}

  /** The reader of that ticket has gone, so its wait ends now. */
  record ConfirmationsUnwanted(long ticket) implements Event {}

  /** The {@link Effect.Confirm} for that lane has had its turn, which took so long. */
  record Rechecked(AskerLane lane, long micros) implements Event {}

  /** Sampling or an audit has caught this peer at something. */
  record Suspect(int hub, String reason) implements Event {}

  /**
   * Retired hubs may have shares of attachments that are needed, and should be linked for a while.
   */
  record RetiredHubsWanted() implements Event {}

  /** This hub has stored its share of a new attachment. */
  record NewShareKept(long bytes) implements Event {}

  /** The hub is about to stop, and will commit what is written now. */
  record Stopping() implements Event {}
}
