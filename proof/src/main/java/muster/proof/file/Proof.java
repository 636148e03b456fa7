package muster.proof.file;

import java.nio.ByteBuffer;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** The bytes of a proof, named by their hash and shared by many answers. Immutable; unchecked. */
public final class Proof {
  public static final int MAX_BYTES = 64 << 20;

  static final int VERSION = 1;

  /** A bound on entries times witnesses, since a few bytes can stand for many equal sizes. */
  static final int MAX_WITNESSED_ENTRIES = 1 << 23;

  /** One that was written here is joined only for a reader who asks for all of it. */
  private final List<byte[][]> parts;

  private final int size;
  private final Hash hash;
  private final @Nullable ProofLayout layout;
  private volatile @Nullable Frontier frontier;

  Proof(ProofLayout layout, Frontier frontier) {
    this(layout.sections(), layout);
    this.frontier = frontier;
  }

  private Proof(byte[] bytes) {
    this(List.<byte[][]>of(new byte[][] {bytes}), null);
  }

  private Proof(List<byte[][]> parts, @Nullable ProofLayout layout) {
    long length = 0;
    Sha256 digest = Sha256.begin();
    for (byte[][] section : parts) {
      for (byte[] part : section) {
        digest.add(part, 0, part.length);
        length += part.length;
      }
    }
    MalformedException.require(length <= MAX_BYTES, "a proof may be at most 64 MiB");
    this.parts = parts;
    this.size = (int) length;
    this.hash = digest.finish();
    this.layout = layout;
  }

  /** Wraps bytes without parsing them. */
  public static Proof fromBytes(byte[] bytes) {
    return new Proof(bytes.clone());
  }

  public static Proof read(Decoder in) {
    return new Proof(in.bytes(MAX_BYTES));
  }

  public void write(Encoder out) {
    out.bytes(whole());
  }

  /** A copy of the bytes. */
  public byte[] bytes() {
    ByteBuffer whole = ByteBuffer.allocate(size);
    for (byte[][] section : parts) {
      for (byte[] part : section) {
        whole.put(part);
      }
    }
    return whole.array();
  }

  private byte[] whole() {
    return layout == null ? parts.getFirst()[0] : bytes();
  }

  /** Null unless it was written here. */
  public @Nullable ProofLayout layout() {
    return layout;
  }

  public int size() {
    return size;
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
    ProofContents contents = Decoder.whole(whole(), ProofReader::read);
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
    return "Proof[" + size + " bytes, hash=" + hash + "]";
  }
}
