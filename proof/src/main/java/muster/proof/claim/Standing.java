package muster.proof.claim;

import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What a hub says about itself. It names no hub, so most hubs share one; receipts and inventories
 * sign its hash. Immutable.
 */
public final class Standing {
  public static final int MAX_NOTICES_PER_HUB = 32;

  /** An honest hub may still name a few hubs or units of an abandoned branch of the roster. */
  private static final int MAX_STRAYS = 64;

  /** And it may name many that are enrolled in a part of the roster that we have yet to see. */
  private static final int MAX_STRAYS_OF_AN_UNKNOWN_ROSTER = 1_024;

  /** Where a hub is settled while its roster is in doubt. Its word then counts for nothing. */
  public static final int NO_EPOCH = -1;

  /** The notices that verified under one roster. */
  private record Verified(Entry roster, List<LossNotice> notices) {}

  private final Entry roster;
  private final int settledEpoch;
  private final boolean lost;
  private final List<LossNotice> notices;
  private final List<Long> damaged;
  private final Hash hash;
  private volatile @Nullable Verified verified;

  /**
   * Sorts both lists and drops repeats.
   *
   * @param settledEpoch the latest epoch whose hand-over the hub has finished, or {@link #NO_EPOCH}
   * @param damaged the logs for which the hub no longer holds all that it signed for
   */
  public Standing(
      Entry roster, int settledEpoch, boolean lost, List<LossNotice> notices, List<Long> damaged) {
    this.roster = roster;
    this.settledEpoch = settledEpoch;
    this.lost = lost;
    this.notices = List.copyOf(new TreeSet<>(notices));
    this.damaged = List.copyOf(new TreeSet<>(damaged));
    MalformedException.require(
        !hasRunOfNotices(MAX_NOTICES_PER_HUB + 1, -1), "a hub has too many loss notices");
    Encoder out = Domain.STANDING.begin();
    write(out);
    this.hash = Hash.of(out);
  }

  /** The standing of a hub that holds this roster, is settled in it, and knows of no trouble. */
  public static Standing sound(Roster roster) {
    return new Standing(roster.entry(), roster.quorum().epoch(), false, List.of(), List.of());
  }

  public static Standing read(Decoder in) {
    Entry roster = Entry.read(in);
    int settledEpoch = in.count(Integer.MAX_VALUE) - 1;
    boolean lost = in.bool();
    List<LossNotice> notices = in.list(Roster.MAX_HUBS * MAX_NOTICES_PER_HUB, LossNotice::read);
    List<Long> damaged = in.list(Roster.MAX_UNITS + 1, Decoder::varint);
    Standing standing = new Standing(roster, settledEpoch, lost, notices, damaged);
    MalformedException.require(
        standing.notices.equals(notices) && standing.damaged.equals(damaged),
        "a standing's lists are repeated or out of order");
    return standing;
  }

  public void write(Encoder out) {
    roster.write(out);
    out.varint(settledEpoch + 1L).bool(lost).list(notices, LossNotice::write);
    out.list(damaged, (unit, to) -> to.varint(unit));
  }

  public Entry roster() {
    return roster;
  }

  public int settledEpoch() {
    return settledEpoch;
  }

  public boolean lost() {
    return lost;
  }

  public List<LossNotice> notices() {
    return notices;
  }

  public List<Long> damaged() {
    return damaged;
  }

  public Hash hash() {
    return hash;
  }

  public boolean isDamaged(long unit) {
    return Collections.binarySearch(damaged, unit) >= 0;
  }

  public boolean lists(LossNotice notice) {
    return Collections.binarySearch(notices, notice) >= 0;
  }

  /** Whether a statement under this standing can count toward that epoch's quorum. */
  public boolean countsIn(Roster known, int epoch) {
    return !lost
        && settledEpoch == epoch
        && known.hasPrefix(roster)
        && known.epochAt(roster.size()) == epoch;
  }

  /**
   * Whether this hub's statement counts: the standing does, the hub is in the epoch's quorum, and
   * it has room left to give notice of another loss.
   */
  public boolean countsFor(int hub, Roster known, int epoch) {
    return countsIn(known, epoch) && known.quorum(epoch).contains(hub) && !exhausts(hub);
  }

  /** Whether it lists as many notices of this hub as it may, so the hub can never count again. */
  public boolean exhausts(int hub) {
    return hasRunOfNotices(MAX_NOTICES_PER_HUB, hub);
  }

  /** The notices whose signatures hold, remembered so that false ones cost their checks once. */
  public List<LossNotice> validNotices(Roster known) {
    Verified last = verified;
    if (last == null || !last.roster().equals(known.entry())) {
      last = new Verified(known.entry(), notices.stream().filter(n -> n.verifies(known)).toList());
      verified = last;
    }
    return last.notices();
  }

  /** How many of its notices and damaged logs mean nothing under that roster. */
  public int strays(Roster known) {
    int strays = notices.isEmpty() ? 0 : notices.size() - validNotices(known).size();
    for (long unit : damaged) {
      strays += known.keyOf(unit) == null ? 1 : 0;
    }
    return strays;
  }

  /** Whether it has too many {@link #strays} to be kept, stored and passed on. */
  public boolean isPadded(Roster known) {
    return strays(known) > (known.hasPrefix(roster) ? MAX_STRAYS : MAX_STRAYS_OF_AN_UNKNOWN_ROSTER);
  }

  /** Whether {@code hub}, or any hub if it is negative, has at least {@code length} notices. */
  private boolean hasRunOfNotices(int length, int hub) {
    for (int last = length - 1; last < notices.size(); last++) {
      int owner = notices.get(last).hub();
      if ((hub < 0 || hub == owner) && notices.get(last - length + 1).hub() == owner) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Standing that && hash.equals(that.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "Standing[roster=%d, settledEpoch=%d, lost=%b, notices=%d, damaged=%s]"
        .formatted(roster.size(), settledEpoch, lost, notices.size(), damaged);
  }
}
