package muster.proof.file;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;
import muster.proof.tree.Tiles;

/**
 * Some or all of the answers that a short proof's signers gave.
 *
 * @param count how many they gave
 * @param shown in the order of their places
 */
public record ShortReads(int count, List<Shown> shown, List<Hash> lastTiles) {
  /**
   * One answer.
   *
   * @param tiles of the leaves of the {@link Answers#tree} that are left out just before it
   */
  public record Shown(int place, List<Hash> tiles, Bytes query, Bytes answer) {}

  public static ShortReads of(List<Bytes> queries, List<Bytes> answers) {
    MalformedException.require(queries.size() == answers.size(), "a query has no answer");
    return new ShortReads(
        queries.size(),
        IntStream.range(0, queries.size())
            .mapToObj(i -> new Shown(i, List.of(), queries.get(i), answers.get(i)))
            .toList(),
        List.of());
  }

  static ShortReads read(Decoder in) {
    int count = in.count(ProofFile.MAX_READS);
    List<Shown> shown = new ArrayList<>();
    int next = 0;
    for (int left = in.count(count); left > 0; left--) {
      int place = next + in.count(count - next - left);
      shown.add(
          new Shown(
              place,
              Tiles.read(in, next, place),
              Bytes.read(in, Attestation.MAX_QUERY_BYTES),
              Bytes.read(in, ShortProof.MAX_BYTES)));
      next = place + 1;
    }
    return new ShortReads(count, List.copyOf(shown), Tiles.read(in, next, count));
  }

  void write(Encoder out) {
    out.varint(count).varint(shown.size());
    int next = 0;
    for (Shown one : shown) {
      Tiles.write(out.varint(one.place - next), one.tiles);
      one.query.write(out);
      one.answer.write(out);
      next = one.place + 1;
    }
    Tiles.write(out, lastTiles);
  }

  public byte[] toBytes() {
    Encoder out = new Encoder();
    write(out);
    return out.toByteArray();
  }

  public List<Bytes> queries() {
    return shown.stream().map(Shown::query).toList();
  }

  public List<Bytes> answers() {
    return shown.stream().map(Shown::answer).toList();
  }

  /** That of the tree over all the answers. */
  Hash root() {
    Peaks peaks = Peaks.EMPTY;
    for (Shown one : shown) {
      Hash leaf = Answers.leaf(one.query, Hash.of(one.answer.toArray()));
      peaks = peaks.extend(one.place, one.tiles).append(leaf);
    }
    return peaks.extend(count, lastTiles).root();
  }

  /** Cuts out the answers to some queries. None may have been left out before. */
  ShortReads only(Predicate<Bytes> wanted) {
    MalformedException.require(shown.size() == count, "it leaves out some of its answers");
    HashTree tree = Answers.hashing(queries(), answers()).tree();
    List<Shown> kept = new ArrayList<>();
    int next = 0;
    for (Shown one : shown) {
      if (wanted.test(one.query)) {
        kept.add(new Shown(one.place, Tiles.of(tree, next, one.place), one.query, one.answer));
        next = one.place + 1;
      }
    }
    return new ShortReads(count, List.copyOf(kept), Tiles.of(tree, next, count));
  }
}
