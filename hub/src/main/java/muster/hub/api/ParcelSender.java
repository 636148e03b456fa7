package muster.hub.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.api.pouch.ParcelReply.Declined;
import muster.client.read.ApiException;
import muster.hub.net.CarriedSession;
import muster.proof.claim.Copies;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.unit.CarriedReceipts;
import muster.protocol.unit.SharedChecks;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.Upload;
import muster.protocol.wire.AttachmentMessage.UploadPart;
import muster.protocol.wire.AttachmentMessage.UploadRefused;
import muster.protocol.wire.AttachmentMessage.UploadSaved;
import muster.protocol.wire.AttachmentMessage.UploadTaken;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;

/** Says to this hub what a unit would, in order to have one parcel's records or bytes saved. */
final class ParcelSender {
  private static final Duration WAIT = Duration.ofSeconds(20);

  /** Records before the parcel's may be on their way from other hubs. */
  private static final Duration GAP_WAIT = Duration.ofSeconds(3);

  private final CarriedSession session;
  private final Supplier<Roster> roster;
  private final SharedChecks checks = new SharedChecks();
  private long deadlineNanos = System.nanoTime() + WAIT.toNanos();

  ParcelSender(CarriedSession session, Supplier<Roster> roster) {
    this.session = session;
    this.roster = roster;
  }

  ParcelReply records(Run run) throws ApiException, InterruptedException {
    // Records keep their hashes, so this takes the work off the event loop.
    FieldRecord.leafHashes(run.records());
    session.send(new UnitMessage.Hello(roster.get().entry(), run.head().entry(), false));
    var gathered = new CarriedReceipts(run.head(), new ArrayList<>(), new ArrayList<>());
    Set<Integer> doubted = new HashSet<>();
    boolean gap = false;
    for (Message message; (message = session.next(deadlineNanos)) != null; ) {
      switch (message) {
        case HubMessage.Refused refused -> {
          return new Declined(refused.text());
        }
        case HubMessage.Welcome welcome -> {
          boolean isHeld =
              !welcome.ahead().isEmpty() || welcome.tips().contains(run.head().entry());
          session.send(new UnitMessage.Append(isHeld ? run.withoutRecords() : run, true));
        }
        case HubMessage.Fill _ -> {
          deadlineNanos = gap ? deadlineNanos : System.nanoTime() + GAP_WAIT.toNanos();
          gap = true;
        }
        case Message.StandingBody(Standing standing) -> gathered.standings().add(standing);
        case HubMessage.Receipts receipts -> {
          gathered.receipts().add(receipts);
          List<Integer> bad = new ArrayList<>();
          if (gathered.count(roster.get(), checks, bad::add).saved()) {
            return new ParcelReply.RecordsSaved(gathered);
          }
          bad.removeIf(hub -> !doubted.add(hub));
          bad.forEach(hub -> session.send(new UnitMessage.Doubt(hub)));
          if (!bad.isEmpty() || !gathered.canCheck(receipts)) {
            session.send(new UnitMessage.Append(run.withoutRecords(), true));
          }
        }
        default -> {}
      }
    }
    if (gap) {
      return new Declined("the hub lacks records of this log before seq " + run.start());
    }
    Copies copies = gathered.count(roster.get(), checks, _ -> {});
    throw new ApiException(
        503, "The hub got only %d of %d receipts in time.".formatted(copies.have(), copies.need()));
  }

  /** {@code bytes} are those of the file from the label's offset on. */
  ParcelReply file(Attached attached, Parcel.FilePart label, byte[] bytes)
      throws ApiException, InterruptedException {
    if (attached.isErasedBy(roster.get().erasures())) {
      return new ParcelReply.FileErased(attached);
    }
    long end = label.offset() + bytes.length;
    long sent = 0;
    session.send(new Upload(label.nonce(), attached));
    for (Message message; (message = session.next(deadlineNanos)) != null; ) {
      switch (message) {
        case UploadSaved saved -> {
          return new ParcelReply.FileSaved(saved.id(), saved.receipts());
        }
        case UploadRefused refused -> {
          return new Declined(refused.reason());
        }
        case HubMessage.Refused refused -> {
          return new Declined(refused.text());
        }
        case UploadTaken(long id, long taken) when taken < attached.file().size() -> {
          if (taken < label.offset() || taken >= end) {
            return new ParcelReply.FileBegun(taken);
          }
          for (sent = Math.max(sent, taken);
              sent < Math.min(end, taken + AttachmentMessage.WINDOW_BYTES); ) {
            int from = (int) (sent - label.offset());
            int to = Math.min(bytes.length, from + AttachmentMessage.PART_BYTES);
            session.send(new UploadPart(id, sent, Bytes.of(Arrays.copyOfRange(bytes, from, to))));
            sent += to - from;
          }
        }
        default -> {}
      }
    }
    throw new ApiException(503, "The hub has not saved that file in time, and goes on trying.");
  }
}
