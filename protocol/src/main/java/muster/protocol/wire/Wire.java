package muster.protocol.wire;

import java.util.List;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.protocol.grant.Denials;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.invite.InvitationUses;
import muster.protocol.stripe.Certificate;
import muster.protocol.wire.HubMessage.Accepted;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.HubMessage.Receipts;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.HubMessage.RosterUpdate;
import muster.protocol.wire.HubMessage.Welcome;
import muster.protocol.wire.Message.Ping;
import muster.protocol.wire.Message.StandingBody;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Explain;
import muster.protocol.wire.PeerMessage.Greeting;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.PeerMessage.Resync;
import muster.protocol.wire.PeerMessage.RouteOffer;
import muster.protocol.wire.PeerMessage.RouteQuery;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.SampleMessage.Ask;
import muster.protocol.wire.SampleMessage.Cells;
import muster.protocol.wire.SampleMessage.Certified;
import muster.protocol.wire.SampleMessage.Declined;
import muster.protocol.wire.SampleMessage.Endorsed;
import muster.protocol.wire.SampleMessage.Locate;
import muster.protocol.wire.SampleMessage.Located;
import muster.protocol.wire.SampleMessage.Propose;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.Hello;

/**
 * Encodes a message as a tag byte and its fields. The version is agreed once for each connection.
 * No message has tag 40, with which a compressed frame begins, or one from 128 on, as a packet has.
 */
public final class Wire {
  /** The ALPN name of a link between hubs. */
  public static final String HUB_PROTOCOL = "muster/6/hub";

  /** The most record bytes to put in one message. One more record may pass it. */
  public static final int MAX_RUN_BYTES = 1 << 20;

  public static final int MAX_FRAME_BYTES = 4 << 20;
  public static final int MAX_WANTS = 256;

  /** How many pulls one hub may have open with another. */
  public static final int MAX_PULLS = 6;

  public static final int MAX_HUBS = 4096;
  public static final int MAX_ITEMS = 1 << 16;
  static final int MAX_PATH = 64;

  private static final int ENVELOPE_TAG = 107;

  private Wire() {}

  public static byte[] encode(Message message) {
    Encoder out = message instanceof Pulled pulled ? new Encoder(pulled.byteSize()) : new Encoder();
    write(message, out);
    return out.toByteArray();
  }

  /**
   * Reads a whole frame.
   *
   * @throws MalformedException if it is not exactly one message
   */
  public static Message decode(byte[] frame) {
    return decode(new Decoder(frame));
  }

  /** The same, for a frame that is all that the decoder has left. */
  public static Message decode(Decoder in) {
    int tag = in.u8();
    Message message = tag == 20 ? new Routed(readHubs(in), read(in.u8(), in)) : read(tag, in);
    in.end();
    return message;
  }

  /** Whether a unit's frame is part of a file, and so goes after all records. */
  public static boolean isUploadPart(byte[] frame) {
    return frame.length > 0 && frame[0] == AttachmentMessage.PART_TAG;
  }

  static void write(Message message, Encoder out) {
    out.u8(tag(message));
    message.write(out);
  }

