package muster.proof.file;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** The bytes of a proof, named by their hash and shared by many answers. Immutable; unchecked. */
public final class Proof {
  public static final int MAX_BYTES = 64 << 20;

  static final int VERSION = 1;

  /** A bound on entries times witnesses, since a few bytes can stand for many equal sizes. */
  static final int MAX_WITNESSED_ENTRIES = 1 << 23;

  private final byte[] bytes;
  private final Hash hash;
  private final @Nullable ProofLayout layout;
  private volatile @Nullable Frontier frontier;

  Proof(ProofLayout layout, Frontier frontier) {
    this(layout.joined(), layout);
    this.frontier = frontier;
  }

  private Proof(byte[] bytes, @Nullable ProofLayout layout) {
    MalformedException.require(bytes.length <= MAX_BYTES, "a proof may be at most 64 MiB");
    this.bytes = bytes;
    this.hash = Hash.of(bytes);
    this.layout = layout;
  }

  /** Wraps bytes without parsing them. */
  public static Proof fromBytes(byte[] bytes) {
    return new Proof(bytes.clone(), null);
  }

  public static Proof read(Decoder in) {
    return new Proof(in.bytes(MAX_BYTES), null);
  }

  public void write(Encoder out) {
    out.bytes(bytes);
  }

  /** A copy of the bytes. */
  public byte[] bytes() {
    return bytes.clone();
  }

  /** Null unless it was written here. */
  public @Nullable ProofLayout layout() {
    return layout;
  }

  public int size() {
    return bytes.length;
  }

  public Hash hash() {
    return hash;
  }

  /**
   * The frontier that the proof is about.
   *
   * @throws MalformedException if the bytes do not parse
   */
  public Frontier frontier() {
    Frontier known = frontier;
    return known != null ? known : parse().frontier();
  }

  /**
   * Parses the bytes, afresh on each call.
   *
   * @throws MalformedException if they do not parse
   */
  public ProofContents parse() {
    ProofContents contents = Decoder.whole(bytes, ProofReader::read);
    frontier = contents.frontier();
    return contents;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Proof that && hash.equals(that.hash);
  }

  @Override
  public int hashCode() {
    return hash.hashCode();
  }

  @Override
  public String toString() {
    return "Proof[" + bytes.length + " bytes, hash=" + hash + "]";
  }
}
