package muster.protocol.attach;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.Upload;
import muster.protocol.wire.AttachmentMessage.UploadPart;
import muster.protocol.wire.AttachmentMessage.UploadRefused;
import muster.protocol.wire.AttachmentMessage.UploadSaved;
import muster.protocol.wire.AttachmentMessage.UploadTaken;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/**
 * Sends a unit's files over the link that its records use, and calls one saved only on receipts
 * that it has checked. One thread uses it, and calls {@link #advance} often while files wait.
 */
public final class Uploader {
  public static final long NO_LINK = -1;

  private static final int MAX_UPLOADS = 8;
  private static final long STALL_MILLIS = 15_000;
  private static final long MAX_RETRY_MILLIS = 60_000;

  /** What is sent ahead takes the link about this long, so a break or a stall wastes no more. */
  private static final long WINDOW_SECONDS = 8;

  private static final int FIRST_WINDOW_BYTES = 8 << 10;
  private static final int LEAST_WINDOW_BYTES = 2 << 10;
  private static final int PARTS_IN_WINDOW = 8;

  /** The unit around it. */
  public interface Source {
    /** The unsaved attachments whose records are saved, oldest first. */
    Iterable<Attached> ready();

    /** Null if the file cannot be read. */
    byte @Nullable [] read(Attachment file, long offset, int length);

    void saved(Attached attached);

    void send(long link, AttachmentMessage message);

    /** Tells how many bytes of unsaved files that link's hub has, for the unit to return to. */
    default void taken(long link, long bytes) {}

    /** Asks for another hub. */
    void leave(long link);
  }

  private static final class Sending {
    final Attached attached;
    long taken;
    long sent;

    /** Whether the hub has said where to go on from. */
    boolean begun;

    Sending(Attached attached) {
      this.attached = attached;
    }
  }

  private record Postponed(long untilMillis, long forMillis) {}

  private final Source source;
  private final RandomGenerator random;
  private final Map<Long, Sending> uploads = new LinkedHashMap<>();
  private final Map<Attached, Postponed> postponed = new LinkedHashMap<>();

  /**
   * The most that this link's hub has had of each file. To take the same bytes again is no
   * progress.
   */
  private final Map<Hash, Long> furthest = new HashMap<>();

  private final RateMeter takenRate = new RateMeter(WINDOW_SECONDS * 500, 0);

  /** The window while no rate is known. It shrinks if not even one part of it crosses. */
  private int firstWindowBytes = FIRST_WINDOW_BYTES;

  private long link = NO_LINK;
  private long movedAtMillis;
  private int stalls;
  private String trouble = "";

  /** {@code random} must be unguessable in a real unit, since it makes the receipts' nonces. */
  public Uploader(Source source, RandomGenerator random) {
    this.source = source;
    this.random = random;
  }

  /** What last went wrong since an attachment was saved, or nothing. */
  public String trouble() {
    return trouble;
  }

  /** Starts what is due, on the link that is now in use. */
  public void advance(long activeLink, long nowMillis) {
    if (activeLink != link) {
      link = activeLink;
      abandon();
      postponed.clear();
      furthest.clear();
    }
    if (uploads.isEmpty() && postponed.isEmpty()) {
      movedAtMillis = nowMillis;
    } else if (nowMillis - movedAtMillis > STALL_MILLIS << Math.min(stalls / 2, 5)) {
      abandon();
      movedAtMillis = nowMillis;
      trouble = trouble.isEmpty() ? "too few hubs have signed for their shares" : trouble;
      // Another hub needs every byte again, so this one is first asked to resume.
      if (++stalls % 4 == 0) {
        source.taken(link, 0);
        source.leave(link);
        return;
      }
    }
    // One at a time, so that files which are always refused keep no others waiting.
    if (uploads.values().stream().noneMatch(upload -> postponed.containsKey(upload.attached))) {
      postponed.entrySet().stream()
          .filter(each -> nowMillis >= each.getValue().untilMillis)
          .min(Comparator.comparingLong(each -> each.getValue().untilMillis))
          .ifPresent(due -> begin(due.getKey()));
    }
    Iterator<Attached> ready = source.ready().iterator();
    while (link != NO_LINK && uploads.size() < MAX_UPLOADS && ready.hasNext()) {
      Attached next = ready.next();
      if (!postponed.containsKey(next)) {
        begin(next);
      }
    }
  }

