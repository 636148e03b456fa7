package muster.hub.read;

import java.util.List;
import java.util.stream.LongStream;
import muster.api.Words;
import muster.client.read.Evidence;
import muster.client.read.Names;
import muster.client.read.Reading;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Attestation;
import muster.proof.file.Proof;
import muster.protocol.Moment;
import muster.protocol.prove.Isolation;
import muster.protocol.prove.Reasons;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Labels an answer and signs for it. */
final class Attester {
  private final SigningKey key;
  private final PauseWatch pauses;
  private final LastComplete lastComplete;
  private final SilentUnits silentUnits = new SilentUnits();
  private final RecentReasons recentReasons = new RecentReasons();

  Attester(SigningKey key, PauseWatch pauses, LastComplete lastComplete) {
    this.lastComplete = lastComplete;
    this.key = key;
    this.pauses = pauses;
  }

  Labelling label(Basis basis, Published state, Moment now) {
    return Labelling.of(basis, state, now, pauses, lastComplete, recentReasons);
  }

  /** {@code page} is null for a proof or a label alone. {@code authors} wrote what is shown. */
  Reading attest(
      Basis basis,
      @Nullable Answered page,
      long[] authors,
      boolean includeProof,
      Published state,
      Moment now) {
    Labelling label = label(basis, state, now);
    Proof proof = basis.proof().claim().proof();
    HubView view = state.view();
    Names names = new Names(view.roster());
    Reasons reasons = label.reasons();
    LongStream silent =
        includeProof
            ? reasons.silent().stream().mapToLong(Reasons.Silence::unit)
            : silentUnits.named(reasons.silent(), LongStream.of(authors));
    Evidence evidence =
        label.withdrawn()
            ? null
            : new Evidence(
                proof.hash().hex(),
                proof.size(),
                sign(proof, page, label, view, now),
                page == null ? null : page.query(),
                page == null ? null : page.answer(),
                includeProof ? proof.bytes() : null,
                page == null ? null : page.unitProof());
    return new Reading(
        label.label().text(),
        names.hub(view.hub()),
        proof.frontier().root().hex(),
        label.ageMillis(),
        label.completeAsOf(),
        cutOff(view, now),
        label.advice(),
        new Reading.Gaps(
            reasons.hubsNeeded(),
            reasons.unheardHubs().stream().map(names::hub).toList(),
            names.units(listed(reasons.unaccounted(), includeProof)),
            names.ranges(listed(reasons.missing(), includeProof)),
            silent.mapToObj(names::unit).toList(),
            reasons.silent().size(),
            names.ranges(listed(reasons.unoffered(), includeProof)),
            Words.declaredLoss(basis.proof().claim().roster()),
            Refusals.in(view)),
        page == null ? null : page.warning(),
        page == null || page.doubts().isEmpty() ? null : page.doubts(),
        page == null ? null : page.summary(),
        page == null ? List.of() : page.results(),
        page == null ? null : Cursor.after(basis.proof().name(), page),
        evidence);
  }

  private static Reading.@Nullable CutOff cutOff(HubView view, Moment now) {
    Isolation isolation = Isolation.of(view, now);
    return isolation.stopsProving() ? new Reading.CutOff(!isolation.stopsSaving()) : null;
  }

  /** The reply to a read at a frontier that the hub does not hold. It has nothing to sign. */
  static Reading lacking(HubView view, ProofPicker.Lacking lack) {
    Names names = new Names(view.roster());
    return Reading.unsigned(
        Reading.PROVISIONAL,
        names.hub(view.hub()),
        lack.root.hex(),
        null,
        List.of(Advice.onMissing(lack.ranges, Reasons.Range.records(lack.ranges), names)),
        Reading.Gaps.of(
            names.ranges(lack.ranges), Words.declaredLoss(view.roster()), Refusals.in(view)),
        null);
  }

  private byte[] sign(
      Proof proof, @Nullable Answered page, Labelling label, HubView view, Moment now) {
    Encoder out = new Encoder(256);
    Attestation.sign(
            view.roster().cluster(),
            key,
            view.hub(),
            proof,
            label.label(),
            label.attestedAgeMillis(now),
            now.wallMillis(),
            page == null ? Bytes.EMPTY : Bytes.of(page.query()),
            page == null ? Hash.ZERO : page.answerHash())
        .write(out);
    return out.toByteArray();
  }

  /** A hub that lags behind a crowd lacks part of every log, which would be most of each reply. */
  static <T> List<T> listed(List<T> all, boolean whole) {
    return whole || all.size() <= SilentUnits.MAX_WHOLE_LIST
        ? all
        : all.subList(0, SilentUnits.SHORT_LIST);
  }
}
