package muster.proof.file;

import java.util.List;
import java.util.stream.IntStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.HashTree;
import muster.proof.tree.LogProofs;
import muster.proof.tree.TreeNodes;

/**
 * The records of a roster that are about its hubs or the authority's keys, each tied to a head that
 * the authority signed. It does not show that none is left out.
 */
public record HubRoster(Head head, List<Placed> records) {
  private static final int MAX_RECORDS = 1 << 14;
  private static final int MAX_PATH = 63;

  /** A record with its audit path. */
  public record Placed(long position, FieldRecord record, List<Hash> path) {
    static Placed read(Decoder in) {
      return new Placed(in.varint(), FieldRecord.read(in), in.list(MAX_PATH, Hash::read));
    }

    void write(Encoder out) {
      record.write(out.varint(position));
      out.list(path, Hash::write);
    }
  }

  /** {@code seal} is at the roster's size or beyond, and {@code nodes} reach as far as it does. */
  public static HubRoster of(Roster roster, Seal seal, TreeNodes nodes) {
    return new HubRoster(
        seal.head(),
        positionsIn(roster)
            .mapToObj(at ->
                new Placed(
                    at,
                    roster.records().get(at),
                    LogProofs.inclusion(seal.over(nodes), at, seal.head().size())))
            .toList());
  }

  /** Names all such records of a roster: the root of a log that has only them. */
  public static Hash rootOf(Roster roster) {
    return HashTree.of(
            positionsIn(roster).mapToObj(at -> roster.records().get(at).leafHash()).toList())
        .root();
  }

  static HubRoster read(Decoder in) {
    return new HubRoster(Head.read(in), in.list(MAX_RECORDS, Placed::read));
  }

  void write(Encoder out) {
    head.write(out);
    out.list(records, Placed::write);
  }

  /**
   * The roster that they make by themselves, which has no units.
   *
   * @throws MalformedException unless that cluster's authority signed them, in this order
   */
  public Roster fold(Hash cluster) {
    List<FieldRecord> all = records.stream().map(Placed::record).toList();
    MalformedException.require(
        !all.isEmpty() && all.getFirst().leafHash().equals(cluster),
        "the proof is from another cluster");
    MalformedException.require(
        head.unit() == UnitId.ROSTER
            && Roster.of(all.subList(0, 1)).signed(head)
            && head.keyChain().startsWith(RosterChange.Rotate.among(all)),
        "the authority did not sign the roster");
    long last = -1;
    for (Placed one : records) {
      MalformedException.require(
          one.position > last
              && HashTree.rootFromPath(one.record.leafHash(), one.position, head.size(), one.path)
                  .equals(head.root()),
          "a record about hubs is not in its place in the roster");
      last = one.position;
    }
    return Roster.of(all);
  }

  /** The position in log 0 of the record that began the last epoch of their {@link #fold}. */
  public long lastChangeIn(Roster folded) {
    int place = 0;
    while (folded.epochAt(place + 1L) < folded.quorum().epoch()) {
      place++;
    }
    return records.get(place).position;
  }

  private static IntStream positionsIn(Roster roster) {
    return IntStream.range(0, roster.records().size())
        .filter(at -> isAboutHubs(roster.records().get(at)));
  }

  private static boolean isAboutHubs(FieldRecord record) {
    // Nearly all of a large roster's bytes are enrolments, which need not be parsed.
    if (RosterChange.EnrolUnits.mayBe(record)) {
      return false;
    }
    try {
      RosterChange change = RosterChange.from(record);
      return change instanceof RosterChange.Genesis
          || change instanceof RosterChange.ChangeHubs
          || change instanceof RosterChange.SetHub
          || change instanceof RosterChange.SetMaxAge
          || change instanceof RosterChange.Rotate;
    } catch (MalformedException _) {
      return false;
    }
  }
}
