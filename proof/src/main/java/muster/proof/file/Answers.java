package muster.proof.file;

import java.util.List;
import java.util.stream.IntStream;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;

/** What a {@link Confirmation} is about: queries in order, each with the hash of its answer. */
public record Answers(List<Bytes> queries, List<Hash> hashes) {
  public Answers {
    queries = List.copyOf(queries);
    hashes = List.copyOf(hashes);
    MalformedException.require(queries.size() == hashes.size(), "a query has no answer");
  }

  public static Answers hashing(List<Bytes> queries, List<Bytes> answers) {
    return new Answers(queries, answers.stream().map(answer -> Hash.of(answer.toArray())).toList());
  }

  /** Leaves out the reads that have no query. */
  public static Answers of(List<Attested> reads) {
    List<Attestation> asked =
        reads.stream().map(Attested::attestation).filter(Attestation::hasQuery).toList();
    return new Answers(
        asked.stream().map(Attestation::query).toList(),
        asked.stream().map(Attestation::answer).toList());
  }

  public static Answers read(Decoder in) {
    return new Answers(readQueries(in), in.list(ProofFile.MAX_READS, Hash::read));
  }

  public static List<Bytes> readQueries(Decoder in) {
    return in.list(ProofFile.MAX_READS, from -> Bytes.read(from, Attestation.MAX_QUERY_BYTES));
  }

  public void write(Encoder out) {
    out.list(queries, Bytes::write).list(hashes, Hash::write);
  }

  /** A leaf for each, so that a few can be shown without the others. */
  HashTree tree() {
    return HashTree.of(
        IntStream.range(0, queries.size())
            .mapToObj(i -> leaf(queries.get(i), hashes.get(i)))
            .toList());
  }

  static Hash leaf(Bytes query, Hash answer) {
    Encoder out = new Encoder();
    query.write(out);
    return Merkle.leaf(out.hash(answer));
  }

  /** Names these answers at the frontier with that state root. */
  public Hash digest(Hash stateRoot) {
    Encoder out = new Encoder().hash(stateRoot);
    write(out);
    return Hash.of(out);
  }
}
