package muster.client.read;

import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.file.Answers;
import muster.proof.log.Entry;
import muster.protocol.wire.ConfirmMessage;
import org.jspecify.annotations.Nullable;

/**
 * Asks a hub to answer some queries at one frontier, under a short proof of version 2.
 *
 * @param queries canonical ones. A hub leaves out those that the token may not read.
 * @param roster the reader's own, so that the proof need carry no hubs; null for an outsider's file
 * @param logs the units whose entries the proof is to show
 * @param withSizes whether it is to have the frontier's sizes, which an audit needs
 * @param withNewest see {@link ShortReply.Proved#newest}
 */
public record ShortRequest(
    List<Bytes> queries,
    @Nullable Entry roster,
    List<Long> logs,
    boolean withSizes,
    boolean withNewest) {
  public static ShortRequest read(Decoder in) {
    return new ShortRequest(
        Answers.readQueries(in),
        in.optional(Entry::read),
        in.list(ConfirmMessage.FactsWanted.MAX_LOGS, Decoder::i64),
        in.bool(),
        in.bool());
  }

  byte[] toBytes() {
    return new Encoder()
        .list(queries, Bytes::write)
        .optional(roster, Entry::write)
        .list(logs, (unit, out) -> out.i64(unit))
        .bool(withSizes)
        .bool(withNewest)
        .toByteArray();
  }

  public ShortRequest withQueries(List<Bytes> others) {
    return new ShortRequest(others, roster, logs, withSizes, withNewest);
  }
}
