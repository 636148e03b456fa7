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
  private final ShareContext context;
  private final Roster roster;
  private final long nonce;
  private final Predicate<ShareName> wanted;
  private final Consumer<List<Signers>> then;
  private final Map<ShareName, List<Endorsement>> signatures = new TreeMap<>();
  private int awaited;

  /** {@code then} is given all codings, the most signed first, as soon as a wanted one is saved. */
  ShareCall(
      ShareContext context, long nonce, Predicate<ShareName> wanted, Consumer<List<Signers>> then) {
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
          signed -> heard(hub, file, signed == null ? List.of() : signed));
    }
  }

  private void heard(int hub, Hash file, List<Map.Entry<ShareName, Signature>> signed) {
    if (--awaited < 0) {
      return;
    }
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
        awaited = wanted.test(name) && signers(name).save() ? 0 : awaited;
      }
    }
    if (awaited == 0) {
      then.accept(
          signatures.keySet().stream()
              .map(this::signers)
              .sorted(
                  Comparator.comparing(Signers::save).thenComparingInt(Signers::count).reversed())
              .toList());
    }
  }

  private Signers signers(ShareName name) {
    return new Signers(
        new ShareReceipts(name, signatures.getOrDefault(name, List.of())),
        Keepers.of(roster, name.epoch()));
  }
}
