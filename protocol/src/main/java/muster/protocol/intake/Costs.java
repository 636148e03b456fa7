package muster.protocol.intake;

import muster.proof.claim.Standing;
import muster.proof.log.Run;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;

/** Roughly what each kind of work takes, in microseconds. */
public final class Costs {
  /** Making or checking one signature. */
  public static final long SIGNATURE = 50;

  /** Finding the root of one prefix of a log. */
  public static final long LOOKUP = 5;

  /** Taking any message at all. */
  public static final long MESSAGE = 10;

  /** An honest peer asks for this at most every 2 s, and the answer is large. */
  private static final long SPELLING_ALL = 25_000;

  private static final int BYTES_HASHED_IN_A_MICRO = 500;

  private Costs() {}

  public static long ofHashing(Run run) {
    return (long) run.records().size() + run.byteSize() / BYTES_HASHED_IN_A_MICRO;
  }

  /** Finding that a run does not fit a log with so many branches, or is not signed. */
  public static long ofTrying(Run run, int branches) {
    return SIGNATURE + ofHashing(run) * Math.max(1, branches);
  }

  /** What a peer's message costs by its size alone. The part that takes it may charge more. */
  public static long of(Message message) {
    return MESSAGE + (message instanceof PeerMessage peers ? ofContents(peers) : ofOther(message));
  }

  private static long ofContents(PeerMessage message) {
    return switch (message) {
      case PeerMessage.Bundle bundle ->
          bundle.runs().size() + bundle.asks().size() + bundle.heartbeats().size();
      case PeerMessage.BundleReceipt receipt -> SIGNATURE + receipt.receipt().except().size();
      case PeerMessage.Signing _ -> 0;
      case PeerMessage.Greeting greeting ->
          SIGNATURE + (greeting.yours() == null ? 0 : ofStanding(greeting.yours().standing()));
      case PeerMessage.RoutedGreeting routed -> 2 * SIGNATURE + ofContents(routed.greeting());
      case PeerMessage.InventoryUpdate update -> SIGNATURE + update.spelled().size();
      case PeerMessage.Explain explain -> LOOKUP * explain.units().size();
      case PeerMessage.Room _, PeerMessage.Spacing _, PeerMessage.Offer _ -> LOOKUP;
      case PeerMessage.Resync resync -> resync.spellAll() ? SPELLING_ALL : SIGNATURE;
      case PeerMessage.Pull pull ->
          pull.wants().stream().mapToLong(want -> 1 + LOOKUP * want.haves().size()).sum();
      case PeerMessage.UpdateWanted _ -> SIGNATURE;
      case PeerMessage.Pulled pulled -> pulled.runs().size();
      case PeerMessage.RouteQuery query -> query.hubs().size();
      case PeerMessage.RouteOffer offer ->
          offer.paths().stream().mapToLong(path -> 1L + path.size()).sum();
      case PeerMessage.Routed routed -> routed.path().size() + of(routed.message());
    };
  }

  private static long ofOther(Message message) {
    return switch (message) {
      case Message.StandingBody(Standing standing) -> ofStanding(standing);
      case ConfirmMessage.Confirm asked -> SIGNATURE + asked.heldBytes() / BYTES_HASHED_IN_A_MICRO;
      case ConfirmMessage _ -> SIGNATURE;
      default -> 0;
    };
  }

  private static long ofStanding(Standing standing) {
    return SIGNATURE * (1L + standing.notices().size()) + standing.damaged().size();
  }
}
