package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.share.ShareReceipts;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.wire.AttachmentMessage.SignShares;

/** Asks every hub in reach to sign for its shares of one file. */
final class ShareCall {
  /**
   * All codings, the most signed first.
   *
   * @param allAnswered false if a hub in reach may have more
   */
  record Result(List<Signers> codings, boolean allAnswered) {}

  private final ShareContext context;
  private final Roster roster;
  private final long nonce;
  private final Predicate<ShareName> wanted;
  private final Consumer<Result> then;
  private final Map<ShareName, List<Endorsement>> signatures = new TreeMap<>();
  private int awaited;
  private long lingerMillis;
  private boolean allAnswered = true;
  private boolean ended;

  /** {@code then} is called as soon as a wanted coding is saved, or else once all have answered. */
  ShareCall(ShareContext context, long nonce, Predicate<ShareName> wanted, Consumer<Result> then) {
    this.context = context;
    this.roster = context.roster;
    this.nonce = nonce;
    this.wanted = wanted;
    this.then = then;
  }

  static void answer(
      ShareContext context, OwnShares own, SigningKey key, int hub, SignShares request) {
    List<ShareName> kept =
        own.namesOf(request.hash()).stream()
            .filter(request.reread() ? own::keepsSound : own::keeps)
            .toList();
    if (kept.isEmpty() && own.cannotTellOf(request.hash())) {
      context.decline(hub, request);
      return;
    }
    context.answer(
        hub,
        request,
        out ->
            out.list(
                kept,
                (name, to) -> {
                  name.write(to);
                  key.sign(ShareReceipts.message(name, context.roster, request.nonce())).write(to);
                }));
  }

  /** Has it wait so long for more signers than are needed. */
  ShareCall lingering(long millis) {
    lingerMillis = millis;
    return this;
  }

  void start(Hash file, boolean reread) {
    for (int hub : context.hubsInReach()) {
      awaited++;
      context.ask(
          hub,
          id -> new SignShares(id, file, nonce, reread),
          ShareContext.PROMPT_MILLIS,
          in ->
              in.list(
                  OwnShares.MAX_OF_A_FILE,
                  from -> Map.entry(ShareName.read(from), Signature.read(from))),
          signed -> {
            allAnswered &= signed != null;
            heard(hub, file, signed == null ? List.of() : signed);
          });
    }
  }

  private void heard(int hub, Hash file, List<Map.Entry<ShareName, Signature>> signed) {
    if (ended) {
      return;
    }
    boolean saved = false;
    Set<ShareName> seen = new HashSet<>();
    for (Map.Entry<ShareName, Signature> each : signed) {
      ShareName name = each.getKey();
      if (name.hash().equals(file)
          && name.isOn(roster)
          && roster.quorum().contains(hub)
          && seen.add(name)
          && roster
              .hubs()
              .get(hub)
              .key()
              .verifies(ShareReceipts.message(name, roster, nonce), each.getValue())) {
        signatures
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(new Endorsement(hub, each.getValue()));
        saved |= wanted.test(name) && signers(name).save();
      }
    }
    if (--awaited == 0 || (saved && lingerMillis == 0)) {
      end();
    } else if (saved) {
      context.after(lingerMillis, this::end);
    }
  }

  private void end() {
    if (!ended) {
      ended = true;
      List<Signers> codings =
          signatures.keySet().stream()
              .map(this::signers)
              .sorted(
                  Comparator.comparing(Signers::save).thenComparingInt(Signers::count).reversed())
              .toList();
      then.accept(new Result(codings, allAnswered && awaited == 0));
    }
  }

  private Signers signers(ShareName name) {
    return new Signers(
        new ShareReceipts(name, signatures.getOrDefault(name, List.of())),
        Keepers.of(roster, name.epoch()));
  }
}
