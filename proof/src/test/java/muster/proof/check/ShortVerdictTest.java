package muster.proof.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.HubRoster;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.file.ShortWitnesses;
import muster.proof.file.Witness;
import muster.proof.log.Frontier;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.HashTree;
import org.junit.jupiter.api.Test;

/** Each forgery is properly signed, by the keys that the forger is taken to have. */
class ShortVerdictTest {
  private static final List<Bytes> QUERIES = List.of(Bytes.utf8("query"));
  private static final List<Bytes> ANSWERS = List.of(Bytes.utf8("answer"));
  private static final List<Integer> SERVING = List.of(2, 3, 4, 6);

  private final TestCluster cluster = TestCluster.small();
  private final Trust unpinned = new Trust(cluster.id, null);

  /** Hubs 0 and 1 have made way for 6 and 7. */
  private final TestLog changed =
      cluster.rosterLog.plus(
          new RosterChange.ChangeHubs(
              List.of(TestCluster.newHub(6), TestCluster.newHub(7)), List.of(0, 1), 1, 1, false));

  private final Roster present = Roster.of(changed.records());
  private final HubRoster whole = HubRoster.of(present, changed.seal(), changed.tree());
  private final HubRoster withoutTheChange =
      new HubRoster(whole.head(), whole.records().subList(0, 1));

  @Test
  void anHonestOnePassesWithAnyEarlierPinAndWithNoByteAltered() {
    byte[] file = proof(whole, 1, SERVING, 3, 7).toBytes();

    for (Trust trust : List.of(unpinned, Trust.pinning(cluster.roster), Trust.pinning(present))) {
      assertThat(ShortVerdict.of(ShortProof.fromBytes(file), trust).signers())
          .extracting(HubInfo::name)
          .containsExactly("h3", "h7");
    }
    for (int i = 0; i < file.length; i++) {
      byte[] altered = file.clone();
      altered[i] ^= (byte) (1 << (i % 8));
      assertThatThrownBy(() -> ShortVerdict.of(ShortProof.fromBytes(altered), unpinned))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void itsSizeDoesNotGrowWithTheUnits() {
    List<Integer> sizes =
        Stream.of(cluster, new TestCluster("crowd", 6, 2_000, 1, 1, ReleaseLevel.V0_3))
            .map(each -> HubRoster.of(each.roster, each.rosterLog.seal(), each.rosterLog.tree()))
            .map(hubs -> proof(hubs, 0, List.of(0, 1, 2, 3), 0, 1).toBytes().length)
            .toList();

    assertThat(sizes.getLast()).isEqualTo(sizes.getFirst());
  }

  @Test
  void aLiarIsNotEnoughAloneOrTwiceOrWithARetiredKey() {
    assertFails(proof(whole, 1, SERVING, 3), unpinned, "1 of 2 signatures");
    assertFails(proof(whole, 1, SERVING, 3, 3), unpinned, "repeated");
    assertFails(proof(whole, 1, SERVING, 0, 3), unpinned, "not a serving hub's");
  }

  @Test
  void twoRetiredKeysCannotLeaveOutTheirRetirement() {
    assertFails(
        proof(withoutTheChange, 1, List.of(2, 3, 4, 5), 0, 1),
        unpinned,
        "no witness of these hubs");
    assertFails(proof(withoutTheChange, 0, List.of(0, 1), 0, 1), unpinned, "2 of 4 witnesses");
    assertFails(proof(withoutTheChange, 0, List.of(0, 0, 1, 1), 0, 1), unpinned, "repeated");
  }

  @Test
  void oldWitnessesCannotBeGivenALaterTime() {
    ShortProof old = proof(whole, 1, SERVING, 3, 7);
    ShortClaim later = new ShortClaim(Hash.ZERO, 1_001, 0, new TreeMap<>(), null);

    assertFails(signed(whole, old.witnesses().list(), later, 3, 7), unpinned, "at that time");
  }

  @Test
  void aPinRefusesWhatAWholeOldQuorumSigns() {
    ShortProof forged = proof(withoutTheChange, 0, List.of(0, 1, 2, 3), 0, 1);

    assertFails(forged, Trust.pinning(present), "lacks the pinned");
    assertFails(forged, new Trust(cluster.id, present.entry()), "pin again");
  }

  private ShortProof proof(HubRoster hubs, int epoch, List<Integer> witnesses, int... signers) {
    Standing standing = Standing.sound(epoch == 0 ? cluster.roster : present);
    List<Witness> bare =
        witnesses.stream()
            .map(hub -> cluster.witness(hub, 1_000, standing, Frontier.of(List.of())))
            .toList();
    return signed(
        hubs,
        bare,
        new ShortClaim(Hash.ZERO, 1_000, 0, new TreeMap<>(Map.of(9L, "u9")), null),
        signers);
  }

  private ShortProof signed(
      HubRoster hubs, List<Witness> witnesses, ShortClaim claim, int... signers) {
    Hash root =
        HashTree.of(hubs.records().stream().map(one -> one.record().leafHash()).toList()).root();
    Hash digest =
        claim.digest(root, new Answers(QUERIES, List.of(Hash.of(ANSWERS.getFirst().toArray()))));
    return new ShortProof(
        hubs,
        new ShortWitnesses(witnesses, null),
        claim,
        null,
        ShortReads.of(QUERIES, ANSWERS),
        Arrays.stream(signers)
            .mapToObj(hub -> Confirmation.sign(cluster.id, TestCluster.key("h" + hub), hub, digest))
            .toList());
  }

  private static void assertFails(ShortProof proof, Trust trust, String reason) {
    assertThatThrownBy(() -> ShortVerdict.of(proof, trust)).hasMessageContaining(reason);
  }
}
