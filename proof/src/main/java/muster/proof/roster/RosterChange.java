package muster.proof.roster;

import java.nio.charset.StandardCharsets;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeyChain;
import muster.proof.log.Op;
import muster.proof.log.Rotation;
import org.jspecify.annotations.Nullable;

/** What one record of the roster does. {@link Roster#objection} says whether it would apply. */
public sealed interface RosterChange {
  /** The kind of every roster record. The change is the record's blob. */
  String KIND = "roster";

  /** The value of a revocation's record. Those of the first rule have {@code null}. */
  String SECOND_CUT_OFF_RULE = "2";

  /** The value of a record that resolves a fork, since 0.3. See {@link Roster#governing}. */
  String SECOND_FORK_RULE = "3";

  /** A hub to enrol. It gets the next id. */
  record NewHub(String name, String region, VerifyingKey key, String host, int port) {}

  /** A unit to enrol. It gets the next ordinal. */
  record NewUnit(String name, String region, VerifyingKey key, List<Integer> homes) {}

  /** The first record. The salt gives clusters that share keys different ids. */
  record Genesis(
      VerifyingKey authority,
      Hash salt,
      long maxAgeMillis,
      List<NewHub> hubs,
      int crashes,
      int liars)
      implements RosterChange {
    /** Starts a cluster at the newest level. */
    @Override
    public FieldRecord toRecord(long timeMillis) {
      return toRecord(timeMillis, ReleaseLevel.NEWEST);
    }

    /**
     * Each level from 0.4 on marks a field of its own, since a program reads only the marks of the
     * levels that it knows: first the value, then the key, then the request id.
     */
    public FieldRecord toRecord(long timeMillis, ReleaseLevel level) {
      return record(
          this,
          timeMillis,
          level.includes(ReleaseLevel.V0_5) ? ReleaseLevel.V0_5.text() : "",
          level.includes(ReleaseLevel.V0_5_1) ? level.text() : "",
          level.includes(ReleaseLevel.V0_4) ? ReleaseLevel.V0_4.text() : "null");
    }

    /** The level at which that first record starts its cluster. */
    static ReleaseLevel levelOf(FieldRecord genesis) {
      if (!genesis.valueText().equals(ReleaseLevel.V0_4.text())) {
        return ReleaseLevel.V0_3;
      }
      if (!genesis.key().equals(ReleaseLevel.V0_5.text())) {
        return ReleaseLevel.V0_4;
      }
      return genesis.requestId().equals(ReleaseLevel.V0_5_1.text())
          ? ReleaseLevel.V0_5_1
          : ReleaseLevel.V0_5;
    }
  }

  record EnrolUnits(List<NewUnit> units) implements RosterChange {
    static final int TYPE = 1;

    /** Whether a record is one, or else is no change at all. It parses no unit. */
    public static boolean mayBe(FieldRecord record) {
      return record.blobLength() > 1 && record.blob()[1] == TYPE;
    }
  }

  /** Begins an epoch. Retiring one hub and adding another in one change replaces it. */
  record ChangeHubs(List<NewHub> add, List<Integer> retire, int crashes, int liars, boolean forced)
      implements RosterChange {}

  record SetUnit(long unit, String name, String region, List<Integer> homes)
      implements RosterChange {}

  record SetHub(int hub, String name, String region, String host, int port)
      implements RosterChange {}

  record SetMaxAge(long maxAgeMillis) implements RosterChange {}

  /** Revokes the cut-off's unit, or corrects the cut-off of an earlier revocation. */
  record Revoke(Entry cutOff) implements RosterChange {}

  /** Picks the branch of the roster that carries this record over those that end at these tips. */
  record ResolveFork(List<Entry> abandoned) implements RosterChange {}

  /**
   * Names records that a hub must hold before it takes over after a forced change, which has no old
   * quorum to say what there is. They add to those named before, unless {@code afresh}.
   */
  record Expect(List<Entry> entries, boolean afresh) implements RosterChange {
    /** As many as fit in one record. */
    public static final int MAX_ENTRIES = 16_384;
  }

  /**
   * Turns on a release's formats. It begins no epoch, and programs of earlier releases pass over
   * it.
   */
  record SetRelease(ReleaseLevel level) implements RosterChange {}

  /** Withdraws the cluster tokens with these ids, and all that are of an earlier generation. */
  record RevokeTokens(List<Long> ids, long generation) implements RosterChange {
    /** As many as fit in one record. */
    public static final int MAX_IDS = 65_536;
  }