  static int tag(Message message) {
    return switch (message) {
      case Ping _ -> 0;
      case StandingBody _ -> 1;
      case Hello hello -> hello.level().includes(ReleaseLevel.V0_5) ? 92 : 2;
      case Append _ -> 3;
      case RosterUpdate _ -> 4;
      case Welcome _ -> 5;
      case Accepted _ -> 6;
      case Receipts _ -> 7;
      case Fill _ -> 8;
      case Refused _ -> 9;
      case Greeting _ -> 10;
      case Bundle _ -> 11;
      case BundleReceipt _ -> 12;
      case PeerMessage.Signing _ -> 56;
      case InventoryUpdate _ -> 13;
      case Explain _ -> 14;
      case Resync _ -> 15;
      case Pull pull -> pull.allowsParts() ? 121 : 16;
      case Pulled pulled -> pulled.part() == null ? 17 : 122;
      case PeerMessage.Offer _ -> 123;
      case RouteQuery _ -> 18;
      case RouteOffer _ -> 19;
      case Routed _ -> 20;
      case PeerMessage.RoutedGreeting _ -> 42;
      case PeerMessage.Room _ -> 43;
      case PeerMessage.Spacing _ -> 49;
      case HubMessage.Credit _ -> 21;
      case UnitMessage.Reserve _ -> 28;
      case HubMessage.Reserved _ -> 29;
      case UnitMessage.Part _ -> 93;
      case UnitMessage.AppendParts _ -> 94;
      case HubMessage.PartsHeld _ -> 95;
      case UnitMessage.Doubt _ -> 30;
      case UnitMessage.ShowRoster _ -> 62;

      case Locate _ -> 32;
      case Located _ -> 33;
      case Propose _ -> 34;
      case Endorsed _ -> 35;
      case Certified _ -> 36;
      case Ask _ -> 37;
      case Cells _ -> 38;
      case Declined _ -> 39;
      case UnitMessage.Inquiry _ -> 27;
      case HubMessage.Finding _ -> 41;
      case ConfirmMessage.Confirm _ -> 50;
      case ConfirmMessage.Confirmed _ -> 51;
      case ConfirmMessage.Unconfirmed _ -> 52;
      case PeerMessage.UpdateWanted _ -> 53;
      case InvitationMessage.Present _ -> 104;
      case InvitationMessage.AskUses _ -> 105;
      case InvitationMessage.TellUses _ -> 106;
      case ServiceMessage.Envelope _ -> ENVELOPE_TAG;
      case ServiceMessage.AskHealth _ -> 108;
      case ServiceMessage.TellHealth _ -> 109;
      case GrantMessage.AskDenials _ -> 110;
      case GrantMessage.TellDenials _ -> 111;
      case OwnLogMessage.AskRecords _ -> 112;
      case OwnLogMessage.TellRecords _ -> 113;
      case OwnLogMessage.AskEnds _ -> 114;
      case OwnLogMessage.TellEnds _ -> 115;
      case OwnLogMessage.AskEarlierDenials _ -> 116;
      case OwnLogMessage.TellEarlierDenials _ -> 117;
      case AttachmentMessage attachment -> attachment.tag();
    };
  }

