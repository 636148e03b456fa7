package muster.proof.roster;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.KeyChain;
import muster.proof.log.Rotation;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import org.jspecify.annotations.Nullable;

/** Why the authority's tools refuse a change. They are stricter than the rules that fold one. */
public final class Objections {
  /**
   * Past this, inventories outgrow a hub's heap. At four times as many, a proof with every hub as a
   * witness is more than a checker reads, and the room between is for forked logs.
   */
  private static final long MAX_HUBS_TIMES_UNITS = 2_000_000;

  private Objections() {}

  /** Why a cluster of so many hubs in service, and units ever enrolled, must not be made. */
  public static @Nullable String toSize(int hubs, int units) {
    return (long) hubs * units <= MAX_HUBS_TIMES_UNITS
        ? null
        : "%,d hubs can carry at most %,d units, revoked ones included, and there would be %,d"
            .formatted(hubs, MAX_HUBS_TIMES_UNITS / hubs, units);
  }

  static @Nullable String to(RosterChange change, Membership members) {
    List<VerifyingKey> keys =
        switch (change) {
          case EnrolUnits c -> c.units().stream().map(NewUnit::key).toList();
          case RosterChange.ProtectKind c -> c.readers().stream().map(KindReader::key).toList();
          case ChangeHubs c -> c.add().stream().map(NewHub::key).toList();
          case RosterChange.Rotate(Rotation next) -> newKeysIn(next, members);
          default -> List.of();
        };
    if (change instanceof RosterChange.Rotate) {
      String objection = toRotation(keys, members);
      if (objection != null) {
        return objection;
      }
    }
    for (VerifyingKey key : keys) {
      if (!(change instanceof RosterChange.ProtectKind) && wasRotatedTo(key, members)) {
        return key + " is or was a key of the authority";
      }
      if (!key.isValid()) {
        return key + " is not a canonical Ed25519 key of prime order";
      }
    }
    try {
      Membership next = new Membership(members);
      String invalid = next.tryApply(change.toRecord(0));
      return invalid != null
          ? invalid
          : toSize(next.quorums.getLast().hubs().size(), next.units.size());
    } catch (IllegalArgumentException unencodable) {
      return unencodable.getMessage();
    }
  }

  private static List<VerifyingKey> newKeysIn(Rotation next, Membership members) {
    KeyChain now = members.keyChain;
    return Stream.concat(
            Stream.of(next.authority())
                .filter(key -> !key.equals(now.authority(members.authority))),
            Stream.ofNullable(next.recovery()).filter(key -> !key.equals(now.recovery())))
        .toList();
  }

  private static @Nullable String toRotation(List<VerifyingKey> keys, Membership members) {
    if (!members.release.includes(ReleaseLevel.V0_5)) {
      return "a rotation needs a cluster at release 0.5";
    }
    if (members.keyChain.rotations().size() == KeyChain.MAX_ROTATIONS) {
      return "a roster holds at most " + KeyChain.MAX_ROTATIONS + " rotations";
    }
    return keys.stream()
            .anyMatch(key ->
                key.equals(members.authority)
                    || members.unitsByKey.containsKey(key)
                    || members.hubsByKey.containsKey(key))
        ? "that key is already on the roster"
        : null;
  }

  private static boolean wasRotatedTo(VerifyingKey key, Membership members) {
    return members.keyChain.rotations().stream()
        .anyMatch(one -> key.equals(one.authority()) || key.equals(one.recovery()));
  }
}
