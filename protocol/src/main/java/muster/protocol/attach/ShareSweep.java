package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.CompareShares;

/**
 * Goes round this hub's shares a page at a time, and learns which hubs have theirs. It offers those
 * that are lacking, codes again what today's hubs cannot keep safe, and drops what that replaces.
 */
final class ShareSweep {
  private static final int PAGE = 64;
  private static final int MAX_LISTED = 16 * PAGE;
  private static final int MAX_REPAIRS = 4;

  /** The rest between pages, for each hub that is asked, while there is nothing to mend. */
  private static final long REST_MILLIS = 200;

  /** A repair that takes longer goes on, but holds up no others. */
  private static final long REPAIR_MILLIS = 5_000;

  /** In place of a hub to offer a share to: the file is to be coded again. */
  private static final int RECODE = -1;

  private record Repair(ShareName name, int hub) {}

  private final ShareContext context;
  private final OwnShares own;
  private final Dispersals dispersals;
  private final List<Repair> queued = new ArrayList<>();
  private final Map<Repair, Long> begunAtMillis = new HashMap<>();
  private ShareName after;
  private int epoch = -1;
  private int awaited;
  private long nextAtMillis;
  private boolean lapIsClean;
  private boolean allSaved;

  ShareSweep(ShareContext context, OwnShares own, Dispersals dispersals) {
    this.context = context;
    this.own = own;
    this.dispersals = dispersals;
    this.after = ShareName.before(Hash.random(context.random));
  }

  /** Whether a whole lap in this epoch has found every file saved that could be rebuilt. */
  boolean foundAllSaved() {
    return allSaved && epoch == context.roster.quorum().epoch();
  }

  void compare(int hub, CompareShares request) {
    List<ShareName> names =
        context.disk.shares(request.after(), MAX_LISTED).stream()
            .filter(name -> name.hash().compareTo(request.last().hash()) <= 0)
            .toList();
    boolean same = digest(names).equals(request.digest());
    context.answer(
        hub,
        request,
        out -> out.optional(same ? null : names, (all, to) -> to.list(all, ShareName::write)));
  }

  void tick() {
    if (epoch != context.roster.quorum().epoch() && awaited == 0) {
      epoch = context.roster.quorum().epoch();
      nextAtMillis = context.millis;
      lapIsClean = false;
      allSaved = false;
    }
    repair();
    if (awaited == 0
        && queued.isEmpty()
        && context.millis >= nextAtMillis
        && (context.serves(context.self) || !allSaved)) {
      nextPage();
    }
  }

  private void nextPage() {
    List<ShareName> page = context.disk.shares(after, PAGE);
    if (page.isEmpty()) {
      allSaved |= lapIsClean;
      nextAtMillis = context.millis + (after.equals(ShareName.LEAST) ? 1_000 : 0);
      lapIsClean = true;
      after = ShareName.LEAST;
      return;
    }
    ShareName from = ShareName.before(page.getFirst().hash());
    after = page.getLast();
    Map<ShareName, Set<Integer>> holders = new TreeMap<>();
    List<Integer> heard = new ArrayList<>();
    for (int hub : context.hubsInReach()) {
      awaited++;
      context.ask(
          hub,
          id -> new CompareShares(id, from, after, digest(page)),
          ShareContext.PROMPT_MILLIS,
          in -> in.bool() ? in.list(MAX_LISTED, ShareName::read) : page,
          names -> {
            if (names != null) {
              heard.add(hub);
              names.forEach(name -> holders.computeIfAbsent(name, _ -> new HashSet<>()).add(hub));
            }
            if (--awaited == 0) {
              page.stream()
                  .filter(holders::containsKey)
                  .forEach(name -> judge(name, holders, heard));
              Collections.shuffle(queued, context.random);
              nextAtMillis =
                  context.millis + REST_MILLIS * (context.serves(context.self) ? heard.size() : 1);
              own.scrub(page.get(context.random.nextInt(page.size())), 0);
            }
          });
    }
  }

