package muster.protocol.attach;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import muster.proof.log.UnitId;
import muster.proof.roster.UnitInfo;
import muster.protocol.attach.ShareOffers.Reason;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.Upload;
import muster.protocol.wire.AttachmentMessage.UploadPart;
import muster.protocol.wire.AttachmentMessage.UploadRefused;
import muster.protocol.wire.AttachmentMessage.UploadSaved;
import muster.protocol.wire.AttachmentMessage.UploadTaken;

/**
 * Takes files from units into drafts, has each spread once it is whole, and returns the receipts.
 */
final class UploadService {
  private static final int MAX_OF_A_UNIT = 16;
  private static final String TOO_FEW_HUBS = "too few hubs take their shares";

  /** A record that is saved may take a moment to show at this hub. */
  private static final long RECORD_WAIT_MILLIS = 3_000;

  private final ShareContext context;
  private final OwnShares own;
  private final ShareRoom room;
  private final Dispersals dispersals;
  private final ShareOffers offers;
  private final Drafts drafts;

  /** By the unit that sends them, the least recently begun first. */
  private final Map<Long, List<Arriving>> uploads = new LinkedHashMap<>();

  private enum Step {
    /** Nothing happens until the unit asks again. */
    IDLE,
    AWAITS_RECORD,
    TAKES_BYTES,
    SPREADS
  }

  UploadService(
      ShareContext context,
      OwnShares own,
      ShareRoom room,
      Dispersals dispersals,
      ShareOffers offers,
      Drafts drafts) {
    this.offers = offers;
    this.drafts = drafts;
    this.context = context;
    this.own = own;
    this.room = room;
    this.dispersals = dispersals;
  }

  void receive(long unit, AttachmentMessage.OfUnit message, Consumer<AttachmentMessage> reply) {
    List<Arriving> ofUnit = uploads.computeIfAbsent(unit, _ -> new ArrayList<>());
    switch (message) {
      case UploadPart part ->
          ofUnit.stream()
              .filter(each -> each.id == part.id())
              .forEach(each -> each.take(part, reply));
      case Upload(long id, Attached attached) -> {
        String draft =
            "upload-%x-%d-%s".formatted(unit, attached.file().size(), attached.name(0, 0).text());
        Arriving upload =
            ofUnit.stream()
                .filter(each -> each.draft.equals(draft))
                .findAny()
                .orElseGet(() -> new Arriving(draft, unit == UnitId.ROSTER, attached, reply));
        UnitInfo sender = context.roster.unit(unit);
        if (sender != null && sender.revoked()) {
          reply.accept(new UploadRefused(id, "the unit is revoked"));
        } else if (context.hasErased(attached)) {
          reply.accept(new UploadRefused(id, "its record has been erased"));
        } else if (ofUnit.remove(upload) || makeRoom(ofUnit)) {
          ofUnit.add(upload);
          upload.begin(id, attached, reply);
        } else {
          reply.accept(new UploadRefused(id, "the hub is busy with this unit's other files"));
        }
      }
    }
  }

  void tick() {
    for (List<Arriving> ofUnit : uploads.values()) {
      ofUnit.forEach(Arriving::advance);
      ofUnit.removeIf(Arriving::isOver);
    }
    uploads.values().removeIf(List::isEmpty);
  }

  /** Drafts count toward no unit's share of the disk, so each unit has only a few. */
  private boolean makeRoom(List<Arriving> ofUnit) {
    if (ofUnit.stream().filter(each -> !each.saved).count() < MAX_OF_A_UNIT) {
      return true;
    }
    Optional<Arriving> oldest =
        ofUnit.stream().filter(each -> each.step != Step.SPREADS).findFirst();
    oldest.ifPresent(upload -> {
      ofUnit.remove(upload);
      drafts.delete(upload.draft);
    });
    return oldest.isPresent();
  }

  private final class Arriving {
    final String draft;

    /** Whether an administrator brings it, whom no unit's limit binds. */
    final boolean restores;

    Attached attached;
    Consumer<AttachmentMessage> reply;
    long id;
    Step step = Step.IDLE;
    long taken;
    long heardAtMillis;
    boolean saved;

    /** How often receipts have been wanted since the call that is under way began, and with it. */
    int calls;

