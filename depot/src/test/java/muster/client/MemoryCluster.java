package muster.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.io.folder.NodeFolder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Grants;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.roster.WriteGrant;
import muster.proof.tree.Peaks;

/** Units with real outboxes, and a hub that answers from the merge itself. It has no threads. */
public final class MemoryCluster {
  private static final long START_MILLIS = 1_800_000_000_000L;

  public final MemoryHub hub;

  private final List<FieldRecord> rosterLog = new ArrayList<>();
  private final Path folder;
  private Roster roster;
  private long nowMillis = START_MILLIS;

  /** The folder has what a dispatcher reads from the disk. Clusters of one level may share it. */
  public MemoryCluster(Path folder, ReleaseLevel level) throws IOException {
    this(folder, level, 0);
  }

  MemoryCluster(Path folder, ReleaseLevel level, int liars) throws IOException {
    List<RosterChange.NewHub> hubs =
        IntStream.rangeClosed(0, 3 * liars)
            .mapToObj(id ->
                new RosterChange.NewHub(
                    "h" + id, "", key("h" + id).verifyingKey(), "localhost", id + 1))
            .toList();
    rosterLog.add(
        new RosterChange.Genesis(key("authority").verifyingKey(), Hash.ZERO, 30_000, hubs, 0, liars)
            .toRecord(0, level));
    this.roster = Roster.of(rosterLog);
    this.folder = folder;
    this.hub = new MemoryHub(this);
    if (!NodeFolder.hasKey(folder)) {
      Run run =
          new Run(
              UnitId.ROSTER,
              Peaks.EMPTY,
              List.copyOf(rosterLog),
              rosterBranch().seal(roster.cluster()));
      NodeFolder.create(folder, key("h0"), roster.cluster(), run);
    }
  }

  public MemoryCluster(Path folder) throws IOException {
    this(folder, ReleaseLevel.NEWEST);
  }

  /** One hub may lie, and the one at hand says that it reaches no other. */
  public static MemoryCluster cutOff(Path folder) throws IOException {
    MemoryCluster cluster = new MemoryCluster(folder, ReleaseLevel.V0_4, 1);
    cluster.hub.turnProvisional();
    return cluster;
  }

  static SigningKey key(String name) {
    return SigningKey.fromSeed(Hash.of(name.getBytes(UTF_8)).toArray());
  }

  /** A new unit, which takes the name from any revoked one that has it. */
  public MemoryUnit enrol(String name) throws IOException {
    return enrol(name, 0);
  }

  MemoryUnit enrol(String name, long timeMillis) throws IOException {
    SigningKey key = key("unit " + roster.units().size());
    var unit = new RosterChange.NewUnit(name, "", key.verifyingKey(), List.of(0));
    change(new RosterChange.EnrolUnits(List.of(unit)), timeMillis);
    UnitInfo info = roster.units().getLast();
    return new MemoryUnit(this, WholeLog.empty(info.id(), key));
  }

  /** Leaves the first {@code keep} records of that copy of the unit standing. */
  public void revoke(MemoryUnit unit, int keep) {
    change(new RosterChange.Revoke(unit.log().prefix(keep).entry()));
  }

  /** Limits a unit, and keeps none of its past. */
  public void grant(MemoryUnit unit, WriteGrant grant) {
    change(new RosterChange.SetGrants(List.of(unit.log().unit()), Grants.only(grant)));
  }

  public void change(RosterChange change) {
    change(change, 0);
  }

  void change(RosterChange change, long timeMillis) {
    rosterLog.add(change.toRecord(timeMillis));
    roster = roster.apply(rosterLog.getLast());
  }

  public Roster roster() {
    return roster;
  }

  /** Each look at the clock takes a millisecond. */
  public long nowMillis() {
    return ++nowMillis;
  }

  long peekMillis() {
    return nowMillis;
  }

  public void pass(long millis) {
    nowMillis += millis;
  }

  Path folder() {
    return folder;
  }

  WholeLog rosterBranch() {
    return WholeLog.empty(UnitId.ROSTER, key("authority")).plus(rosterLog);
  }
}
