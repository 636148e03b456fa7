package muster.depot.pouch;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import muster.api.pouch.MirrorOrder;
import muster.api.pouch.Parcel;
import muster.client.attach.AttachmentFolder;
import muster.client.attach.CarriedFiles;
import muster.client.outbox.KeptLog;
import muster.client.outbox.OutboxInspector;
import muster.client.unit.GivenBack;
import muster.client.unit.OfflineAccess;
import muster.client.unit.UnitFolder;
import muster.depot.mirror.Mirror;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.share.Attached;
import muster.protocol.unit.Signer;
import muster.protocol.unit.UnitLog.Stretch;
import muster.protocol.wire.UnitMessage;

/**
 * Copies what a unit has not saved into a pouch, and what hubs may have lost. It only reads the
 * unit's folder, and takes no records out of the pouch.
 */
public final class Packer {
  private final UnitFolder unit;
  private final Pouch pouch;
  private final Signer signer;

  /** One time for all heads, since hubs take a unit whose heads keep time for one that is live. */
  private final Moment signedAt = new Moment(System.nanoTime(), System.currentTimeMillis());

  private final List<FieldRecord> batch = new ArrayList<>();
  private final List<String> leftOut = new ArrayList<>();
  private Peaks start = Peaks.EMPTY;
  private Peaks end = Peaks.EMPTY;
  private long next;
  private long batchBytes;
  private long records;
  private Leaving leaving = _ -> {};

  /** Where the records end that go, which is sooner if the stick fills. */
  private long given;

  /**
   * What went in.
   *
   * @param mirror whether it asks for an edition
   * @param leftOut a sentence for all that could not go
   */
  public record Packed(long records, int files, boolean mirror, List<String> leftOut) {}

  /** See {@link OfflineAccess#giveOut}. */
  public interface Leaving {
    void giveOut(Entry end) throws IOException;
  }

  /** {@code unit} is to be read after {@link OfflineAccess#protectQueue}, for its newest roster. */
  public Packer(UnitFolder unit, Pouch pouch) {
    this.unit = unit;
    this.pouch = pouch;
    this.signer = unit.signer();
  }

  /** The files of the records that have gone in, and the order for a mirror. */
  public Packed putRest(Mirror mirror) throws IOException {
    AttachmentFolder folder = new AttachmentFolder(unit.path());
    AttachmentFolder.Unsaved unsaved = folder.unsaved();
    unsaved.damaged().forEach(note -> leftOut.add(note.advice()));
    int files = 0;
    for (Attached each : unsaved.files()) {
      boolean goes = each.unit() != signer.unit() || each.position() < given;
      files += goes && !each.isErasedBy(unit.roster().erasures()) && putFile(each, folder) ? 1 : 0;
    }
    return new Packed(records, files, putOrder(mirror), leftOut);
  }

  /** Comes first. {@code size} is what {@link OfflineAccess#protectQueue} has returned. */
  public void putRecords(long size, Leaving told) throws IOException {
    given = size;
    leaving = told;
    next = Math.min(size, Math.min(saved(), GivenBack.size(unit)));
    KeptLog.on(unit.disk(), signer.unit()).read(next, size, this::add);
    skipTo(size);
    flush();
  }

  /** A running unit lets go of records that are saved meanwhile. Any other gap is damage. */
  private void skipTo(long position) throws IOException {
    if (position > next) {
      flush();
      if (position > saved()) {
        throw new IOException(
            "The outbox cannot be read at record "
                + next
                + ", so the pouch lacks the rest. Try again.");
      }
    }
  }

  private long saved() throws IOException {
    return OutboxInspector.peek(unit.disk(), signer.unit()).saved();
  }

  private void add(Peaks before, FieldRecord record, Peaks after) throws IOException {
    skipTo(before.size());
    next = after.size();
    start = batch.isEmpty() ? before : start;
    end = after;
    batch.add(record);
    batchBytes += record.encodedSize();
    if (batchBytes >= Parcel.CONTENT_BYTES) {
      flush();
    }
  }

