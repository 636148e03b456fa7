package muster.protocol.invite;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.UnitId;

/**
 * The devices that have come to any hub with each invitation. It only grows, so hubs agree once
 * they have told each other all. One thread changes it, and any may read it.
 */
public final class InvitationUses {
  /** Hubs compare the units in so many groups, and send only those that differ. */
  public static final int GROUPS = 64;

  /** As many as a hub takes branches from one key. */
  private static final int MAX_DEVICES = 8;

  /** {@code admitted} says whether some hub has let that device in. */
  public record Use(DeviceClaim claim, boolean admitted) {
    public void write(Encoder out) {
      claim.write(out);
      out.bool(admitted);
    }

    public static Use read(Decoder in) {
      return new Use(DeviceClaim.read(in), in.bool());
    }
  }

  private final Map<Long, List<Use>> byUnit = new ConcurrentHashMap<>();

  public List<Use> of(long unit) {
    return byUnit.getOrDefault(unit, List.of());
  }

  public List<VerifyingKey> admitted(long unit) {
    return of(unit).stream().filter(Use::admitted).map(use -> use.claim.device()).toList();
  }

  public List<Use> all() {
    return byUnit.values().stream().flatMap(List::stream).toList();
  }

  /** Whether {@link #add} would keep it. One refused device is enough to tell the operator. */
  public boolean isNews(Use use) {
    List<Use> known = of(use.claim.unit());
    List<VerifyingKey> admitted = admitted(use.claim.unit());
    return use.admitted
        ? admitted.size() < MAX_DEVICES && !admitted.contains(use.claim.device())
        : known.size() < 2 && known.stream().noneMatch(other -> isSameDevice(use, other));
  }

  /** Takes a use whose claim has been checked, and says whether it was news. */
  public boolean add(Use use) {
    if (!isNews(use)) {
      return false;
    }
    Stream<Use> others = of(use.claim.unit()).stream().filter(other -> !isSameDevice(use, other));
    byUnit.put(use.claim.unit(), Stream.concat(others, Stream.of(use)).toList());
    return true;
  }

  /** A sum for each group. Two hubs with the same sums have no news for each other. */
  public List<Long> sums() {
    long[] sums = new long[GROUPS];
    byUnit.forEach((unit, uses) -> {
      sums[group(unit)] += uses.size() > 1 ? unit : 0;
      admitted(unit).forEach(key -> sums[group(unit)] += ByteBuffer.wrap(key.toArray()).getLong());
    });
    return Arrays.stream(sums).boxed().toList();
  }

  /** The uses that a hub with those sums may lack. */
  public List<Use> beyond(List<Long> theirs) {
    List<Long> own = sums();
    return all().stream()
        .filter(
            use -> !own.get(group(use.claim.unit())).equals(theirs.get(group(use.claim.unit()))))
        .toList();
  }

  private static int group(long unit) {
    return UnitId.ordinal(unit) % GROUPS;
  }

  private static boolean isSameDevice(Use one, Use other) {
    return one.claim.device().equals(other.claim.device());
  }
}
