package muster.proof.file;

import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import org.jspecify.annotations.Nullable;

/**
 * The witnesses of a short proof, whose frontiers are left out. They show which hubs were in
 * service at its time and, with an anchor, after a challenge.
 */
public record ShortWitnesses(List<Witness> list, @Nullable Anchor anchor) {
  private static final Frontier LEFT_OUT = Frontier.of(List.of());

  public ShortWitnesses {
    list =
        list.stream()
            .map(one ->
                new Witness(
                    one.inventory(), one.standing(), LEFT_OUT, one.echoedCounter(), one.echoPath()))
            .toList();
  }

  static ShortWitnesses readFirstVersion(Decoder in) {
    return new ShortWitnesses(
        in.list(
            Roster.MAX_HUBS,
            _ -> new Witness(Inventory.read(in), Standing.read(in), LEFT_OUT, 0, List.of())),
        null);
  }

  void writeFirstVersion(Encoder out) {
    out.list(
        list,
        (one, _) -> {
          one.inventory().write(out);
          one.standing().write(out);
        });
  }

  static ShortWitnesses read(Decoder in) {
    Anchor anchor = in.optional(Anchor::read);
    List<Inventory> chain = anchor == null ? List.of() : anchor.chain();
    List<Standing> standings = in.list(Roster.MAX_HUBS, Standing::read);
    return new ShortWitnesses(
        in.list(Roster.MAX_HUBS, _ -> readWitness(in, standings, chain)), anchor);
  }

  private static Witness readWitness(Decoder in, List<Standing> standings, List<Inventory> chain) {
    Standing standing = standings.get(in.count(standings.size() - 1));
    int echoCount = in.count(Roster.MAX_HUBS);
    int place = in.count(chain.size());
    Inventory link = place == 0 ? null : chain.get(place - 1);
    MalformedException.require(link == null || link.hub() < echoCount, "an echo has no place");
    List<Hash> path =
        link == null
            ? List.of()
            : in.repeat(HashTree.pathLength(link.hub(), echoCount), Hash::read);
    Hash echoRoot =
        link == null
            ? Hash.read(in)
            : HashTree.rootFromPath(
                Merkle.leaf(link.hash().toArray()), link.hub(), echoCount, path);
    var fields =
        new Inventory.Fields(
            Roster.readHubId(in),
            in.varint(),
            in.i64(),
            in.varint(),
            Hash.read(in),
            in.i64(),
            standing.hash(),
            Hash.read(in),
            Hash.read(in),
            echoCount,
            echoRoot);
    return new Witness(
        new Inventory(fields, Signature.read(in)),
        standing,
        LEFT_OUT,
        link == null ? 0 : link.counter(),
        path);
  }

  /** It leaves out the two hashes of each inventory that a reader can work out. */
  void write(Encoder out) {
    List<Standing> standings = list.stream().map(Witness::standing).distinct().toList();
    out.optional(anchor, Anchor::write).list(standings, Standing::write);
    out.list(list, (one, _) -> writeWitness(one, standings.indexOf(one.standing()), out));
  }

  private void writeWitness(Witness witness, int standing, Encoder out) {
    Inventory inventory = witness.inventory();
    int place = anchor == null ? 0 : anchor.placeEchoedBy(witness) + 1;
    out.varint(standing).varint(inventory.echoCount()).varint(place);
    (place == 0 ? List.of(inventory.echoRoot()) : witness.echoPath()).forEach(out::hash);
    out.varint(inventory.hub()).varint(inventory.counter()).i64(inventory.boot());
    out.varint(inventory.diskMark()).hash(inventory.nonce()).i64(inventory.timeMillis());
    inventory.signature().write(out.hash(inventory.stateRoot()).hash(inventory.previous()));
  }
}