    Arriving(String draft, boolean restores, Attached attached, Consumer<AttachmentMessage> reply) {
      this.restores = restores;
      this.draft = draft;
      this.attached = attached;
      this.reply = reply;
    }

    void begin(long newId, Attached named, Consumer<AttachmentMessage> newReply) {
      id = newId;
      attached = named;
      reply = newReply;
      saved = false;
      heardAtMillis = context.millis;
      if (step != Step.SPREADS) {
        step = Step.AWAITS_RECORD;
      }
      if (own.namesOf(named.file().hash()).stream().anyMatch(this::isOfThis)) {
        callForReceipts();
      }
      advance();
    }

    void advance() {
      long quietMillis = context.millis - heardAtMillis;
      if (step == Step.AWAITS_RECORD && calls == 0) {
        if (context.host.holds(attached)) {
          open();
        } else if (quietMillis > RECORD_WAIT_MILLIS) {
          refuse("the hub has no record that names " + attached.file().hash());
        }
      }
      if (step == Step.TAKES_BYTES && taken >= attached.file().size()) {
        Reason reason = restores ? Reason.INGEST : Reason.UPLOAD;
        step =
            dispersals.start(attached, draft, reason, this::callForReceipts, this::turnedOut)
                ? Step.SPREADS
                : step;
      }
    }

    boolean isOver() {
      return step != Step.SPREADS && (saved || context.millis - heardAtMillis > Drafts.KEEP_MILLIS);
    }

    void open() {
      drafts.use(draft, attached);
      taken = context.disk.size(draft);
      if (hasRoom(attached.file().size() - taken) && (restores || offers.enoughAdmit(attached))) {
        drafts.label(draft, attached);
        step = Step.TAKES_BYTES;
        reply.accept(new UploadTaken(id, taken));
      } else {
        refuse(
            restores
                ? "the hub's disk is full"
                : "the hub has no room for more of this unit's attachments");
      }
    }

    boolean hasRoom(long bytes) {
      return restores ? room.fits(bytes) : room.admits(attached.unit(), bytes);
    }

    void take(UploadPart part, Consumer<AttachmentMessage> newReply) {
      reply = newReply;
      int length = part.bytes().length();
      if (step != Step.TAKES_BYTES
          || part.offset() != taken
          || length > attached.file().size() - taken) {
        return;
      }
      heardAtMillis = context.millis;
      if (!hasRoom(length) || !drafts.append(draft, attached, part.bytes().toArray())) {
        refuse("the hub cannot write the file");
        return;
      }
      taken += length;
      reply.accept(new UploadTaken(id, taken));
      advance();
    }

    void turnedOut(Dispersal.Outcome outcome) {
      if (outcome == Dispersal.Outcome.STALLED) {
        reply.accept(new UploadRefused(id, TOO_FEW_HUBS));
        return;
      }
      step = Step.IDLE;
      if (outcome != Dispersal.Outcome.TOO_FEW_HUBS || saved) {
        drafts.delete(draft);
      }
      switch (outcome) {
        case SPREAD -> callForReceipts();
        case WRONG_BYTES -> refuse("the bytes sent do not have the hash " + attached.file().hash());
        default -> refuse(TOO_FEW_HUBS);
      }
    }

    void callForReceipts() {
      if (saved || calls++ > 0) {
        return;
      }
      long nonce = id;
      new ShareCall(
              context,
              nonce,
              this::isOfThis,
              found -> {
                boolean again = calls > 1 || nonce != id;
                calls = 0;
                Optional<Signers> enough =
                    found.codings().stream()
                        .filter(each -> each.save() && isOfThis(each.receipts().name()))
                        .findFirst();
                if (enough.isPresent() && nonce == id) {
                  saved = true;
                  reply.accept(new UploadSaved(id, enough.get().receipts()));
                  if (step != Step.SPREADS) {
                    step = Step.IDLE;
                    drafts.delete(draft);
                  }
                } else if (again) {
                  callForReceipts();
                } else if (step == Step.IDLE) {
                  refuse("too few hubs have signed for their shares");
                }
              })
          .start(attached.file().hash(), true);
    }

    boolean isOfThis(ShareName name) {
      return attached.isCodedAs(name);
    }

    void refuse(String reason) {
      step = Step.IDLE;
      reply.accept(new UploadRefused(id, reason));
    }
  }
}
