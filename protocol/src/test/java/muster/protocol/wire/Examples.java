package muster.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.claim.Inventory;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Confirmation;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;
import muster.protocol.grant.Denials;
import muster.protocol.grant.LogPositions;
import muster.protocol.invite.DeviceClaim;
import muster.protocol.invite.InvitationUses;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.share.ShareReceipts;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Echo;
import muster.protocol.view.Statement;
import muster.transport.circuit.CircuitClock;

/** Every type of message, with fields that all differ, so that swapping two would show. */
final class Examples {
  private static final long UNIT = 3L << 32 | 0xcafe;
  private static final Signature SIGNATURE = Signature.of("s".repeat(64).getBytes(UTF_8));
  private static final DeviceClaim CLAIM =
      new DeviceClaim(UNIT, SigningKey.fromSeed(new byte[32]).verifyingKey(), SIGNATURE);
  private static final Entry ROSTER = new Entry(0, 2, hash(1));
  private static final Entry ENTRY = new Entry(UNIT, 300, hash(2));
  private static final Head HEAD = new Head(UNIT, 3, hash(3), -4, SIGNATURE);
  private static final Seal SEAL = new Seal(HEAD, 2, List.of(hash(4)));
  private static final Bytes BYTES = Bytes.of(new byte[] {1, 2, 3});
  private static final List<Hash> PATH = List.of(hash(5), hash(6));
  private static final FieldRecord RECORD =
      FieldRecord.of(
          "supply",
          "water",
          Op.ADD,
          5,
          "request",
          List.of(new RecordId(UNIT, 0, hash(7))),
          "-40".getBytes(UTF_8),
          new byte[] {9});
  private static final Run RUN = new Run(1, Peaks.EMPTY.append(hash(8)), List.of(RECORD), SEAL);
  private static final Standing STANDING =
      new Standing(ROSTER, 1, true, List.of(new LossNotice(2, hash(9), SIGNATURE)), List.of(UNIT));
  private static final Receipt RECEIPT = new Receipt(7, hash(10), List.of(1, 4), SIGNATURE);
  private static final Inventory INVENTORY =
      new Inventory(
          new Inventory.Fields(
              1, 1L << 40, -3, 4, hash(11), 5, hash(12), hash(13), hash(14), 6, hash(15)),
          SIGNATURE);

  private Examples() {}