  private void flush() throws IOException {
    if (batch.isEmpty()) {
      return;
    }
    var stretch = new Stretch(start, unit.roster().erasures().applyTo(List.copyOf(batch)), end);
    Run run = signer.run(stretch, false, signedAt);
    Encoder plain = new Encoder();
    new UnitMessage.Append(run, true).write(plain);
    if (run.start() < given) {
      try {
        pouch.requireRoomFor(batchBytes);
        pouch.put(
            Pouch.nameOfRecords(run.start(), run.head()),
            parcel(new Parcel.Records(run.head()), plain),
            () -> leaving.giveOut(run.head().entry()));
        records += batch.size();
      } catch (IOException e) {
        leaveOut("the records from seq %d on".formatted(run.start()), e);
        given = run.start();
      }
    }
    batch.clear();
    batchBytes = 0;
  }

  private boolean putFile(Attached attached, AttachmentFolder folder) throws IOException {
    if (!folder.hasSound(attached.file().hash())) {
      if (folder.unsaved().files().contains(attached)) {
        leftOut.add(
            "The file %s of seq %d is missing or damaged. Attach it again."
                .formatted(attached.file().hash(), attached.position()));
      }
      return false;
    }
    long nonce = new CarriedFiles(unit.path(), unit.key()).nonceOf(attached);
    long size = attached.file().size();
    boolean isThere = pouch.hasParcel(Pouch.nameOfPart(signer.unit(), nonce, size - 1));
    try (InputStream in = Files.newInputStream(folder.pathOf(attached.file()))) {
      // Parts that are there already are replaced one at a time.
      pouch.requireRoomFor(isThere ? Math.min(size, Parcel.CONTENT_BYTES) : size);
      for (long offset = 0;
          offset == 0 || offset < attached.file().size();
          offset += Parcel.CONTENT_BYTES) {
        Encoder plain = new Encoder();
        attached.write(plain);
        put(
            Pouch.nameOfPart(signer.unit(), nonce, offset),
            new Parcel.FilePart(attached, nonce, offset),
            plain.bytes(in.readNBytes(Parcel.CONTENT_BYTES)));
      }
      return true;
    } catch (IOException e) {
      // A running unit deletes a file that is saved meanwhile.
      if (!(e instanceof NoSuchFileException) || folder.unsaved().files().contains(attached)) {
        leaveOut("the file %s of seq %d".formatted(attached.file().hash(), attached.position()), e);
      }
      if (!isThere) {
        pouch.dropParts(Pouch.nameOfFile(signer.unit(), nonce), size);
      }
      return false;
    }
  }

  private void leaveOut(String what, IOException cause) {
    leftOut.add("The pouch lacks %s (%s).".formatted(what, cause.getMessage()));
  }

  /** Records matter more, so a mirror that cannot be ordered stops nothing. */
  private boolean putOrder(Mirror mirror) throws IOException {
    MirrorOrder order = null;
    try {
      order = mirror.order(unit);
    } catch (IOException e) {
      leftOut.add("The pouch will bring no mirror. " + e.getMessage());
    }
    try {
      if (order == null) {
        pouch.wipe(Pouch.nameOfMirror(signer.unit()));
        return false;
      }
      pouch.requireRoomFor(0);
      Encoder plain = new Encoder();
      order.write(plain);
      put(Pouch.nameOfMirror(signer.unit()), new Parcel.ForMirror(), plain);
      return true;
    } catch (IOException e) {
      leaveOut("the order for a mirror", e);
      return false;
    }
  }

  private void put(String name, Parcel.Label label, Encoder plain) throws IOException {
    pouch.put(name, parcel(label, plain), () -> {});
  }

  private Parcel parcel(Parcel.Label label, Encoder plain) {
    return Parcel.pack(label, plain, signer.unit(), unit.claim(), unit.key(), unit.roster());
  }
}
