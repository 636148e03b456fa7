package muster.lab.timed;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import muster.lab.history.Observation.OfFile;
import muster.lab.load.Alarm;
import muster.lab.load.Workload;
import muster.proof.log.Attachment;
import muster.proof.log.RecordId;
import muster.protocol.attach.Uploader;
import muster.protocol.runner.UnitRunner;
import muster.protocol.share.Attached;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.AttachmentMessage;

/**
 * A unit's real {@link Uploader}, in place of {@code client.attach}. A power cut loses its files.
 */
final class VirtualUploads implements Uploader.Source {
  private static final long POLL_NANOS = 50 * Computer.MILLI;

  private record Unsent(int serial, ByteBuffer content) {}

  private final Computer computer;
  private final Setting setting;
  private final UnitNode node;
  private final UnitRunner links;
  private final Consumer<UnitEvent> events;
  private final Uploader uploader;
  private final Alarm timer;
  private final Map<Attached, Unsent> unsaved = new LinkedHashMap<>();

  VirtualUploads(
      Computer computer,
      Setting setting,
      UnitNode node,
      UnitRunner links,
      Consumer<UnitEvent> events) {
    this.computer = computer;
    this.setting = setting;
    this.node = node;
    this.links = links;
    this.events = events;
    // Not from the computer's own draws, which would change every run that has no attachments.
    this.uploader =
        new Uploader(this, new SplittableRandom(computer.nanos() + computer.id.index()));
    this.timer = new Alarm(computer, this::advance);
  }

  void made(int serial, RecordId id) {
    int index = computer.id.index();
    Workload workload = setting.script().workload();
    Attachment file = workload.attachments(index).get(serial);
    if (file != null) {
      unsaved.put(
          new Attached(id.unit(), id.position(), workload.record(index, serial).kind(), file),
          new Unsent(serial, ByteBuffer.wrap(workload.file(index, serial))));
      note(serial, OfFile.Step.ATTACHED);
      advance();
    }
  }

  void receive(AttachmentMessage message) {
    uploader.receive(message, setting.roster(), computer.now().millis());
  }

  boolean allSaved() {
    return unsaved.isEmpty();
  }

  @Override
  public Iterable<Attached> ready() {
    return unsaved.keySet().stream()
        .filter(each -> each.position() < node.progress().saved())
        .toList();
  }

  @Override
  public byte[] read(Attachment file, long offset, int length) {
    byte[] part = new byte[length];
    unsaved.forEach((attached, unsent) -> {
      if (attached.file().equals(file)) {
        unsent.content.get((int) offset, part);
      }
    });
    return part;
  }

  @Override
  public void saved(Attached attached) {
    note(Objects.requireNonNull(unsaved.remove(attached)).serial, OfFile.Step.SAVED);
  }

  @Override
  public void send(long link, AttachmentMessage message) {
    links.send(link, message);
  }

  @Override
  public void taken(long link, long bytes) {
    events.accept(new UnitEvent.Uploaded(link, bytes));
  }

  @Override
  public void leave(long link) {
    events.accept(new UnitEvent.Closed(link, "did not save the attachments"));
  }

  private void advance() {
    uploader.advance(node.link(), computer.now().millis());
    if (!allSaved()) {
      timer.set(computer.nanos() + POLL_NANOS);
    }
  }

  private void note(int serial, OfFile.Step step) {
    computer.add(new OfFile(computer.nowMillis(), computer.id.index(), serial, step));
  }
}