  static List<Message> all() {
    return Stream.of(ofUnits(), ofPeers(), ofSampling(), ofAttachments())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Message> ofAttachments() {
    Attached attached = new Attached(UNIT, 4, "photo", new Attachment(hash(1), 5, "image/png"));
    ShareName name = attached.name(2, 7);
    List<Certificate.Endorsement> signed = List.of(new Certificate.Endorsement(6, SIGNATURE));
    Coding coding = new Coding(attached, 2, 7, 3, List.of(PATH), signed);
    return List.of(
        new AttachmentMessage.Upload(1, attached),
        new AttachmentMessage.UploadPart(1, 2, BYTES),
        new AttachmentMessage.UploadTaken(1, 2),
        new AttachmentMessage.UploadSaved(1, new ShareReceipts(name, signed)),
        new AttachmentMessage.UploadRefused(1, "no"),
        new AttachmentMessage.CheckCoding(1, coding),
        new AttachmentMessage.KeepShare(1, coding, AttachmentMessage.KeepShare.Purpose.NEW),
        new AttachmentMessage.KeepShare(1, coding, AttachmentMessage.KeepShare.Purpose.RESTORE),
        new AttachmentMessage.KeepShare(1, coding, AttachmentMessage.KeepShare.Purpose.REPAIR),
        new AttachmentMessage.DoubtShares(1),
        new AttachmentMessage.AskRoom(1, 2, 3),
        new AttachmentMessage.SignShares(1, hash(3), 2, true),
        new AttachmentMessage.SendCoding(1, name),
        new AttachmentMessage.SendColumn(1, 3, 4, name, 0, Coding.MAX_COLUMN_BYTES),
        new AttachmentMessage.SendColumn(1, 3, 4, name, 5, 6),
        new AttachmentMessage.SendCells(1, 3, List.of(4, 5), name),
        new AttachmentMessage.CompareShares(1, name, attached.name(3, 8), hash(4)),
        new AttachmentMessage.AskHandOver(1),
        new AttachmentMessage.RelayHandOver(1, List.of(2, 3)),
        new AttachmentMessage.AskErased(1, 2),
        new AttachmentMessage.Response(1, BYTES));
  }

  private static List<Message> ofUnits() {
    Receipt other = new Receipt(8, hash(16), List.of(), SIGNATURE);
    return List.of(
        new Message.Ping(),
        new Message.StandingBody(STANDING),
        new UnitMessage.Hello(ROSTER, ENTRY, true, 70_000, ReleaseLevel.V0_4),
        new UnitMessage.Hello(ROSTER, ENTRY, false, 0, ReleaseLevel.V0_5),
        new UnitMessage.Part(-7, 4_096, Bytes.utf8("part")),
        new UnitMessage.AppendParts(Peaks.EMPTY, SEAL, true, 3),
        new HubMessage.PartsHeld(-7, 4_096),
        new UnitMessage.Append(RUN, true),
        new UnitMessage.Doubt(3),
        new UnitMessage.ShowRoster(RUN.withBefore(null)),
        new UnitMessage.Reserve(200_000, 900_000),
        new HubMessage.Reserved(900_000),
        new InvitationMessage.Present(CLAIM, SIGNATURE),
        new InvitationMessage.AskUses(Collections.nCopies(InvitationUses.GROUPS, -7L)),
        new InvitationMessage.TellUses(List.of(new InvitationUses.Use(CLAIM, true))),
        new ServiceMessage.Envelope(new ServiceMessage.AskHealth(3), SIGNATURE),
        new ServiceMessage.AskHealth(3),
        new ServiceMessage.TellHealth(3, "{}"),
        new GrantMessage.AskDenials(7, RUN.head().entry()),
        new OwnLogMessage.AskRecords(RUN.head().entry(), 0, 1),
        new OwnLogMessage.AskEarlierDenials(RUN.head().entry()),
        new OwnLogMessage.TellEarlierDenials(RUN.head().entry(), Denials.ofEmptyLog(7)),
        new OwnLogMessage.AskEnds(7),
        new OwnLogMessage.TellEnds(List.of(RUN.withoutRecords())),
        new OwnLogMessage.TellRecords(
            new OwnLogMessage.AskRecords(RUN.head().entry(), 0, 1),
            Peaks.EMPTY,
            RUN.records(),
            List.of(Hash.ZERO)),
        new GrantMessage.TellDenials(
            7,
            new Denials(
                RUN.head().entry(),
                900,
                new LogPositions(3, List.of(new LogPositions.Range(1, 3))),
                LogPositions.NONE)),
        new HubMessage.RosterUpdate(RUN.withBefore(null)),
        new HubMessage.Welcome(
            List.of(ENTRY), List.of(SEAL), List.of(new HubMessage.Kept(1, ENTRY))),
        new HubMessage.Accepted(ENTRY),
        new UnitMessage.Inquiry(2, ENTRY),
        new HubMessage.Finding(2, List.of(SEAL)),
        new HubMessage.Receipts(300, null, 1, 4, PATH, List.of(RECEIPT)),
        new HubMessage.Receipts(300, -7L, 1, 4, PATH, List.of(RECEIPT, RECEIPT, other)),
        new HubMessage.Fill(3, Long.MAX_VALUE),
        new HubMessage.Credit(100_000, 30, 250, 120),
        new HubMessage.Refused(HubMessage.Refused.Cause.DISK_FULL, "déjà plein"));
  }

  private static List<Message> ofPeers() {
    Echo echo = new Echo(9, PATH, 11, true);
    Echo direct =
        new Echo(
            9, List.of(), 11, false, new Echo.Direct(-3, new CircuitClock.Reading(-4, 5), true));
    Want named = new Want(UNIT, 1, 2, hash(17), List.of(ENTRY));
    Want longest = new Want(UNIT, 3, 4, null, List.of());
    return List.of(
        new PeerMessage.Greeting(new Statement(INVENTORY, STANDING), false),
        new PeerMessage.Greeting(null, true),
        new PeerMessage.RoutedGreeting(new PeerMessage.Greeting(null, true), -7, SIGNATURE),
        new PeerMessage.Bundle(1, 2, List.of(RUN), List.of(ENTRY), List.of(HEAD)),
        new PeerMessage.BundleReceipt(2, Hash.ZERO, RECEIPT),
        new PeerMessage.InventoryUpdate(INVENTORY, 0, BYTES, List.of(ROSTER, ENTRY), echo),
        new PeerMessage.InventoryUpdate(
            INVENTORY, INVENTORY.counter() - 2, BYTES, List.of(), direct),
        new PeerMessage.Explain(List.of(0L, UNIT)),
        new PeerMessage.Resync(true),
        new PeerMessage.UpdateWanted(7),
        new PeerMessage.Signing(true),
        new PeerMessage.Room(70_000),
        new PeerMessage.Spacing(900),
        new PeerMessage.Pull(1, Lane.BULK, Wire.MAX_RUN_BYTES, List.of(named, longest)),
        new PeerMessage.Pulled(1, List.of(RUN)),
        new PeerMessage.Pull(1, Lane.BULK, 99, List.of(longest), 1_024, new RecordPart.Start(4, 7)),
        new PeerMessage.Pulled(1, List.of(), new RecordPart(RUN.seal(), 9_000, 7, BYTES)),
        new PeerMessage.Offer(UNIT, 5),
        ConfirmMessage.Confirm.of(
            -7, Hash.ZERO, new long[] {2, 0, 9}, List.of(Entry.empty(5)), List.of(Bytes.utf8("q"))),
        new ConfirmMessage.Confirmed(
            -7, Hash.ZERO, new Confirmation(3, Signature.of(new byte[Signature.BYTES]))),
        new ConfirmMessage.Unconfirmed(-7, true),
        new PeerMessage.RouteQuery(List.of(5, 6)),
        new PeerMessage.RouteOffer(List.of(List.of(5), List.of(7, 6))),
        new PeerMessage.Routed(List.of(1, 2, 3), new PeerMessage.Resync(false)));
  }

  private static List<Message> ofSampling() {
    Stripe stripe = new Stripe(UNIT, 3, 9, hash(18), 4_000, 2);
    Certificate.Endorsement endorsement = new Certificate.Endorsement(5, SIGNATURE);
    Certificate certificate = new Certificate(stripe, 1, PATH, List.of(endorsement));
    return List.of(
        new SampleMessage.Locate(1, UNIT, 2, 3, true, Entry.empty(UNIT)),
        new SampleMessage.Located(1, certificate),
        new SampleMessage.Propose(1, certificate, true),
        new SampleMessage.Endorsed(1, endorsement),
        new SampleMessage.Certified(certificate),
        new SampleMessage.Ask(1, stripe, 2, hash(19), List.of(0, 7), true),
        new SampleMessage.Cells(1, List.of(new Cell(7, BYTES, PATH)), SEAL),
        new SampleMessage.Declined(1));
  }

  private static Hash hash(int number) {
    return Hash.of(new byte[] {(byte) number});
  }
}
