package muster.proof.file;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;

/**
 * What a short proof of version 2 claims besides, so that a decision can rest on it.
 *
 * @param hub the signer that was asked
 * @param ageMillis how long before signing the frontier was current; that hub's word alone
 * @param latestMillis the latest time of any witness that counts
 * @param nonce that of an inventory which the witnesses of every log follow; zero if there is none
 * @param roster the branch of log 0 that governs the frontier
 * @param hubs {@link HubRoster#rootOf} that branch
 * @param sizes the {@link SizedFrontier#hash} of the frontier
 * @param lackedCutOffs the revoked units whose cut-off the frontier lacks
 * @param logs all the frontier's entries for the logs that the reader named
 */
public record ShortFacts(
    int hub,
    long ageMillis,
    long latestMillis,
    Hash nonce,
    Entry roster,
    Hash hubs,
    Hash sizes,
    List<Long> lackedCutOffs,
    Frontier logs) {
  static ShortFacts read(Decoder in) {
    return new ShortFacts(
        Roster.readHubId(in),
        in.varint(),
        in.i64(),
        Hash.read(in),
        Entry.read(in),
        Hash.read(in),
        Hash.read(in),
        in.list(Roster.MAX_UNITS, Decoder::varint),
        Frontier.read(in));
  }

  void write(Encoder out) {
    roster.write(out.varint(hub).varint(ageMillis).i64(latestMillis).hash(nonce));
    logs.write(out.hash(hubs).hash(sizes).list(lackedCutOffs, (unit, to) -> to.varint(unit)));
  }
}
