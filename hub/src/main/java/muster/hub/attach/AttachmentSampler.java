package muster.hub.attach;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.client.read.Availability;
import muster.client.read.Names;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.attach.ShareSample;
import muster.protocol.share.Attached;
import org.jspecify.annotations.Nullable;

/** Samples some of the attachments of which this hub has a share. */
public record AttachmentSampler(AttachmentLoop loop) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Up to so many, of one unit or of all. */
  public List<Availability.OfAttachment> sample(@Nullable String unitName, int count)
      throws IOException {
    Names names = new Names(loop.view().roster());
    Long unit = unitName == null ? null : names.idOf(unitName);
    List<Attached> some =
        loop.<List<Attached>>ask(
            (node, answer) -> answer.accept(node.someAttachments(unit == null ? count : 1_024)));
    List<Availability.OfAttachment> found = new ArrayList<>();
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    for (Attached each : Objects.requireNonNull(some)) {
      if (found.size() < count
          && System.nanoTime() < endNanos
          && each.file().size() > 0
          && (unit == null || unit == each.unit())) {
        found.add(sample(each, names.unit(each.unit())));
      }
    }
    return found;
  }

  private Availability.OfAttachment sample(Attached attached, String unit) throws IOException {
    AttachmentNode.Found found = loop.find(attached.file().hash(), attached::isCodedAs, 0).found();
    ShareSample.Result result =
        found == null
            ? null
            : loop.<ShareSample.Result>ask((node, answer) -> node.sample(found, answer));
    if (result == null) {
      return new Availability.OfAttachment(
          unit, attached.position(), Availability.AT_RISK, 0, 0, 0);
    }
    String verdict = Availability.AVAILABLE;
    if (!result.available()) {
      Boolean lost =
          loop.<Boolean>ask(
              (node, answer) -> node.isLost(result.coding(), result.stripe(), answer));
      verdict = Boolean.TRUE.equals(lost) ? Availability.UNAVAILABLE : Availability.AT_RISK;
    }
    return new Availability.OfAttachment(
        unit,
        attached.position(),
        verdict,
        result.coding().needed(),
        result.asked(),
        result.passed());
  }
}
