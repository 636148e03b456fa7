package muster.protocol.attach;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.attach.HandOverNotice.Claim;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.AskHandOver;
import muster.protocol.wire.AttachmentMessage.RelayHandOver;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/** Gathers what hubs say of the hand-over to one epoch, through others where it has no link. */
final class HandOverNotices {
  /** {@code clearsAsker} says that the hub misses no share at the one that asked. */
  private record DirectAnswer(HandOverNotice notice, boolean clearsAsker, BitSet reached) {
    static DirectAnswer read(Decoder in) {
      return new DirectAnswer(
          HandOverNotice.read(in),
          in.bool(),
          BitSet.valueOf(in.bytes(Roster.MAX_HUBS / Byte.SIZE)));
    }

    void write(Encoder out) {
      notice.write(out);
      out.bool(clearsAsker).bytes(reached.toByteArray());
    }
  }

  final int epoch;

  private final ShareContext context;
  private final SigningKey key;
  private final OwnRefill refill;
  private final long lineage;
  private final Consumer<Claim> onNews;

  /** Of claims that differ only in what is unheard, one is kept. So a liar can sign only a few. */
  private final Map<Claim, HandOverNotice> notices = new LinkedHashMap<>();

  private final Map<Claim, Claim> yeses = new LinkedHashMap<>();

  /** The hubs that have said yes, and have left nothing open. */
  private final Set<Integer> settled = new HashSet<>();

  private final Map<Integer, Integer> notedEpochs = new HashMap<>();
  private final Set<Integer> asked = new HashSet<>();

  /** By peer, the hubs that it last said it has links with. */
  private final Map<Integer, BitSet> reachedBy = new HashMap<>();

  HandOverNotices(ShareContext context, SigningKey key, OwnRefill refill, Consumer<Claim> onNews) {
    this.refill = refill;
    this.context = context;
    this.key = key;
    this.onNews = onNews;
    this.epoch = context.roster.quorum().epoch();
    this.lineage = ShareName.lineageOf(context.roster, epoch);
  }

  /** Whether that hub has seen its files saved in this epoch. */
  boolean hasSaidYes(int hub) {
    return yeses.keySet().stream().anyMatch(yes -> yes.hub() == hub);
  }

  /** Whether each of them has said yes of all its files, and has lost none. */
  boolean leaveNothingOpen(List<Integer> hubs) {
    return settled.containsAll(hubs);
  }

  List<Claim> yeses() {
    return List.copyOf(yeses.values());
  }

  /** Whether more peers say that they have a link with that hub than may lie. */
  boolean isSeenRunning(int hub) {
    return reachedBy.entrySet().stream()
            .filter(peer -> context.reaches(peer.getKey()) && peer.getValue().get(hub))
            .count()
        > context.roster.quorum().liars();
  }

  /** The last hand-over that the hub will know to be done after a restart. */
  int notedEpoch(int hub) {
    return notedEpochs.getOrDefault(hub, 0);
  }

  void answer(
      int hub,
      AskHandOver request,
      @Nullable Unheard ofCleanLap,
      int notedEpoch,
      boolean clearsAsker) {
    Claim claim =
        new Claim(
            context.self,
            lineage,
            ofCleanLap != null,
            Objects.requireNonNullElse(ofCleanLap, Unheard.NOBODY),
            refill.isPending(),
            notedEpoch);
    HandOverNotice known = notices.get(claim.withAllHeard());
    HandOverNotice notice =
        known != null && known.claim().equals(claim) ? known : claim.sign(key, context.roster);
    BitSet reached = new BitSet();
    context.hubsInReach().forEach(reached::set);
    context.answer(hub, request, new DirectAnswer(notice, clearsAsker, reached)::write);
  }

  void relay(int hub, RelayHandOver request) {
    Set<Integer> wanted = Set.copyOf(request.hubs());
    List<HandOverNotice> known =
        notices.values().stream().filter(notice -> wanted.contains(notice.claim().hub())).toList();
    context.answer(hub, request, out -> out.list(known, HandOverNotice::write));
  }

  /** Asks each hub that may have more to say, or else one random peer about it. */
  void ask() {
    List<Integer> open =
        context.roster.hubs().stream()
            .map(HubInfo::id)
            .filter(hub ->
                !settled.contains(hub)
                    || notedEpoch(hub) < epoch
                    || refill.isPending()
                    || notedEpoch(context.self) < epoch)
            .toList();
    open.stream().filter(context::reaches).filter(asked::add).forEach(this::askDirectly);
    List<Integer> far = open.stream().filter(hub -> !context.reaches(hub)).toList();
    List<Integer> peers = context.hubsInReach().stream().filter(reachedBy::containsKey).toList();
    if (!far.isEmpty() && !peers.isEmpty()) {
      context.ask(
          peers.get(context.random.nextInt(peers.size())),
          id -> new RelayHandOver(id, far),
          ShareContext.PROMPT_MILLIS,
          in -> in.list(Wire.MAX_HUBS, HandOverNotice::read),
          relayed -> {
            if (relayed != null) {
              boolean _ = relayed.stream().allMatch(this::take);
            }
          });
    }
  }

  private void askDirectly(int hub) {
    BiConsumer<Claim, Boolean> onRefill = refill.listenTo(hub);
    context.ask(
        hub,
        AskHandOver::new,
        ShareContext.PROMPT_MILLIS,
        DirectAnswer::read,
        answer -> {
          asked.remove(hub);
          if (answer != null && take(answer.notice) && hub != context.self) {
            reachedBy.put(hub, answer.reached);
            Claim claim = answer.notice.claim();
            if (claim.hub() == hub) {
              onRefill.accept(claim, answer.clearsAsker);
            }
          }
        });
  }

  /** False if it is forged, or is about other hubs. */
  private boolean take(HandOverNotice notice) {
    Claim claim = notice.claim();
    HandOverNotice known = notices.get(claim.withAllHeard());
    if (known != null && known.claim().equals(claim)) {
      return true;
    }
    if (claim.lineage() != lineage
        || claim.notedEpoch() > epoch
        || !notice.verifies(context.roster)) {
      return false;
    }
    if (known == null || !claim.unheard().includes(known.claim().unheard())) {
      notices.put(claim.withAllHeard(), notice);
      count(claim);
    }
    return true;
  }

  private void count(Claim claim) {
    notedEpochs.merge(claim.hub(), claim.notedEpoch(), Math::max);
    if (claim.allSaved()) {
      yeses.put(claim.withAllHeard(), claim);
    }
    if (claim.allSaved() && !claim.emptied() && claim.unheard().isEmpty()) {
      settled.add(claim.hub());
    }
    if (epoch == context.roster.quorum().epoch()) {
      onNews.accept(claim);
    }
  }
}