  private void abandon() {
    if (bytesAhead() > 0) {
      firstWindowBytes = Math.max(LEAST_WINDOW_BYTES, firstWindowBytes / 2);
    }
    uploads.clear();
  }

  private long bytesAhead() {
    return uploads.values().stream().mapToLong(each -> each.sent - each.taken).sum();
  }

  /** Gives up attachments that the source no longer has. */
  public void forget(Predicate<Attached> gone) {
    uploads.values().removeIf(upload -> gone.test(upload.attached));
    if (postponed.keySet().removeIf(gone) && postponed.isEmpty()) {
      trouble = "";
    }
  }

  private void begin(Attached next) {
    if (uploads.values().stream()
        .noneMatch(other -> other.attached.file().hash().equals(next.file().hash()))) {
      long id = random.nextLong();
      uploads.put(id, new Sending(next));
      source.send(link, new Upload(id, next));
    }
  }

  public void receive(AttachmentMessage message, Roster roster, long nowMillis) {
    long id = message.id();
    Sending upload = uploads.get(id);
    if (upload == null) {
      return;
    }
    switch (message) {
      case UploadTaken taken -> taken(upload, taken.bytes(), nowMillis);
      case UploadSaved saved when saved.receipts().save(upload.attached, roster, id) -> {
        uploads.remove(id);
        postponed.keySet().removeIf(upload.attached::sharesWith);
        furthest.remove(upload.attached.file().hash());
        movedAtMillis = nowMillis;
        stalls = 0;
        trouble = "";
        firstWindowBytes = FIRST_WINDOW_BYTES;
        source.taken(link, 0);
        source.saved(upload.attached);
      }
      case UploadRefused refused -> postpone(id, upload, refused.reason(), nowMillis);
      default -> postpone(id, upload, "the hub's receipts do not count", nowMillis);
    }
    List.copyOf(uploads.entrySet())
        .forEach(each -> sendMore(each.getKey(), each.getValue(), nowMillis));
  }

  private void taken(Sending upload, long takenBytes, long nowMillis) {
    Attachment file = upload.attached.file();
    long taken = Math.clamp(takenBytes, upload.taken, file.size());
    takenRate.add(upload.begun ? taken - upload.taken : 0, nowMillis);
    upload.begun = true;
    upload.taken = taken;
    if (taken > 0) {
      source.taken(link, uploads.values().stream().mapToLong(each -> each.taken).sum());
    }
    upload.sent = Math.max(upload.sent, upload.taken);
    if (upload.taken >= furthest.getOrDefault(file.hash(), 0L) + AttachmentMessage.PART_BYTES) {
      furthest.put(file.hash(), upload.taken);
      movedAtMillis = nowMillis;
    }
  }

  /** All uploads have one window, which the oldest fills first, so that files finish one by one. */
  private void sendMore(long id, Sending upload, long nowMillis) {
    Attachment file = upload.attached.file();
    long windowBytes =
        Math.clamp(
            (long) (WINDOW_SECONDS * takenRate.perSecond(nowMillis)),
            firstWindowBytes,
            AttachmentMessage.WINDOW_BYTES);
    long partBytes = Math.min(AttachmentMessage.PART_BYTES, windowBytes / PARTS_IN_WINDOW);
    while (upload.begun && upload.sent < file.size() && bytesAhead() < windowBytes) {
      int length = (int) Math.min(partBytes, file.size() - upload.sent);
      byte[] part = source.read(file, upload.sent, length);
      if (part == null) {
        postpone(id, upload, "the unit cannot read its copy of " + file.hash(), nowMillis);
        return;
      }
      source.send(link, new UploadPart(id, upload.sent, Bytes.of(part)));
      upload.sent += length;
    }
  }

  private void postpone(long id, Sending upload, String reason, long nowMillis) {
    uploads.remove(id);
    trouble = reason;
    Postponed last = postponed.get(upload.attached);
    long millis = last == null ? 500 : Math.min(2 * last.forMillis, MAX_RETRY_MILLIS);
    postponed.put(upload.attached, new Postponed(nowMillis + millis, millis));
  }
}
