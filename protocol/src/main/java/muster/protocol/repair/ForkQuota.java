package muster.protocol.repair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.UnitId;
import muster.proof.roster.Quorum;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.Witnesses;
import muster.protocol.view.Holdings;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import org.jspecify.annotations.Nullable;

/**
 * What a hub still pulls of a log that has {@link Holdings#MAX_BRANCHES} already. Other hubs may
 * have taken other branches before they knew, and those may be saved. So each peer may bring as
 * many heads as it could have taken itself, and whatever {@code b + 1} hubs list, or the authority
 * expects, is taken freely. A liar can make honest hubs hold more than that, so quotas are renewed
 * while they keep this hub from proving, each time after twice as long.
 */
public final class ForkQuota {
  /** Looking an entry up takes hashing, and a liar's need never run out. */
  private static final int MAX_EXAMINED = 64;

  /** A revocation changes which branches peers list, so it starts the quota afresh. */
  private record Account(int hub, long unit, @Nullable Entry cutOff) {}

  private static final long REVIEW_EVERY_MILLIS = 1_000;

  private final LogsOnDisk onDisk;
  private final Witnesses witnesses;
  private final RandomGenerator random;
  private final Map<Account, Set<Entry>> heads = new HashMap<>();

  /** By unit, how long its quotas have kept this hub from proving, in all. */
  private final Map<Long, Long> blockedMillis = new HashMap<>();

  private @Nullable Long reviewedAtMillis;

  public ForkQuota(LogsOnDisk onDisk, Witnesses witnesses, RandomGenerator random) {
    this.onDisk = onDisk;
    this.witnesses = witnesses;
    this.random = random;
  }

  /**
   * Some of the entries that an inventory spells out, which we lack and would take from its hub.
   * The order is random, so that hubs spend their quotas on different branches.
   */
  public List<Entry> wanted(ReceivedInventory offer) {
    if (offer.spelled().isEmpty()) {
      return List.of();
    }
    Holdings held = onDisk.holdings();
    List<Entry> others = new ArrayList<>();
    offer.spelled().values().forEach(others::addAll);
    others.removeIf(entry -> held.ordinalOf(entry.unit()) < 0 || held.isTip(entry));
    Collections.shuffle(others, random);
    return others.stream()
        .limit(MAX_EXAMINED)
        .filter(entry -> hasRoom(offer.hub(), entry.unit()) || isCorroborated(entry))
        .filter(entry -> !onDisk.hasWritten(entry))
        .toList();
  }

  /** Whether that hub's word alone is still worth a pull of this log. */
  public boolean hasRoom(int hub, long unit) {
    Set<Entry> brought = heads.isEmpty() ? null : heads.get(account(hub, unit));
    return brought == null
        || brought.size() < Holdings.MAX_BRANCHES
        || !brought.stream().allMatch(onDisk::hasWritten);
  }

  /** Whether to take a checked run from that hub, which ends at {@code end}, under this head. */
  public boolean admits(int hub, Head head, Entry end) {
    if (isCorroborated(head.entry()) || isCorroborated(end)) {
      return true;
    }
    // All the runs under one head lie on one branch.
    Set<Entry> brought = heads.computeIfAbsent(account(hub, head.unit()), _ -> new HashSet<>());
    return brought.contains(head.entry())
        || (brought.size() < Holdings.MAX_BRANCHES && brought.add(head.entry()));
  }

  /** Renews the quotas that are due. */
  public void review(long nowMillis) {
    if (reviewedAtMillis != null && nowMillis - reviewedAtMillis < REVIEW_EVERY_MILLIS) {
      return;
    }
    reviewedAtMillis = nowMillis;
    long maxAgeMillis = onDisk.roster().maxAgeMillis();
    for (long unit : heads.keySet().stream().map(Account::unit).distinct().toList()) {
      List<Integer> spent = spentAndNeeded(unit, nowMillis - maxAgeMillis);
      if (!spent.isEmpty()) {
        long millis = blockedMillis.merge(unit, REVIEW_EVERY_MILLIS, Long::sum);
        if (Long.highestOneBit(millis / maxAgeMillis)
            > Long.highestOneBit((millis - REVIEW_EVERY_MILLIS) / maxAgeMillis)) {
          spent.forEach(hub -> heads.remove(account(hub, unit)));
        }
      }
    }
  }

  /** The hubs whose quota is spent, if enough are heard for a proof, but too few without them. */
  private List<Integer> spentAndNeeded(long unit, long heardSinceMillis) {
    Holdings held = onDisk.holdings();
    Quorum quorum = held.roster().quorum();
    List<ReceivedInventory> heard =
        quorum.hubs().stream()
            .map(hub -> witnesses.of(hub).newest())
            .filter(Objects::nonNull)
            .filter(newest -> newest.arrivedAt().millis() >= heardSinceMillis)
            .toList();
    List<Integer> spent =
        heard.stream()
            .filter(newest ->
                !hasRoom(newest.hub(), unit) && newest.aheadAt(held, UnitId.ordinal(unit)) > 0)
            .map(ReceivedInventory::hub)
            .toList();
    int needed = quorum.witnesses();
    return heard.size() >= needed && heard.size() - spent.size() < needed ? spent : List.of();
  }

  private Account account(int hub, long unit) {
    return new Account(hub, unit, onDisk.holdings().cutOff(unit));
  }

  private boolean isCorroborated(Entry entry) {
    int listing = 0;
    for (WitnessLog log : witnesses.all()) {
      ReceivedInventory newest = log.newest();
      List<Entry> listed =
          newest == null ? null : newest.spelled().get(UnitId.ordinal(entry.unit()));
      if (listed != null && Collections.binarySearch(listed, entry) >= 0) {
        listing++;
      }
    }
    return listing > onDisk.roster().quorum().liars() || onDisk.roster().expected().contains(entry);
  }
}