  /** Reads anything but a routed message, so that those cannot nest. */
  private static Message read(int tag, Decoder in) {
    return switch (tag) {
      case 0 -> new Ping();
      case 1 -> new StandingBody(Standing.read(in));
      case 2 -> Hello.read(in, ReleaseLevel.V0_4);
      case 92 -> Hello.read(in, ReleaseLevel.V0_5);
      case 3 -> Append.read(in);
      case 4 -> new RosterUpdate(Run.read(in));
      case 5 ->
          new Welcome(
              in.list(MAX_ITEMS, Entry::read),
              in.list(MAX_ITEMS, Seal::read),
              in.list(MAX_ITEMS, HubMessage.Kept::read));
      case 6 -> new Accepted(Entry.read(in));
      case 7 -> Receipts.read(in);
      case 8 -> new Fill(in.varint(), in.varint());
      case 9 -> Refused.read(in);
      case 10 -> Greeting.read(in);
      case 11 -> Bundle.read(in);
      case 12 -> new BundleReceipt(in.varint(), Hash.read(in), Receipt.read(in));
      case 56 -> new PeerMessage.Signing(in.bool());
      case 13 -> InventoryUpdate.read(in);
      case 14 -> new Explain(in.list(MAX_ITEMS, Decoder::i64));
      case 15 -> new Resync(in.bool());
      case 16 -> Pull.read(in, false);
      case 121 -> Pull.read(in, true);
      case 17 -> new Pulled(in.varint(), in.list(MAX_WANTS, Run::read));
      case 122 -> new Pulled(in.varint(), in.list(MAX_WANTS, Run::read), RecordPart.read(in));
      case 123 -> new PeerMessage.Offer(in.i64(), in.varint());
      case 18 -> new RouteQuery(readHubs(in));

      case 19 -> new RouteOffer(in.list(MAX_HUBS, Wire::readHubs));
      case 42 -> PeerMessage.RoutedGreeting.read(in);
      case 43 -> new PeerMessage.Room(in.varint());
      case 49 -> new PeerMessage.Spacing(in.varint());
      case 21 -> new HubMessage.Credit(in.varint(), in.varint(), in.varint(), in.varint());
      case 28 -> new UnitMessage.Reserve(in.varint(), in.varint());
      case 29 -> new HubMessage.Reserved(in.varint());
      case 93 -> UnitMessage.Part.read(in);
      case 94 -> UnitMessage.AppendParts.read(in);
      case 95 -> HubMessage.PartsHeld.read(in);
      case 30 -> new UnitMessage.Doubt(in.count(MAX_HUBS));

      case 62 -> new UnitMessage.ShowRoster(Run.read(in));
      case 32 -> Locate.read(in);
      case 33 -> new Located(in.varint(), Certificate.read(in));
      case 34 -> new Propose(in.varint(), Certificate.read(in), in.bool());
      case 35 -> new Endorsed(in.varint(), Certificate.Endorsement.read(in));
      case 36 -> new Certified(Certificate.read(in));
      case 37 -> Ask.read(in);
      case 38 -> Cells.read(in);
      case 39 -> new Declined(in.varint());
      case 27 -> new UnitMessage.Inquiry(in.varint(), Entry.read(in));
      case 41 -> new HubMessage.Finding(in.varint(), in.list(MAX_ITEMS, Seal::read));
      case 50 -> ConfirmMessage.Confirm.read(in);
      case 51 -> ConfirmMessage.Confirmed.read(in);
      case 52 -> new ConfirmMessage.Unconfirmed(in.i64(), in.bool());
      case 53 -> new PeerMessage.UpdateWanted(in.varint());
      case 104 -> new InvitationMessage.Present(DeviceClaim.read(in), Signature.read(in));
      case 105 -> new InvitationMessage.AskUses(in.repeat(InvitationUses.GROUPS, Decoder::i64));
      case 106 -> InvitationMessage.TellUses.read(in);
      case ENVELOPE_TAG -> readEnvelope(in);
      case 108 -> new ServiceMessage.AskHealth(in.i64());
      case 109 ->
          new ServiceMessage.TellHealth(in.i64(), in.text(ServiceMessage.TellHealth.MAX_BYTES));
      case 110 -> new GrantMessage.AskDenials(in.varint(), Entry.read(in));
      case 111 -> new GrantMessage.TellDenials(in.varint(), Denials.read(in));
      case 112 -> OwnLogMessage.AskRecords.read(in);
      case 113 -> OwnLogMessage.TellRecords.read(in);
      case 114 -> new OwnLogMessage.AskEnds(in.i64());
      case 115 -> new OwnLogMessage.TellEnds(in.list(Roster.MAX_BRANCHES, Run::read));
      case 116 -> new OwnLogMessage.AskEarlierDenials(Entry.read(in));
      case 117 -> new OwnLogMessage.TellEarlierDenials(Entry.read(in), in.optional(Denials::read));
      default -> AttachmentMessage.read(tag, in);
    };
  }

  private static Message readEnvelope(Decoder in) {
    int tag = in.u8();
    MalformedException.require(tag != ENVELOPE_TAG, "envelopes do not nest");
    return new ServiceMessage.Envelope(read(tag, in), Signature.read(in));
  }

  static void writeHubs(List<Integer> hubs, Encoder out) {
    out.list(hubs, (hub, to) -> to.varint(hub));
  }

  static List<Integer> readHubs(Decoder in) {
    return in.list(MAX_HUBS, from -> from.count(MAX_HUBS));
  }
}
