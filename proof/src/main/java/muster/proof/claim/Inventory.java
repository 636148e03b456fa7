package muster.proof.claim;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import org.jspecify.annotations.Nullable;

/** A hub's signed statement of the frontier that it holds on disk. Immutable. */
public final class Inventory {
  /**
   * All that is signed.
   *
   * @param boot which run of the hub's process made it
   * @param diskMark how far the hub's disk had synced
   * @param nonce unguessable, so that whatever echoes this inventory was made after it
   * @param standing the hash of the hub's {@link Standing}
   * @param previous the hash of the hub's last inventory, or zero
   * @param echoRoot the root of the {@link #echoTree} over {@code echoCount} hubs
   */
  public record Fields(
      int hub,
      long counter,
      long boot,
      long diskMark,
      Hash nonce,
      long timeMillis,
      Hash standing,
      Hash stateRoot,
      Hash previous,
      int echoCount,
      Hash echoRoot) {
    Encoder write(Encoder out) {
      out.varint(hub).varint(counter).i64(boot).varint(diskMark).hash(nonce).i64(timeMillis);
      return out.hash(standing).hash(stateRoot).hash(previous).varint(echoCount).hash(echoRoot);
    }
  }

  private final Fields fields;
  private final Signature signature;
  private final Hash hash;

  public Inventory(Fields fields, Signature signature) {
    this.fields = fields;
    this.signature = signature;
    this.hash = Hash.of(fields.write(Domain.INVENTORY.begin()));
  }

  public static Inventory sign(Hash cluster, SigningKey key, Fields fields) {
    return new Inventory(fields, key.sign(message(cluster, fields)));
  }

  public static Inventory read(Decoder in) {
    Fields fields =
        new Fields(
            Roster.readHubId(in),
            in.varint(),
            in.i64(),
            in.varint(),
            Hash.read(in),
            in.i64(),
            Hash.read(in),
            Hash.read(in),
            Hash.read(in),
            in.count(Roster.MAX_HUBS),
            Hash.read(in));
    return new Inventory(fields, Signature.read(in));
  }

  public void write(Encoder out) {
    signature.write(fields.write(out));
  }

  /** The nonce made of a random salt and then any checkers' challenges. */
  public static Hash nonceOf(List<Hash> parts) {
    return Hash.of(Domain.NONCE.begin().list(parts, Hash::write));
  }

  /**
   * The tree over the newest inventory hash seen from each hub, by id; zero where there is none.
   */
  public static HashTree echoTree(List<Hash> inventoryHashes) {
    List<Hash> leaves = new ArrayList<>(inventoryHashes.size());
    for (Hash echoed : inventoryHashes) {
      leaves.add(Merkle.leaf(echoed.toArray()));
    }
    return HashTree.of(leaves);
  }

  /** Whether {@code path} shows that this inventory echoes that one of {@code hub}. */
  public boolean echoes(int hub, Hash inventoryHash, List<Hash> path) {
    return hub >= 0
        && hub < echoCount()
        && path.size() == HashTree.pathLength(hub, echoCount())
        && HashTree.rootFromPath(Merkle.leaf(inventoryHash.toArray()), hub, echoCount(), path)
            .equals(echoRoot());
  }

  public boolean verifies(Hash cluster, VerifyingKey key) {
    return key.verifies(message(cluster, fields), signature);
  }

  /** Throws {@link MalformedException} unless its hub is on that roster, and signed it. */
  public void requireSigned(Roster roster) {
    HubInfo signer = roster.hub(hub());
    if (signer == null || !verifies(roster.cluster(), signer.key())) {
      throw new MalformedException("hub " + hub() + " did not sign its inventory");
    }
  }

  /** The hash of the fields, without the signature. */
  public Hash hash() {
    return hash;
  }

  public Fields fields() {
    return fields;
  }

  public int hub() {
    return fields.hub();
  }

  public long counter() {
    return fields.counter();
  }

  public long boot() {
    return fields.boot();
  }

  public long diskMark() {
    return fields.diskMark();
  }

  public Hash nonce() {
    return fields.nonce();
  }

  public long timeMillis() {
    return fields.timeMillis();
  }

  public Hash standing() {
    return fields.standing();
  }

  public Hash stateRoot() {
    return fields.stateRoot();
  }

  public Hash previous() {
    return fields.previous();
  }

  public int echoCount() {
    return fields.echoCount();
  }

  public Hash echoRoot() {
    return fields.echoRoot();
  }

  public Signature signature() {
    return signature;
  }

  private static byte[] message(Hash cluster, Fields fields) {
    return fields.write(Domain.INVENTORY.begin(cluster)).toByteArray();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Inventory that
        && hash.equals(that.hash)
        && signature.equals(that.signature);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "Inventory[hub=" + hub() + ", counter=" + counter() + "]";
  }
}
