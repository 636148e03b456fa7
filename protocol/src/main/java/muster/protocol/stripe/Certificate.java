package muster.protocol.stripe;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;

/**
 * The commitment to a stripe's coding, and the hubs that have each computed it for themselves.
 *
 * @param epoch the epoch of the roster whose hubs keep the columns
 * @param columns the root of each column
 */
public record Certificate(
    Stripe stripe, int epoch, List<Hash> columns, List<Endorsement> endorsements) {
  /** One hub's signature over the stripe, the epoch and the commitment. */
  public record Endorsement(int hub, Signature signature) {
    public static Endorsement read(Decoder in) {
      return new Endorsement(Roster.readHubId(in), Signature.read(in));
    }

    public void write(Encoder out) {
      signature.write(out.varint(hub));
    }

    /** The hubs of an epoch that have really signed a message. */
    public static List<Integer> signers(
        List<Endorsement> endorsements, byte[] message, Roster roster, int epoch) {
      Set<Integer> tried = new HashSet<>();
      // One try for each hub, so that padding costs no checks.
      return endorsements.stream()
          .filter(each ->
              tried.add(each.hub())
                  && roster.quorum(epoch).contains(each.hub())
                  && Objects.requireNonNull(roster.hub(each.hub()))
                      .key()
                      .verifies(message, each.signature()))
          .map(Endorsement::hub)
          .toList();
    }
  }

  public Certificate {
    columns = List.copyOf(columns);
    endorsements = List.copyOf(endorsements);
    MalformedException.require(columns.size() >= stripe.needed(), "a stripe with too few columns");
  }

  /** Codes a stripe. Nobody has signed the result yet. */
  public static Certificate of(Grid grid, ColumnAssignment layout) {
    return new Certificate(
        grid.stripe(), layout.epoch(), grid.columnRoots(layout.keepers().size()), List.of());
  }

  public static Certificate read(Decoder in) {
    return new Certificate(
        Stripe.read(in),
        in.count(Integer.MAX_VALUE),
        in.list(ReedSolomon.MAX_SHARDS, Hash::read),
        in.list(Roster.MAX_HUBS, Endorsement::read));
  }

  public void write(Encoder out) {
    stripe.write(out);
    out.varint(epoch).list(columns, Hash::write).list(endorsements, Endorsement::write);
  }

  public Endorsement endorse(Hash cluster, int hub, SigningKey key) {
    return new Endorsement(hub, key.sign(message(cluster)));
  }

  public Certificate with(Endorsement endorsement) {
    List<Endorsement> more = new ArrayList<>(endorsements);
    more.add(endorsement);
    return new Certificate(stripe, epoch, columns, more);
  }

  /** Who keeps its columns. It must {@linkplain #fits fit} the roster. */
  public ColumnAssignment layout(Roster roster) {
    return ColumnAssignment.of(roster.quorum(epoch));
  }

  /** Whether it has the shape that the roster gives to stripes of its epoch. */
  public boolean fits(Roster roster) {
    return epoch <= roster.quorum().epoch()
        && layout(roster).keepers().size() == columns.size()
        && layout(roster).needed() == stripe.needed();
  }

  /** The hubs of its epoch that have really signed it. */
  public List<Integer> signers(Roster roster) {
    if (!fits(roster)) {
      return List.of();
    }
    return Endorsement.signers(endorsements, message(roster.cluster()), roster, epoch);
  }

  /** Whether more hubs have signed than may lie, so that the coding is right. */
  public boolean isCertified(Roster roster) {
    return fits(roster) && signers(roster).size() >= layout(roster).signers();
  }

  private byte[] message(Hash cluster) {
    Encoder out = Domain.STRIPE.begin(cluster);
    stripe.write(out);
    return out.varint(epoch).varint(columns.size()).hash(HashTree.of(columns).root()).toByteArray();
  }
}
