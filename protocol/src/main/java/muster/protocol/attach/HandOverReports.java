package muster.protocol.attach;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.protocol.attach.HandOverReport.Claim;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.AskHandOver;
import muster.protocol.wire.AttachmentMessage.RelayHandOver;
import muster.protocol.wire.Wire;

/** Gathers what hubs say of the hand-over to one epoch, through others where it has no link. */
final class HandOverReports {
  private static final int KEEPS_NO_NOTE = -1;

  /** {@code clearsAsker} says that the hub misses no share at the one that asked. */
  private record DirectAnswer(HandOverReport report, boolean clearsAsker) {}

  final int epoch;

  private final ShareContext context;
  private final SigningKey key;
  private final OwnRefill refill;
  private final long lineage;
  private final Consumer<Claim> onNews;
  private final Map<Claim, HandOverReport> reports = new LinkedHashMap<>();
  private final Set<Integer> finished = new HashSet<>();
  private final Set<Integer> finishedWhole = new HashSet<>();
  private final Map<Integer, Integer> notedEpochs = new HashMap<>();
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> relaying = new HashSet<>();

  HandOverReports(ShareContext context, SigningKey key, OwnRefill refill, Consumer<Claim> onNews) {
    this.refill = refill;
    this.context = context;
    this.key = key;
    this.onNews = onNews;
    this.epoch = context.roster.quorum().epoch();
    this.lineage = ShareName.lineageOf(context.roster, epoch);
  }

  /** Whether that hub has seen its files saved in this epoch. */
  boolean hasFinished(int hub) {
    return finished.contains(hub);
  }

  /** Whether those were all the files that it was given. */
  boolean hasFinishedWhole(int hub) {
    return finishedWhole.contains(hub);
  }

  int notedEpoch(int hub) {
    return notedEpochs.getOrDefault(hub, 0);
  }

  /** Whether that hub will know after a restart that this hand-over is done. */
  boolean hasNoted(int hub) {
    return notedEpoch(hub) == epoch || notedEpoch(hub) == KEEPS_NO_NOTE;
  }

  void answer(int hub, AskHandOver request, boolean allSaved, int notedEpoch, boolean clearsAsker) {
    Claim claim = new Claim(context.self, lineage, allSaved, refill.isPending(), notedEpoch);
    HandOverReport known = reports.get(claim);
    HandOverReport report = known != null ? known : claim.sign(key, context.roster);
    context.answer(
        hub,
        request,
        out -> {
          report.write(out);
          out.bool(clearsAsker);
        });
  }

  void relay(int hub, RelayHandOver request) {
    Set<Integer> wanted = Set.copyOf(request.hubs());
    List<HandOverReport> known =
        reports.values().stream().filter(report -> wanted.contains(report.claim().hub())).toList();
    context.answer(hub, request, out -> out.list(known, HandOverReport::write));
  }

  /** Asks each hub that may have more to say, or else one random peer about it. */
  void ask() {
    List<Integer> open =
        context.roster.hubs().stream()
            .map(HubInfo::id)
            .filter(hub -> !hasFinishedWhole(hub) || notedEpoch(hub) < epoch || refill.isPending())
            .toList();
    open.stream().filter(context::reaches).filter(asked::add).forEach(this::askDirectly);
    List<Integer> far = open.stream().filter(hub -> !context.reaches(hub)).toList();
    List<Integer> peers = context.hubsInReach().stream().filter(relaying::contains).toList();
    if (!far.isEmpty() && !peers.isEmpty()) {
      context.ask(
          peers.get(context.random.nextInt(peers.size())),
          id -> new RelayHandOver(id, far),
          ShareContext.PROMPT_MILLIS,
          in -> in.list(Wire.MAX_HUBS, HandOverReport::read),
          relayed -> {
            if (relayed != null) {
              boolean _ = relayed.stream().allMatch(this::take);
            }
          });
    }
  }

  private void askDirectly(int hub) {
    context.<Optional<DirectAnswer>>ask(
        hub,
        AskHandOver::new,
        ShareContext.PROMPT_MILLIS,
        in ->
            in.remaining() == 0
                ? Optional.empty()
                : Optional.of(new DirectAnswer(HandOverReport.read(in), in.bool())),
        answer -> {
          asked.remove(hub);
          if (answer != null && answer.isEmpty()) {
            // So answers a hub of 0.4.0 that has nothing to hand over. It needs no note.
            count(new Claim(hub, lineage, true, false, KEEPS_NO_NOTE));
          } else if (answer != null && take(answer.get().report) && hub != context.self) {
            relaying.add(hub);
            Claim claim = answer.get().report.claim();
            if (answer.get().clearsAsker && claim.hub() == hub) {
              refill.clearedBy(claim);
            }
          }
        });
  }

  /** False if it is forged, or is about other hubs. */
  private boolean take(HandOverReport report) {
    Claim claim = report.claim();
    if (reports.containsKey(claim)) {
      return true;
    }
    if (claim.lineage() != lineage
        || claim.notedEpoch() > epoch
        || !report.verifies(context.roster)) {
      return false;
    }
    reports.put(claim, report);
    count(claim);
    return true;
  }

  private void count(Claim claim) {
    notedEpochs.merge(claim.hub(), claim.notedEpoch(), Math::max);
    if (claim.allSaved()) {
      finished.add(claim.hub());
    }
    if (claim.allSaved() && !claim.emptied()) {
      finishedWhole.add(claim.hub());
    }
    if (epoch == context.roster.quorum().epoch()) {
      onNews.accept(claim);
    }
  }
}
