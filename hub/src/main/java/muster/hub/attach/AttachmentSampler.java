package muster.hub.attach;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import muster.client.read.Availability;
import muster.client.read.Names;
import muster.hub.read.EncryptedCopies;
import muster.proof.claim.LossNotice;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.attach.ShareSample;
import muster.protocol.share.Attached;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Samples some of the attachments that this hub's records name. */
public record AttachmentSampler(AttachmentLoop loop) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Of records, for each attachment that is asked for. Programs sample many times a second. */
  private static final long SEARCHED_BYTES = 256 << 10;

  private record Asked(List<Integer> hubs, AttachmentNode.Search search) {}

  /** Up to so many, of one unit or of all. */
  public List<Availability.OfAttachment> sample(@Nullable String unitName, int count)
      throws IOException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    HubView view = loop.view();
    Names names = new Names(view.roster());
    Long unit = unitName == null ? null : names.idOf(unitName);
    long maxBytes = mayHaveLostFiles(view) ? Long.MAX_VALUE : count * SEARCHED_BYTES;
    Set<Attached> drawn =
        new LinkedHashSet<>(
            new AttachmentDraw(view.holdings(), unit).draw(count, maxBytes, new SecureRandom()));
    if (drawn.size() < count) {
      // Where files are too rare to be met among the records, a hub's shares still lead to them.
      List<Attached> own =
          loop.<List<Attached>>ask(
              (node, answer) -> answer.accept(node.someAttachments(unit == null ? count : 1_024)));
      Objects.requireNonNull(own).stream()
          .filter(each -> each.file().size() > 0 && (unit == null || unit == each.unit()))
          .forEach(drawn::add);
    }
    List<Availability.OfAttachment> found = new ArrayList<>();
    for (Attached each : drawn) {
      if (found.size() < count && System.nanoTime() < endNanos && !isSentEncrypted(each, view)) {
        found.add(sample(each, names.unit(each.unit())));
      }
    }
    return found;
  }

  /** Whether files may have been lost, so that a long search is worth it. */
  private boolean mayHaveLostFiles(HubView view) {
    return lastLossMillis(view) > Long.MIN_VALUE;
  }

  /** When shares were last lost with no notice of which hubs still have theirs. */
  private long lastLossMillis(HubView view) {
    Roster roster = view.roster();
    if (view.standing().notices().stream().map(LossNotice::hub).distinct().count()
        > roster.quorum().crashes()) {
      return Long.MAX_VALUE;
    }
    long forcedMillis =
        IntStream.range(1, roster.records().size())
            .takeWhile(at -> roster.epochAt(at) < roster.lastForcedEpoch())
            .mapToLong(at -> roster.records().get(at).timeMillis())
            .max()
            .orElse(Long.MIN_VALUE);
    return Math.max(forcedMillis, loop.vanishedAtMillis());
  }

  /** A record that is dated ahead shows only that its unit's clock is wrong. */
  private boolean isFromAfterEveryLoss(Attached attached, HubView view) {
    long lossMillis = lastLossMillis(view);
    return lossMillis == Long.MIN_VALUE
        || attached
            .recordIn(view.holdings())
            .map(FieldRecord::timeMillis)
            .filter(millis -> millis > lossMillis && millis <= System.currentTimeMillis())
            .isPresent();
  }

  /** Whether so many sound hubs have no share that one of them would have signed for a save. */
  private boolean showsUnsaved(Attached attached, Asked asked) {
    HubView view = loop.view();
    Quorum quorum = view.roster().quorum();
    List<Integer> lost = view.standing().notices().stream().map(LossNotice::hub).toList();
    return asked.search.certain()
        && isFromAfterEveryLoss(attached, view)
        && loop.awaitedHubs(view.roster()).isEmpty()
        && asked.hubs.stream().filter(hub -> quorum.contains(hub) && !lost.contains(hub)).count()
            >= quorum.witnesses();
  }

  /** Its copy on another branch then names the file that was sent. */
  private static boolean isSentEncrypted(Attached attached, HubView view) {
    return attached.erasable() == null
        && view.holdings().branches(attached.unit()).size() > 1
        && !EncryptedCopies.of(attached.file().hash(), view.holdings()).isEmpty();
  }

  private Availability.OfAttachment sample(Attached attached, String unit) throws IOException {
    AttachmentLoop.Question<Asked> search =
        (node, answer) -> {
          List<Integer> hubs = node.hubsInReach();
          node.find(
              attached.file().hash(),
              attached::isCodedAs,
              0,
              done -> answer.accept(new Asked(hubs, done)));
        };
    Asked asked = Objects.requireNonNull(loop.ask(search));
    AttachmentNode.Found found = asked.search.found();
    ShareSample.Result result =
        found == null
            ? null
            : loop.<ShareSample.Result>ask((node, answer) -> node.sample(found, answer));
    if (result == null) {
      String verdict =
          found == null && showsUnsaved(attached, asked)
              ? Availability.UNSAVED
              : Availability.AT_RISK;
      return new Availability.OfAttachment(unit, attached.position(), verdict, 0, 0, 0);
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
