package muster.client.attach;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import muster.proof.log.Attachment;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.attach.Uploader;
import muster.protocol.share.Attached;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEvent;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Uploader} on a thread of its own, so that no file delays the unit's records. */
public final class UploadRunner {
  private static final int POLL_MILLIS = 50;
  private static final int MAX_INPUTS = 1_024;

  /** The part of the unit that saves records. Each call is safe on any thread. */
  public interface RecordSide {
    /** The link in use, or {@link Uploader#NO_LINK}. */
    long link();

    Roster roster();

    Progress progress();

    void send(long link, Message message);

    void handle(UnitEvent event);
  }

  private final Attachments attachments;
  private final RecordSide unit;
  private final Supplier<Moment> clock;
  private final Uploader uploader = new Uploader(new FolderSource(), new SecureRandom());
  private final BlockingQueue<Runnable> inputs = new LinkedBlockingQueue<>(MAX_INPUTS);
  private volatile boolean stopped;

  /** That of the roster by which the last message was checked. */
  private long lastLoss;

  public UploadRunner(Attachments attachments, RecordSide unit, Supplier<Moment> clock) {
    this.attachments = attachments;
    this.unit = unit;
    this.clock = clock;
    attachments.setLastLoss(() -> SavedMarks.lastLossIn(unit.roster()));
  }

  /** It never blocks. A message that finds no room is dropped, and its upload resumes later. */
  public void receive(AttachmentMessage message) {
    boolean _ = inputs.offer(() -> check(message));
  }

  private void check(AttachmentMessage message) {
    Roster roster = unit.roster();
    lastLoss = SavedMarks.lastLossIn(roster);
    uploader.receive(message, roster, clock.get().millis());
  }

  /** Returns once it is stopped. */
  public void run() {
    attachments.whenNoted(this::wake);
    try {
      while (!stopped) {
        Runnable input =
            attachments.isIdle() ? inputs.take() : inputs.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
        if (input != null && !stopped) {
          input.run();
        }
        attachments.markQueued(unit.progress().queued());
        dropErased();
        uploader.advance(unit.link(), clock.get().millis());
        attachments.setTrouble(uploader.trouble());
      }
    } catch (InterruptedException _) {
      stop();
    }
  }

  public void stop() {
    stopped = true;
    attachments.close();
    wake();
  }

  private void dropErased() {
    Erasures orders = unit.roster().erasures();
    try {
      attachments.erase(orders);
    } catch (IOException _) {
      // It is tried again in a moment.
    }
    uploader.forget(attached -> attached.isErasedBy(orders) || !attachments.isDue(attached));
  }

  private void wake() {
    boolean _ = inputs.offer(() -> {});
  }

  private final class FolderSource implements Uploader.Source {
    @Override
    public Iterable<Attached> ready() {
      return attachments.ready(unit.progress().saved());
    }

    @Override
    public byte @Nullable [] read(Attachment file, long offset, int length) {
      try (InputStream in = Files.newInputStream(attachments.pathOf(file))) {
        in.skipNBytes(offset);
        byte[] part = in.readNBytes(length);
        return part.length == length ? part : null;
      } catch (IOException _) {
        attachments.unreadable(file);
        return null;
      }
    }

    @Override
    public void saved(Attached attached) {
      try {
        attachments.saved(attached, unit.progress().saved(), lastLoss);
      } catch (IOException _) {
        // A note that stays only has the receipts asked for again at the next start.
      }
    }

    @Override
    public void send(long link, AttachmentMessage message) {
      unit.send(link, message);
    }

    @Override
    public void taken(long link, long bytes) {
      unit.handle(new UnitEvent.Uploaded(link, bytes));
    }

    @Override
    public void leave(long link) {
      unit.handle(new UnitEvent.Closed(link, "did not save the attachments"));
    }
  }
}
