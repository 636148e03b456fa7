package muster.protocol.standing;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.proof.claim.Inventory;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a hub keeps on disk about itself.
 *
 * @param generation the high bits of its inventory counters; it rises at every start
 * @param boots its recent runs, oldest first, ending with the present one
 * @param lastLoss its own newest loss notice
 * @param notices in the order in which it learned them, with {@code lastLoss} where it recovered
 * @param settledAt the roster in which it became settled in {@code settledEpoch}; empty if it has
 *     certainly lost data since
 */
record SelfRecord(
    long generation,
    List<Boot> boots,
    boolean lost,
    @Nullable LossNotice lastLoss,
    List<LossNotice> notices,
    int settledEpoch,
    Entry settledAt) {
  static final String NOTE = "self";
  static final SelfRecord NEW =
      new SelfRecord(0, List.of(), false, null, List.of(), 0, Entry.empty(UnitId.ROSTER));
  private static final int VERSION = 1;
  private static final int MAX_BOOTS = 1024;

  /** One run of the hub's process, and the last mark that this disk has from it. */
  record Boot(long id, long generation, long lastMark) {}

  /** Begins a run, and closes the last at the mark that the disk has come back with. */
  SelfRecord booted(long id, long mark) {
    List<Boot> all = new ArrayList<>(boots.subList(boots.size() < MAX_BOOTS ? 0 : 1, boots.size()));
    if (!all.isEmpty()) {
      Boot last = all.removeLast();
      all.add(new Boot(last.id(), last.generation(), mark));
    }
    all.add(new Boot(id, generation + 1, Long.MAX_VALUE));
    return new SelfRecord(generation + 1, all, lost, lastLoss, notices, settledEpoch, settledAt);
  }

  /** Whether this disk has all that it had when the hub made that inventory. */
  boolean accountsFor(Inventory made, long madeInGeneration) {
    for (Boot boot : boots) {
      if (boot.id() == made.boot()) {
        return made.diskMark() <= boot.lastMark();
      }
    }
    return boots.size() == MAX_BOOTS && madeInGeneration < boots.getFirst().generation();
  }

  /** Whether a statement of this hub with that standing is from after this disk's last loss. */
  boolean precedes(Standing made) {
    return lastLoss == null || made.lists(lastLoss);
  }

  /** Whether its run recovered from a loss of which this disk's recovery knew nothing. */
  boolean isUnorderedWith(Standing made) {
    if (lastLoss == null || lost || made.lost()) {
      return false;
    }
    int hub = lastLoss.hub();
    return notices.subList(notices.indexOf(lastLoss) + 1, notices.size()).stream()
        .anyMatch(late -> late.hub() == hub && made.lists(late));
  }

  SelfRecord withGeneration(long later) {
    return new SelfRecord(later, boots, lost, lastLoss, notices, settledEpoch, settledAt);
  }

  /** Adds a notice, unless its hub has as many as a standing may list. */
  SelfRecord knowing(LossNotice notice) {
    if (notices.contains(notice) || isFullOf(notice.hub())) {
      return this;
    }
    List<LossNotice> all = Stream.concat(notices.stream(), Stream.of(notice)).toList();
    return new SelfRecord(generation, boots, lost, lastLoss, all, settledEpoch, settledAt);
  }

  long ownLosses() {
    return notices.stream()
        .filter(known -> lastLoss != null && known.hub() == lastLoss.hub())
        .count();
  }

  boolean isFullOf(int hub) {
    return notices.stream().filter(known -> known.hub() == hub).count()
        >= Standing.MAX_NOTICES_PER_HUB;
  }

  SelfRecord lostWith(LossNotice notice) {
    return new SelfRecord(generation, boots, true, notice, notices, 0, NEW.settledAt)
        .knowing(notice);
  }

  /** Lost, although this may well be the newest disk. It remembers where it was settled. */
  SelfRecord inDoubtWith(LossNotice notice) {
    return new SelfRecord(generation, boots, true, notice, notices, settledEpoch, settledAt)
        .knowing(notice);
  }

  /** Whether nothing but such a doubt keeps it from counting under this roster. */
  boolean isOnlyInDoubtIn(Roster roster, List<Roster> branches) {
    return lost
        && !isCertainlyLost()
        && settledEpochIn(roster, branches) == roster.quorum().epoch();
  }

  boolean isCertainlyLost() {
    return lost && settledAt.size() == 0;
  }

  SelfRecord without(List<LossNotice> foreign) {
    List<LossNotice> kept = notices.stream().filter(notice -> !foreign.contains(notice)).toList();
    return new SelfRecord(generation, boots, lost, lastLoss, kept, settledEpoch, settledAt);
  }

  SelfRecord settledIn(int epoch, Entry roster) {
    List<LossNotice> ordered = new ArrayList<>(notices);
    if (lost && ordered.remove(lastLoss)) {
      ordered.add(lastLoss);
    }
    return new SelfRecord(generation, boots, false, lastLoss, ordered, epoch, roster);
  }

  /** The epoch in which it is settled, or the last that this roster shares with that branch. */
  int settledEpochIn(Roster roster, List<Roster> branches) {
    return branches.stream()
        .filter(branch -> branch.hasPrefix(settledAt))
        .mapToInt(branch -> Math.min(settledEpoch, roster.epochAt(roster.sharedSize(branch))))
        .max()
        .orElse(0);
  }

  Bytes encode() {
    Encoder out = new Encoder().u8(VERSION).varint(generation);
    out.list(boots, (boot, to) -> to.i64(boot.id()).varint(boot.generation()).i64(boot.lastMark()));
    out.bool(lost).optional(lastLoss, LossNotice::write).list(notices, LossNotice::write);
    settledAt.write(out.varint(settledEpoch));
    return Bytes.of(out.toByteArray());
  }

  static SelfRecord read(Decoder in) {
    in.version(VERSION, "the hub's own record");
    return new SelfRecord(
        in.varint(),
        in.list(MAX_BOOTS, from -> new Boot(from.i64(), from.varint(), from.i64())),
        in.bool(),
        in.optional(LossNotice::read),
        in.list(Roster.MAX_HUBS * Standing.MAX_NOTICES_PER_HUB, LossNotice::read),
        in.count(Integer.MAX_VALUE),
        Entry.read(in));
  }
}