  /**
   * Has units encrypt a kind. It replaces the last for that kind, whose wrapped keys stay of use.
   *
   * @param clear the fields that stay readable
   * @param key what records are sealed to; null if they are only erasable
   */
  record ProtectKind(
      String kind,
      List<String> clear,
      @Nullable SealingKey key,
      List<KindReader> readers,
      List<WrappedKey> wrapped)
      implements RosterChange {
    public static final int MAX_CLEAR = 64;
    public static final int MAX_READERS = 256;
    static final int MAX_WRAPPED = 4_096;

    public static ProtectKind erasable(String kind, List<String> clear) {
      return new ProtectKind(kind, clear, null, List.of(), List.of());
    }

    public static boolean isIn(FieldRecord record) {
      try {
        return RosterChange.from(record) instanceof ProtectKind;
      } catch (MalformedException _) {
        return false;
      }
    }

    /** A new key or reader comes with a wrapped key. */
    public boolean alters(@Nullable ProtectKind before) {
      return before == null || !before.clear.equals(clear) || !wrapped.isEmpty();
    }

    public boolean hasReader(VerifyingKey reader) {
      return readers.stream().anyMatch(one -> one.key().equals(reader));
    }
  }

  /** An order to wipe, for good, the keys of the protected records that it names. */
  record Erase(List<ErasedKey> keys, List<Expiry> expiries) implements RosterChange {
    /** As many as a roster can take at a time and still reach units on thin links. */
    public static final int MAX_KEYS = 10_000;

    public static final int MAX_EXPIRIES = 1_024;

    public static boolean isIn(FieldRecord record) {
      try {
        return RosterChange.from(record) instanceof Erase;
      } catch (MalformedException _) {
        return false;
      }
    }

    public boolean isEmpty() {
      return keys.isEmpty() && expiries.isEmpty();
    }
  }

  /** Replaces all the grants of some units. Only one unit at a time can have ended ones. */
  record SetGrants(List<Long> units, Grants grants) implements RosterChange {}

  /**
   * Marks the keys of these units as handed out in invitations, so that hubs link with one device
   * for each. It comes before their enrolment, so that no prefix of the roster has them unmarked.
   */
  record Invite(List<Long> units, long expiresMillis) implements RosterChange {
    /** Ends these invitations. Revocations that follow at once rest on no device having come. */
    public static Invite withdrawing(List<Long> unused) {
      return new Invite(unused, 0);
    }

    public boolean withdraws() {
      return expiresMillis == 0;
    }
  }

  /** It is valid if it parses, since no head covers one that is not in the head's own chain. */
  record Rotate(Rotation rotation) implements RosterChange {
    static final int TYPE = 15;
    private static final int MAX_BYTES = 256;

    /** The chain that these records make, without folding them. */
    public static KeyChain among(List<FieldRecord> records) {
      KeyChain chain = KeyChain.NONE;
      for (FieldRecord record : records) {
        try {
          if (record.blobLength() <= MAX_BYTES && from(record) instanceof Rotate(Rotation next)) {
            chain = chain.with(next);
          }
        } catch (MalformedException _) {
          // It changes nothing.
        }
      }
      return chain;
    }
  }

  /** The change that a roster record carries. */
  static RosterChange from(FieldRecord record) {
    MalformedException.require(record.kind().equals(KIND), "the record is no roster change");
    return Decoder.whole(record.blob(), RosterChange::read);
  }

  static boolean namesSecondCutOffRule(FieldRecord record) {
    return SECOND_CUT_OFF_RULE.equals(new String(record.value(), StandardCharsets.UTF_8));
  }

  static boolean namesSecondForkRule(FieldRecord record) {
    return SECOND_FORK_RULE.equals(new String(record.value(), StandardCharsets.UTF_8));
  }

  static RosterChange read(Decoder in) {
    return ChangeFormat.read(in);
  }

  default void write(Encoder out) {
    ChangeFormat.write(this, out);
  }

  /** The record to append to the roster. */
  default FieldRecord toRecord(long timeMillis) {
    String rule =
        switch (this) {
          case Revoke _ -> SECOND_CUT_OFF_RULE;
          case ResolveFork _ -> SECOND_FORK_RULE;
          default -> "null";
        };
    return record(this, timeMillis, "", "", rule);
  }

  private static FieldRecord record(
      RosterChange change, long timeMillis, String key, String requestId, String valueText) {
    Encoder blob = new Encoder();
    change.write(blob);
    byte[] value = valueText.getBytes(StandardCharsets.UTF_8);
    return FieldRecord.of(
        KIND, key, Op.LOG, timeMillis, requestId, List.of(), value, blob.toByteArray());
  }
}
