package muster.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.claim.Inventory;
import muster.proof.claim.LossNotice;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Anchor;
import muster.proof.file.Attestation;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ProofWriter;
import muster.proof.file.SizedWitness;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.EnrolUnits;
import muster.proof.roster.RosterChange.Genesis;
import muster.proof.roster.RosterChange.NewHub;
import muster.proof.roster.RosterChange.NewUnit;
import muster.proof.tree.Merkle;
import org.jspecify.annotations.Nullable;

/** A cluster whose keys are all known, to sign true and false statements with. */
public final class TestCluster {
  public final Hash id;
  public final TestLog rosterLog;
  public final Roster roster;

  public TestCluster(String name, int hubs, int units, int crashes, int liars) {
    this(name, hubs, units, crashes, liars, ReleaseLevel.NEWEST);
  }

  public TestCluster(String name, int hubs, int units, int crashes, int liars, ReleaseLevel level) {
    List<NewHub> newHubs = IntStream.range(0, hubs).mapToObj(TestCluster::newHub).toList();
    Hash salt = Hash.of(Bytes.utf8(name).toArray());
    FieldRecord genesis =
        new Genesis(key("authority").verifyingKey(), salt, 30_000, newHubs, crashes, liars)
            .toRecord(0, level);
    id = genesis.leafHash();
    rosterLog =
        TestLog.of(id, UnitId.ROSTER, key("authority"), List.of(genesis))
            .plus(
                new EnrolUnits(IntStream.range(0, units).mapToObj(TestCluster::newUnit).toList()));
    roster = Roster.of(rosterLog.records());
  }

  /** Six hubs and three units, as 0.3 made them, where four receipts save and four hubs prove. */
  public static TestCluster small() {
    return new TestCluster("small", 6, 3, 1, 1, ReleaseLevel.V0_3);
  }

  public static SigningKey key(String name) {
    return SigningKey.fromSeed(Hash.of(Bytes.utf8(name).toArray()).toArray());
  }

  public static NewHub newHub(int index) {
    return new NewHub(
        "h" + index, "north", key("h" + index).verifyingKey(), "localhost", 1 + index);
  }

  public static NewUnit newUnit(int index) {
    return new NewUnit("u" + index, "north", key("u" + index).verifyingKey(), List.of(0, 1, 2));
  }

  /** A revocation as Muster 0.1 signed it. */
  public static FieldRecord revokeByFirstRule(Entry cutOff) {
    byte[] blob = new RosterChange.Revoke(cutOff).toRecord(0).blob();
    return FieldRecord.of(
        "roster", "", Op.LOG, 0, "", List.of(), Bytes.utf8("null").toArray(), blob);
  }

  public static Frontier frontier(List<TestLog> logs) {
    return Frontier.of(logs.stream().map(TestLog::entry).toList());
  }

  /** The empty log of the unit that was enrolled {@code index}th, from 0. */
  public TestLog log(int index) {
    SigningKey key = key("u" + index);
    return TestLog.of(id, UnitId.of(index + 1, key.verifyingKey()), key, List.of());
  }

  public LossNotice notice(int hub, long serial) {
    return LossNotice.sign(id, key("h" + hub), hub, new Hash(0, 0, 0, serial));
  }

  public Witness witness(int hub, long timeMillis, Standing standing, Frontier frontier) {
    Inventory inventory =
        Inventory.sign(
            id,
            key("h" + hub),
            new Inventory.Fields(
                hub,
                1,
                1,
                1,
                Hash.ZERO,
                timeMillis,
                standing.hash(),
                frontier.root(),
                Hash.ZERO,
                0,
                Merkle.EMPTY));
    return new Witness(inventory, standing, frontier, 0, List.of());
  }

  /** A witness in good standing under the first of the logs, which is its roster. */
  public Witness witness(int hub, long timeMillis, List<TestLog> holds) {
    Standing standing = Standing.sound(Roster.of(holds.getFirst().records()));
    return witness(hub, timeMillis, standing, frontier(holds));
  }

  /** Hubs 0 to {@code count - 1}, whose clocks read 1,000 plus their id. A list to add to. */
  public List<Witness> witnesses(int count, List<TestLog> holds) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(hub -> witness(hub, 1_000 + hub, holds)).toList());
  }

  public Proof proof(List<TestLog> logs, List<Witness> witnesses, @Nullable Anchor anchor) {
    List<List<FieldRecord>> branches =
        logs.stream().filter(log -> log.unit() == UnitId.ROSTER).map(TestLog::records).toList();
    return new ProofWriter(id, branches, logs.stream().map(TestLog::proved).toList())
        .write(witnesses.stream().map(TestCluster::spelledOut).toList(), anchor);
  }

  private static SizedWitness spelledOut(Witness w) {
    return new SizedWitness(
        w.inventory(), w.standing(), Sizes.of(), w.frontier(), w.echoedCounter(), w.echoPath());
  }

  /** The proof, attested by hub 0. */
  public ProofFile attest(Proof proof, Label label) {
    return ProofFile.of(proof, Attestation.sign(id, key("h0"), 0, proof, label, 140, 2_000));
  }

  public Attested answer(Proof proof, Label label, byte[] query, byte[] answer) {
    Attestation attestation =
        Attestation.sign(
            id, key("h0"), 0, proof, label, 140, 2_000, Bytes.of(query), Hash.of(answer));
    return new Attested(attestation, Bytes.of(answer));
  }
}