  private void judge(ShareName name, Map<ShareName, Set<Integer>> holders, List<Integer> heard) {
    Set<Integer> have = holders.getOrDefault(name, Set.of());
    int savedInEpoch =
        holders.entrySet().stream()
            .filter(other ->
                other.getKey().hasFileOf(name)
                    && other.getKey().isOn(context.roster)
                    && isSaved(other.getKey(), other.getValue()))
            .mapToInt(other -> other.getKey().epoch())
            .max()
            .orElse(-1);
    // Only a later epoch replaces a coding, or hubs on two branches could each drop the other's.
    if (savedInEpoch > name.epoch()) {
      own.delete(name);
    } else if (name.isOn(context.roster)) {
      mend(name, have, heard);
    } else if (savedInEpoch < 0) {
      rescue(name, have, heard);
    }
  }

  /** A coding for the hubs of another branch has no keepers, so any holder codes the file again. */
  private void rescue(ShareName name, Set<Integer> have, List<Integer> heard) {
    OwnShares.Header header = own.header(name);
    if (header == null || have.size() + silentSince(0, heard) < header.coding().needed()) {
      return;
    }
    lapIsClean = false;
    context.host.callRetiredHubs();
    if (have.size() >= header.coding().needed() && context.random.nextInt(have.size()) == 0) {
      queued.add(new Repair(name, RECODE));
    }
  }

  private void mend(ShareName name, Set<Integer> have, List<Integer> heard) {
    Keepers keepers = context.keepers(name);
    // An upload that broke off leaves a few shares that nobody needs.
    if (!isSaved(name, have)
        && have.size() + silentSince(name.epoch(), heard) >= keepers.needed()) {
      lapIsClean = false;
      if (name.epoch() < epoch) {
        context.host.callRetiredHubs();
      }
    }
    if (have.size() < keepers.needed() || (own.isSpreading(name) && context.serves(context.self))) {
      return;
    }
    if (keepers.canSave() || !context.serves(context.self)) {
      keepers.hubs().stream()
          .filter(hub ->
              hub == context.self
                  ? hasOthersColumn(name)
                  : heard.contains(hub) && !have.contains(hub))
          .forEach(hub -> queued.add(new Repair(name, hub)));
    } else if (context.random.nextLong(Math.max(1, have.stream().filter(context::serves).count()))
        == 0) {
      queued.add(new Repair(name, RECODE));
    }
  }

  /** Another branch of the roster may have given this hub another retired hub's column. */
  private boolean hasOthersColumn(ShareName name) {
    return !context.roster.quorum(name.epoch()).contains(context.self) && !own.keeps(name);
  }

  private long silentSince(int firstEpoch, List<Integer> heard) {
    return IntStream.rangeClosed(firstEpoch, epoch)
        .boxed()
        .flatMap(each -> context.roster.quorum(each).hubs().stream())
        .distinct()
        .filter(hub -> !heard.contains(hub))
        .count();
  }

  private boolean isSaved(ShareName name, Set<Integer> have) {
    Keepers keepers = context.keepers(name);
    return keepers.hubs().stream().filter(have::contains).count() >= keepers.receipts();
  }

  private void repair() {
    while (!queued.isEmpty()
        && begunAtMillis.values().stream().filter(at -> !isSlow(at)).count() < MAX_REPAIRS) {
      Repair next = queued.removeLast();
      OwnShares.Header header = own.header(next.name);
      if (header == null
          || begunAtMillis.containsKey(next)
          || begunAtMillis.entrySet().stream()
              .anyMatch(other -> other.getKey().hub == next.hub && isSlow(other.getValue()))) {
        continue;
      }
      begunAtMillis.put(next, context.millis);
      Consumer<Boolean> then =
          mended -> {
            begunAtMillis.remove(next);
            nextAtMillis =
                mended ? Math.min(nextAtMillis, context.millis + REST_MILLIS) : nextAtMillis;
            context.later(this::repair);
          };
      if (next.hub == RECODE) {
        dispersals.recode(header.coding(), then);
      } else {
        Dispersal.offer(context, next.hub, header.coding(), then);
      }
    }
  }

  private boolean isSlow(long begunMillis) {
    return context.millis - begunMillis > REPAIR_MILLIS;
  }

  private static Hash digest(List<ShareName> names) {
    return Hash.of(new Encoder().list(names, ShareName::write));
  }
}
